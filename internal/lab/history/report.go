package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
)

// Promise is one of roomd's guarantees, numbered from 1.
type Promise int

// The promises.
const (
	Durability Promise = iota + 1
	Delivery
	OutputFencing
	CoOwnership
	BoundedPause
	StaleDisks
)

// promiseTexts has the name of each promise, and what its evidence count counts.
var promiseTexts = [...]struct{ name, evidence string }{
	Durability:    {"durability", "versions and snapshots"},
	Delivery:      {"delivery", "received frames"},
	OutputFencing: {"output fencing", "epoch changes on open sockets"},
	CoOwnership:   {"co-ownership", "child turns after an epoch change"},
	BoundedPause:  {"bounded pause", "epoch changes on open sockets, and closes"},
	StaleDisks:    {"stale disks", "restarts on a stale disk"},
}

func (p Promise) String() string { return fmt.Sprintf("P%d %s", int(p), promiseTexts[p].name) }

// Violation is a counterexample to a promise.
type Violation struct {
	// Rule is a stable name for the check that failed, such as "version-gap".
	Rule    string `json:"rule"`
	Room    string `json:"room"`
	Message string `json:"message"`
	// Records are those that contradict each other, in time order and without Entries.
	Records []Record `json:"records"`
}

func (v *Violation) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s in room %q: %s", v.Rule, v.Room, v.Message)
	for _, record := range v.Records {
		record.Room = ""
		line, _ := json.Marshal(record)
		fmt.Fprintf(&text, "\n    %s", line)
	}
	return text.String()
}

// isSmallerThan orders counterexamples by length, and then by room for determinism.
func (v *Violation) isSmallerThan(other *Violation) bool {
	return cmp.Or(cmp.Compare(len(v.Records), len(other.Records)), cmp.Compare(v.Room, other.Room)) < 0
}

// Verdict is the result for one promise.
type Verdict struct {
	// EvidenceCount counts the observations that could have contradicted the
	// promise. If it is zero, the history did not exercise the promise.
	EvidenceCount int64 `json:"evidence_count"`
	// ViolatedRoomCount counts rooms, because checking a room stops at its first bad record.
	ViolatedRoomCount int `json:"violated_room_count"`
	// Counterexample is the smallest one found, or nil.
	Counterexample *Violation `json:"counterexample,omitempty"`
}

func (v *Verdict) mergeVerdict(other *Verdict) {
	v.EvidenceCount += other.EvidenceCount
	v.ViolatedRoomCount += other.ViolatedRoomCount
	if found := other.Counterexample; found != nil && (v.Counterexample == nil || found.isSmallerThan(v.Counterexample)) {
		v.Counterexample = found
	}
}

// Report is the result of checking any number of rooms.
type Report struct {
	// Verdicts has P1 to P6 in order.
	Verdicts    [StaleDisks]Verdict `json:"verdicts"`
	RoomCount   int                 `json:"room_count"`
	RecordCount int64               `json:"record_count"`
	// IncompleteRoomCount counts the rooms whose history ended while frames were
	// missing but not yet overdue. Only their safety was checked.
	IncompleteRoomCount int `json:"incomplete_room_count"`
	// IncompleteExample describes one of those frames.
	IncompleteExample string `json:"incomplete_example,omitempty"`
	// TransferCount counts the moves of open sockets between gateways.
	TransferCount int `json:"transfer_count,omitempty"`
	// ResumeCount counts the sockets that continued with a replay after a lost connection.
	ResumeCount int `json:"resume_count,omitempty"`
	// CutOffSocketCount counts the sockets that exceeded a time limit only because of a [KindPathDown] interval.
	CutOffSocketCount int `json:"cut_off_socket_count"`
	// ExcusedSocketCount counts the sockets that exceeded a time limit only because of a [KindSharedDelay] or a [Record.ReadDelay].
	ExcusedSocketCount int `json:"excused_socket_count"`
	// LinearizedKeyCount counts the keys that the linearizability search decided,
	// and SkippedKeyCount those that exceeded its budget.
	LinearizedKeyCount int `json:"linearized_key_count"`
	SkippedKeyCount    int `json:"skipped_key_count"`
	// RecorderError describes a record that breaks the conditions on recorders.
	RecorderError string `json:"recorder_error,omitempty"`
}

