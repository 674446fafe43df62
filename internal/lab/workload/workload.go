// Package workload defines the YAML files that describe a benchmark, and expands
// them into rooms. docs/benchmarking.md documents every key.
package workload

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Workload is the content of a workload file.
type Workload struct {
	Name string `yaml:"name"`
	// Seed determines the rooms and each client's schedule.
	Seed uint64 `yaml:"seed"`
	// The load runs for Warmup, and is then measured for Duration.
	Warmup   time.Duration `yaml:"warmup"`
	Duration time.Duration `yaml:"duration"`
	Classes  []Class       `yaml:"classes"`
	Schedule []Event       `yaml:"schedule"`
}

// Class describes a set of similar rooms.
type Class struct {
	Name      string       `yaml:"name"`
	RoomCount int          `yaml:"rooms"`
	Sockets   Distribution `yaml:"sockets"`
	// SpectatorCount further sockets per room only receive. They are divided among all generators.
	SpectatorCount int `yaml:"spectators"`
	// SpectatorExit, unless it is zero, is when the spectators leave.
	SpectatorExit Span `yaml:"spectator_exit"`
	// StateSize is the bytes that a room is given before its clients join.
	StateSize Distribution `yaml:"state_size"`
	// CPUCost, unless it is zero, gives the rooms the type [CostlyTypeName].
	CPUCost CPUCost `yaml:"cpu"`

	// EditRate is the mean edits per second of all the rooms together. It is
	// divided by weight: Activity, times 1 / (rank + RankOffset) if that is set.
	// A share IdleShare of the rooms has weight zero.
	EditRate   float64      `yaml:"edit_rate"`
	Activity   Distribution `yaml:"activity"`
	RankOffset *float64     `yaml:"rank_offset"`
	IdleShare  float64      `yaml:"idle_share"`
	Bursts     Bursts       `yaml:"bursts"`
	// RateSteps divides the measurement into equal parts, each with that share of EditRate.
	RateSteps []float64 `yaml:"rate_steps"`

	// EditSize is the bytes of an edit's value.
	EditSize Distribution `yaml:"edit_size"`
	// KeyCount is the number of keys per object that edits overwrite.
	KeyCount int `yaml:"keys"`
	// A share ChildShare of the edits goes to one of Children.
	Children    []string `yaml:"children"`
	ChildShare  float64  `yaml:"child_share"`
	DeleteShare float64  `yaml:"delete_share"`
	AppendShare float64  `yaml:"append_share"`

	CursorsPerEdit float64 `yaml:"cursors_per_edit"`
	// A share HandledCursorShare of the clients sends cursors in a form that only the room's handler understands.
	HandledCursorShare float64 `yaml:"handled_cursor_share"`
	GetsPerEdit        float64 `yaml:"gets_per_edit"`
	// MaxUnanswered bounds the requests that a socket has in flight, and so the
	// generator's memory. Further frames wait, and the wait counts as latency.
	MaxUnanswered int `yaml:"max_unanswered"`

	// A share SubprotocolShare of the clients speaks roomd.v1, as the SDKs do.
	SubprotocolShare float64 `yaml:"subprotocol_share"`
	// A share CompressionShare of the clients offers permessage-deflate, and like Chromium compresses every message.
	CompressionShare float64 `yaml:"compression_share"`
	// HasShapeValues replaces the random characters of values by JSON shapes; see [AppendShapes].
	HasShapeValues bool `yaml:"shape_values"`
	// A share NoEchoShare of the clients never echoes the epoch message, like those that predate the echo.
	NoEchoShare float64 `yaml:"no_echo_share"`
	// SessionDuration is the mean time until a client leaves and another joins. Zero means never.
	SessionDuration  time.Duration    `yaml:"session_duration"`
	SlowReaders      SlowReaders      `yaml:"slow_readers"`
	ConnectionLosses ConnectionLosses `yaml:"connection_losses"`
}

// ConnectionLosses makes the network of each client fail without a Close frame, except for slow readers.
type ConnectionLosses struct {
	// Interval is the mean time between the losses of one client. Zero means never.
	Interval time.Duration `yaml:"interval"`
	// Duration is the mean time until the client dials again, and until its gateway notices.
	Duration time.Duration `yaml:"duration"`
}

// GetRateShare returns the share of EditRate at progress, which is 0 when the measurement
// starts and 1 when it ends. The warmup has the share of the first step.
func (c *Class) GetRateShare(progress float64) float64 {
	if len(c.RateSteps) == 0 {
		return 1
	}
	return c.RateSteps[min(max(int(progress*float64(len(c.RateSteps))), 0), len(c.RateSteps)-1)]
}

