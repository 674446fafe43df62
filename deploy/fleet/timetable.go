package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"
)

// timetable describes a run. timetable.yaml documents its keys.
type timetable struct {
	Variables map[string]string `yaml:"variables"`
	Loads     []load            `yaml:"loads"`
	Deploys   []deploy          `yaml:"deploys"`
	ZoneCut   *zoneCut          `yaml:"zone_cut"`
	Probe     span              `yaml:"probe"`
	Phases    []phase           `yaml:"phases"`
}

// span includes both of the phases that it names.
type span struct {
	From    string `yaml:"from"`
	Through string `yaml:"through"`
}

type load struct {
	span    `yaml:",inline"`
	Name    string        `yaml:"name"`
	Connect string        `yaml:"connect"`
	Warmup  time.Duration `yaml:"warmup"`
	Flags   string        `yaml:"flags"`
}

// deploy is a rolling restart of all hosts, which must end within its span.
type deploy struct {
	span `yaml:",inline"`
	// MinMoveRate is the required number of the span's moves per second until the last host is ready.
	MinMoveRate float64 `yaml:"min_move_rate"`
	Flags       string  `yaml:"flags"`
}

// zoneCut names the phases that begin with a zone's isolation and with its heal.
type zoneCut struct {
	Zone string `yaml:"zone"`
	From string `yaml:"from"`
	Heal string `yaml:"heal"`
}

// closePolicy says which closes of sockets a phase may have. The default is none.
type closePolicy string

const (
	// closesEarlier lets clients notice sockets that are gone, while gateways must close no more.
	closesEarlier closePolicy = "earlier"
	closesAny     closePolicy = "any"
)

func (c *closePolicy) UnmarshalText(text []byte) error {
	*c = closePolicy(text)
	if *c != closesEarlier && *c != closesAny {
		return fmt.Errorf("closes is %q; expected %s or %s", text, closesEarlier, closesAny)
	}
	return nil
}

type phase struct {
	Name     string        `yaml:"name"`
	Duration time.Duration `yaml:"duration"`
	Jobs     []string      `yaml:"jobs"`
	Faults   []string      `yaml:"faults"`
	Closes   closePolicy   `yaml:"closes"`
	// SlowMachines have a fault during the phase, so its floor omits them.
	SlowMachines []int `yaml:"slow_machines"`

	// start and end are offsets from the start of the run.
	start, end time.Duration
}

func (l *launcher) readTimetable() (*timetable, error) {
	content, err := os.ReadFile(l.timetablePath)
	if err != nil {
		return nil, err
	}
	t, err := parseTimetable(content, l.variables)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", l.timetablePath, err)
	}
	return t, nil
}

func parseTimetable(content []byte, overrides map[string]string) (*timetable, error) {
	text, err := expandVariables(content, overrides)
	if err != nil {
		return nil, err
	}
	t := &timetable{}
	if err := decodeKnownFields(text, t); err != nil {
		return nil, err
	}
	var offset time.Duration
	for index := range t.Phases {
		p := &t.Phases[index]
		if t.findPhase(p.Name) != p || p.Duration <= 0 || p.Duration%time.Second != 0 {
			return nil, fmt.Errorf("phase %q lasts %s; expected a unique name and a positive whole number of seconds", p.Name, p.Duration)
		}
		p.start, p.end = offset, offset+p.Duration
		offset = p.end
	}
	return t, t.checkSpans()
}

func expandVariables(content []byte, overrides map[string]string) (string, error) {
	var header struct{ Variables map[string]string }
	err := yaml.Unmarshal(content, &header)
	getValue := func(name string) string {
		value, exists := header.Variables[name]
		if !exists && err == nil {
			err = fmt.Errorf("variables has no %q", name)
		}
		if override, exists := overrides[name]; exists {
			return override
		}
		return value
	}
	for name := range overrides {
		getValue(name)
	}
	text := os.Expand(string(content), getValue)
	return text, err
}

func (t *timetable) checkSpans() error {
	if len(t.Phases) == 0 {
		return errors.New("phases is empty")
	}
	failures := []error{t.checkSpan("probe", t.Phases[0].Name, 0, t.Probe)}
	for _, d := range t.Loads {
		failures = append(failures, t.checkSpan("load "+d.Name, d.Connect, d.Warmup, d.span))
	}
	for _, d := range t.Deploys {
		failures = append(failures, t.checkSpan("deploy", t.Phases[0].Name, 0, d.span))
	}
	if cut := t.ZoneCut; cut != nil {
		failures = append(failures, t.checkSpan("zone_cut", t.Phases[0].Name, 0, span{From: cut.From, Through: cut.Heal}))
	}
	return errors.Join(failures...)
}

// checkSpan verifies that a job that starts with phase launchName has time for warmup before s.
func (t *timetable) checkSpan(owner, launchName string, warmup time.Duration, s span) error {
	launch, first, last := t.findPhase(launchName), t.findPhase(s.From), t.findPhase(s.Through)
	if launch == nil || first == nil || last == nil || warmup%time.Second != 0 || launch.start+warmup >= first.start || first.start > last.start {
		return fmt.Errorf("%s starts in %q, warms up for %s and measures from %q through %q; expected phases in that order, with whole seconds for the warmup",
			owner, launchName, warmup, s.From, s.Through)
	}
	return nil
}

// findPhase returns nil if no phase has name.
func (t *timetable) findPhase(name string) *phase {
	if index := slices.IndexFunc(t.Phases, func(p phase) bool { return p.Name == name }); index >= 0 {
		return &t.Phases[index]
	}
	return nil
}

func (t *timetable) getOffsets(s span) (start, end time.Duration) {
	return t.findPhase(s.From).start, t.findPhase(s.Through).end
}

func (l *launcher) newFaultsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "faults", Short: "Print the timetable's faults of machines, each after its offset in seconds", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			t, err := l.readTimetable()
			if err != nil {
				return err
			}
			for _, p := range t.Phases {
				for _, fault := range p.Faults {
					fmt.Fprintln(command.OutOrStdout(), p.start.Seconds(), fault)
				}
			}
			return nil
		},
	}
}