// GetVerdict returns the verdict on promise.
func (r *Report) GetVerdict(promise Promise) *Verdict { return &r.Verdicts[promise-1] }

// ListCounterexamples returns the counterexample of each violated promise.
func (r *Report) ListCounterexamples() (violations []*Violation) {
	for _, verdict := range r.Verdicts {
		if verdict.Counterexample != nil {
			violations = append(violations, verdict.Counterexample)
		}
	}
	return violations
}

// Merge adds the report of other rooms to r.
func (r *Report) Merge(other *Report) {
	for index := range r.Verdicts {
		r.Verdicts[index].mergeVerdict(&other.Verdicts[index])
	}
	r.RoomCount += other.RoomCount
	r.RecordCount += other.RecordCount
	r.IncompleteRoomCount += other.IncompleteRoomCount
	r.IncompleteExample = cmp.Or(r.IncompleteExample, other.IncompleteExample)
	r.TransferCount += other.TransferCount
	r.ResumeCount += other.ResumeCount
	r.CutOffSocketCount += other.CutOffSocketCount
	r.ExcusedSocketCount += other.ExcusedSocketCount
	r.LinearizedKeyCount += other.LinearizedKeyCount
	r.SkippedKeyCount += other.SkippedKeyCount
	r.RecorderError = cmp.Or(r.RecorderError, other.RecorderError)
}

// Err returns the counterexamples, the recorder's error and the lack of a verdict, or nil if there are none.
func (r *Report) Err() error {
	var failures []error
	if r.RecorderError != "" {
		failures = append(failures, errors.New("invalid history: "+r.RecorderError))
	}
	for promise := Durability; promise <= StaleDisks; promise++ {
		if violation := r.GetVerdict(promise).Counterexample; violation != nil {
			failures = append(failures, fmt.Errorf("%v: %w", promise, violation))
		}
	}
	if r.SkippedKeyCount > 0 {
		failures = append(failures, fmt.Errorf("no verdict on durability: the linearizability search exceeded its budget for %d keys", r.SkippedKeyCount))
	}
	return errors.Join(failures...)
}

// String returns a table of the verdicts. [Report.Err] has the counterexamples.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tVERDICT\tEVIDENCE")
	for promise := Durability; promise <= StaleDisks; promise++ {
		verdict, status := r.GetVerdict(promise), "held"
		switch {
		case verdict.Counterexample != nil:
			status = fmt.Sprintf("VIOLATED in %d of %d rooms", verdict.ViolatedRoomCount, r.RoomCount)
		case promise == Durability && r.SkippedKeyCount > 0:
			status = "UNDECIDED"
		case verdict.EvidenceCount == 0:
			status = "not exercised"
		}
		fmt.Fprintf(table, "%v\t%s\t%d %s\n", promise, status, verdict.EvidenceCount, promiseTexts[promise].evidence)
	}
	table.Flush()
	if r.LinearizedKeyCount+r.SkippedKeyCount > 0 {
		fmt.Fprintf(&text, "Linearizability search: %d keys decided, %d over its budget.\n", r.LinearizedKeyCount, r.SkippedKeyCount)
	}
	if r.TransferCount > 0 {
		fmt.Fprintf(&text, "Transfers: %d times, a socket moved to another gateway without closing.\n", r.TransferCount)
	}
	if r.ResumeCount > 0 {
		fmt.Fprintf(&text, "Replays: %d times, a socket outlived a lost connection.\n", r.ResumeCount)
	}
	if r.CutOffSocketCount > 0 {
		fmt.Fprintf(&text, "Client-side outages: %d sockets waited beyond a limit while TCP could not reach their gateway.\n", r.CutOffSocketCount)
	}
	if r.ExcusedSocketCount > 0 {
		fmt.Fprintf(&text, "Excused: %d sockets waited beyond a limit by no more than a delay of their own generator, on its routes or in its read.\n", r.ExcusedSocketCount)
	}
	if r.IncompleteRoomCount > 0 {
		fmt.Fprintf(&text, "%d of %d rooms ended with frames missing but not yet overdue: %s.\n",
			r.IncompleteRoomCount, r.RoomCount, r.IncompleteExample)
	}
	return text.String()
}