// Span is a part of the measurement.
type Span struct {
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
}

// Bursts makes each room Factor times as active for Duration out of every
// Period, at a phase of its own. The mean rate is unchanged.
type Bursts struct {
	Period   time.Duration `yaml:"period"`
	Duration time.Duration `yaml:"duration"`
	Factor   float64       `yaml:"factor"`
}

// SlowReaders makes a share of the clients send nothing, and alternate between
// reading and not reading every Pause.
type SlowReaders struct {
	Share float64       `yaml:"share"`
	Pause time.Duration `yaml:"pause"`
}

// Action is what a scheduled event does to the cluster.
type Action string

// The actions, with the fields of [Event] that they use.
const (
	ActionMove     Action = "move"      // RoomCount rooms of Class, at Rate per second
	ActionDrain    Action = "drain"     // SIGTERM to Node, which starts again Duration after its exit if that is set
	ActionRestart  Action = "restart"   // SIGTERM to Node, which starts again
	ActionDeploy   Action = "deploy"    // every host, with SpareCount and Parallelism, and repeatedly for Duration
	ActionKill     Action = "kill"      // SIGKILL to Node, which starts again after Duration if that is set
	ActionPause    Action = "pause"     // SIGSTOP to Node, and SIGCONT after Duration
	ActionSlowDisk Action = "slow-disk" // every store's syncs take Delay longer, for Duration
	ActionStealCPU Action = "steal-cpu" // the nodes that match Node lose Share of their CPU time in bursts of Burst, for Duration
)

// ActiveController, as the Node of an event, selects the controller that is active at that time.
const ActiveController = "active-controller"

// Event is an entry of the schedule. At counts from the end of the warmup.
type Event struct {
	At          time.Duration `yaml:"at"`
	Action      Action        `yaml:"action"`
	Node        string        `yaml:"node"`
	Duration    time.Duration `yaml:"duration"`
	Delay       time.Duration `yaml:"delay"`
	Class       string        `yaml:"class"`
	RoomCount   int           `yaml:"rooms"`
	Rate        float64       `yaml:"rate"`
	SpareCount  int           `yaml:"spares"`
	Parallelism int           `yaml:"parallelism"`
	Share       float64       `yaml:"share"`
	Burst       time.Duration `yaml:"burst"`
}

// MatchesNode reports whether id matches Node as a pattern of [path.Match].
func (e Event) MatchesNode(id string) bool {
	isMatch, _ := path.Match(e.Node, id) // An invalid pattern matches nothing.
	return isMatch
}

//go:embed builtin/*.yaml
var builtinFiles embed.FS

// ListBuiltinNames returns the names of the workloads that the binary contains.
func ListBuiltinNames() (names []string) {
	entries, _ := builtinFiles.ReadDir("builtin")
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".yaml"))
	}
	return names
}

// Load returns the built-in workload nameOrPath, or else reads that file.
func Load(nameOrPath string) (*Workload, error) {
	text, err := builtinFiles.ReadFile("builtin/" + nameOrPath + ".yaml")
	if err != nil {
		text, err = os.ReadFile(nameOrPath)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("workload %q is neither a file nor one of %s", nameOrPath, strings.Join(ListBuiltinNames(), ", "))
	} else if err != nil {
		return nil, err
	}
	workload, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", nameOrPath, err)
	}
	return workload, nil
}

// Parse decodes a workload file, fills in the defaults and validates the result.
func Parse(text []byte) (*Workload, error) {
	workload := &Workload{Name: "custom", Seed: 1, Duration: 10 * time.Second}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(workload); err != nil && !errors.Is(err, io.EOF) {
		return nil, quoteSourceLines(err, text)
	}
	for index := range workload.Classes {
		workload.Classes[index].setDefaults(index)
	}
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

// quoteSourceLines adds the offending line to each type error, which has its number but not the key.
func quoteSourceLines(err error, text []byte) error {
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		lines := bytes.Split(text, []byte("\n"))
		for index, message := range typeError.Errors {
			var number int
			if _, _ = fmt.Sscanf(message, "line %d:", &number); number >= 1 && number <= len(lines) {
				typeError.Errors[index] = fmt.Sprintf("%s, in %.100q", message, bytes.TrimSpace(lines[number-1]))
			}
		}
	}
	return err
}
