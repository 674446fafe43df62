package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Common beginnings of the scripts below.
const (
	joined       = "join 1; join 2;"
	sent         = joined + "put 1 id=1 key=a value=7;"
	acknowledged = sent + "ack 1 id=1 version=1;"
	delivered    = acknowledged + "update 2 key=a value=7 version=1;"
	delayed      = joined + "input-delay 1; put 1 id=1 key=a value=7; wait 1m;"
	// Only socket 1 is told that the handoff has ended.
	sentAfterHandoff = joined + "handoff-end 1 epoch=2; put 1 id=1 key=a value=7;"
	// Both sockets close while two edits are in flight.
	unknown = sent + "put 1 id=2 key=b value=8; close 1 code=1013; close 2 code=1006;"
)

func listViolations(report *Report) (violations []string) {
	for index, verdict := range report.Verdicts {
		if verdict.Counterexample != nil {
			violations = append(violations, fmt.Sprintf("P%d %s", index+1, verdict.Counterexample.Rule))
		}
	}
	return violations
}

func TestEachRuleDetectsItsViolation(t *testing.T) {
	for _, test := range []struct{ name, script, expected string }{
		{"acknowledged edit is lost", acknowledged + "join 3 version=0", "P1 stale-join, P5 stale-join"},
		{"edit is lost after a stale disk", acknowledged + "stale-disk; join 3 version=1", "P1 snapshot-content, P6 snapshot-content"},
		{"get returns an old version", acknowledged + "send-get 2 id=2; snapshot 2 id=2 version=0", "P1 stale-read"},
		{"two edits have one version", acknowledged + "put 2 id=2 key=a value=8; ack 2 id=2 version=1", "P1 version-conflict"},
		{"edit commits under two epochs", acknowledged + "update 2 key=a value=7 version=1 epoch=2", "P1 version-conflict"},
		{"update is corrupt", acknowledged + "update 2 key=a value=9 version=1", "P1 version-conflict"},
		{"version of a snapshot is reused", sent + "join 3 version=1 .a=7; put 2 id=2 key=b value=8; ack 2 id=2 version=1", "P1 version-reuse"},
		{"snapshot has a wrong value", delivered + "join 3 version=1 .a=9", "P1 snapshot-content"},
		{"snapshot has an uncommitted edit", sent + "join 3 version=0 .a=7", "P1 snapshot-content"},
		{"deleted key returns", delivered + "delete 1 id=2 key=a; ack 1 id=2 version=2; join 3 version=2 .a=7", "P1 snapshot-content"},
		{
			"child loses an append",
			"join 1; append 1 id=1 object=chat value=7; ack 1 id=1 version=1; send-get 1 id=2 object=chat; snapshot 1 id=2 object=chat version=1",
			"P1 snapshot-content",
		},
		{"snapshot has more edits than versions", unknown + "join 3 version=1 .a=7 .b=8", "P1 snapshot-content"},
		{"edit seen only in a snapshot is lost", unknown + "join 3 version=1 .a=7; join 4 version=1", "P1 snapshot-content"},

		{"update is skipped", acknowledged + "put 1 id=2 key=a value=8; update 2 key=a value=8 version=2", "P2 version-gap"},
		{"update is repeated", delivered + "update 2 key=a value=7 version=1", "P2 version-repeat"},
		{"edit is applied twice", delivered + "update 2 key=a value=7 version=2", "P2 duplicate-edit"},
		{"edit of a snapshot is applied again", unknown + "join 3 version=1 .a=7; update 3 key=a value=7 version=2", "P2 duplicate-edit"},
		{"edit is applied twice unobserved", unknown + "join 3 version=3 .a=7 .b=8", "P2 excess-version"},
		{"edit is acknowledged twice", acknowledged + "ack 1 id=1 version=2", "P2 reply-order"},
		{"edit overtakes another", sent + "put 1 id=2 key=b value=8; ack 1 id=2 version=1", "P2 reply-order"},
		{"closed socket's edit is skipped", unknown + "join 3; update 3 key=b value=8 version=1", "P2 edit-order"},
		{"sender gets an update", sent + "update 1 key=a value=7 version=1", "P2 own-update"},
		{"update precedes the snapshot", sent + "dial 3; update 3 key=a value=7 version=1", "P2 frame-before-snapshot"},
		{"valid edit gets an error", sent + "error 1 id=1", "P2 error-frame"},
		{"close is not retryable", joined + "close 1 code=1002", "P2 close-code"},
		{"edit is dropped silently", sent + "wait 14s; end", "P2 missing-reply, P5 long-pause"},
		{"receive-only socket goes stale", acknowledged + "wait 14s; end", "P2 stale-socket, P5 long-pause"},
		{"socket is stale in an active room", acknowledged + "wait 5m; put 1 id=2 key=b value=8; ack 1 id=2 version=2; end", "P2 stale-socket, P5 long-pause"},
		{"reply is missing in an active room", sent + "wait 5m; send-cursor 2 id=4; end", "P2 missing-reply, P5 long-pause"},
		{"leave is repeated", joined + "disconnect 2; leave 1 peer=2; leave 1 peer=2", "P2 duplicate-leave"},
		{"leave is missing", joined + "disconnect 2; wait 46s; end", "P2 missing-leave"},
		{"open socket leaves", joined + "leave 1 peer=2; wait 14s; end", "P2 missing-close"},
		{"socket that never dialed leaves", joined + "leave 1 peer=3", "P2 unknown-peer"},
		{"repeated open of a socket that never dialed", "join 1; leave 1 peer=1-1-1000000000001", "P2 unknown-peer"},
		{"more repeated opens than dials", "join 1; leave 1 peer=1-1-1000000000001; leave 1 peer=1-1-1000000000002", "P2 unknown-peer"},
		{"leave is repeated much later", joined + "disconnect 2; leave 1 peer=2; wait 1m; join 3; disconnect 3; leave 1 peer=2", "P2 unknown-peer"},
		{"late leave is repeated", "join 1; close 1 code=1013; wait 1m; join 2; join 3; disconnect 3; leave 2 peer=1; leave 2 peer=1", "P2 duplicate-leave"},
		{"two sockets have one name", joined + "join 3 peer=1", "P2 peer-name"},
		{"cursor is repeated", joined + "send-cursor 2 id=5; cursor 1 peer=2 id=5; cursor 1 peer=2 id=5", "P2 cursor-order"},
		{"cursors are reordered", joined + "send-cursor 2 id=4; send-cursor 2 id=5; cursor 1 peer=2 id=5; cursor 1 peer=2 id=4", "P2 cursor-order"},
		{"cursor was never sent", joined + "cursor 1 peer=2 id=5", "P2 unsent-cursor"},
		{"cursor follows the leave", joined + "send-cursor 2 id=5; disconnect 2; leave 1 peer=2; cursor 1 peer=2 id=5", "P2 cursor-after-leave"},
		{"cursor does not converge", joined + "send-cursor 2 id=4; send-cursor 2 id=5; cursor 1 peer=2 id=4; wait 14s; end", "P2 stale-cursor"},

		{"epoch decreases on a socket", "join 1 epoch=2; put 1 id=1 key=a value=7; ack 1 id=1 version=1", "P3 epoch-decrease"},
		{"epoch decreases in version order", "join 1; join 2 epoch=2; put 1 id=1 key=a value=7; ack 1 id=1 version=1", "P3 epoch-decrease"},
		{"child keeps an old epoch", "join 1 epoch=2; put 1 id=1 object=chat key=a value=7; ack 1 id=1 version=1", "P4 object-epoch"},
		{"root keeps an old epoch", "join 1; put 1 id=1 object=chat key=a value=7; ack 1 id=1 version=1 epoch=2; join 2 version=1", "P4 object-epoch"},

		{"ack is late", sent + "wait 14s; ack 1 id=1 version=1", "P5 long-pause"},
		{"update is late", acknowledged + "wait 14s; update 2 key=a value=7 version=1", "P5 long-pause"},
		{"close is late", sent + "wait 14s; close 1 code=1013", "P5 long-pause"},
		{"ack of a new epoch is late", sent + "wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"first bytes of a new epoch are late", sent + "wait 7s; ack 1 id=1 version=1 epoch=2 transfer_seconds=4", "P5 long-handoff"},
		{"transfer stalls in a handoff", sent + "wait 4s; ack 1 id=1 version=1 epoch=2 transfer_seconds=4 gap_seconds=3", "P5 long-handoff"},
		{"transfer exceeds the pause limit", sent + "wait 20s; ack 1 id=1 version=1 epoch=2 transfer_seconds=20", "P5 long-pause"},
		{"viewer misses the new owner's edit", sent + "ack 1 id=1 version=1 epoch=2; wait 3s; close 2 code=1013", "P5 long-handoff"},
		{"edit waits at a superseded owner", sent + "join 3 epoch=2; wait 3s; close 1 code=1013", "P5 long-handoff"},
		{"handoff extends a stall", sent + "wait 5s; join 3 epoch=2; wait 800ms; close 1 code=1013", "P5 long-handoff"},
		{"replay of the old epoch ends a stall late", sent + "wait 5s; handoff-end 2 epoch=2; wait 800ms; ack 1 id=1 version=1", "P5 long-handoff"},
		{"wait begins shortly before a handoff", sent + "wait 1s; join 3 epoch=2; wait 1300ms; close 1 code=1013", "P5 long-handoff"},
		{"handoff timeout is late", sent + "wait 3s; close 1 code=1013 detail=handoff_timeout", "P5 long-handoff"},
		{"edit precedes the end of the handoff", sent + "handoff-end 1 epoch=2; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"close is late for an edit that precedes the end", sent + "handoff-end 1 epoch=2; wait 3s; close 1 code=1013", "P5 long-handoff"},
		{"old owner's update follows the end", acknowledged + "put 2 id=2 key=b value=8; handoff-end 2 epoch=2; update 2 key=a value=7 version=1;" +
			"wait 3s; ack 2 id=2 version=2 epoch=2", "P5 long-handoff"},
		{"update was due before the end", acknowledged + "handoff-end 2 epoch=2; wait 3s; update 2 key=a value=7 version=1", "P5 long-handoff"},
		{"handoff has ended only for another socket", sentAfterHandoff + "ack 1 id=1 version=1 epoch=2; wait 3s; close 2 code=1013", "P5 long-handoff"},
		{"edit without an echo arrives just after a handoff", sentAfterHandoff + "arrival 1 id=1 epoch=2 age_ms=500; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"its close is late", sentAfterHandoff + "arrival 1 id=1 epoch=2 age_ms=1; wait 3s; close 1 code=1013", "P5 long-handoff"},
		{"edit meets the next handoff", sentAfterHandoff + "wait 3s; ack 1 id=1 version=1 epoch=3", "P5 long-handoff"},
		{"edit waits at the next superseded owner", sentAfterHandoff + "join 3 epoch=3; wait 3s; close 1 code=1013", "P5 long-handoff"},
		{"next handoff timeout is late", sentAfterHandoff + "wait 3s; close 1 code=1013 detail=handoff_timeout", "P5 long-handoff"},
		{"ack is late after a handoff", sentAfterHandoff + "wait 11s; ack 1 id=1 version=1 epoch=2", "P5 long-pause"},
		{"another gateway is paused", sent + "gateway-pause 0 detail=other; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"pause outlasts the gateway's", sent + "gateway-pause; wait 3s; gateway-resume; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"another socket is cut off", sent + "path-down 2; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"pause outlasts the outage", sent + "path-down 1; wait 1m; path-up 1; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"update is late during an input delay", sent + "input-delay 2; put 2 id=2 key=b value=8; ack 1 id=1 version=1 epoch=2; wait 3s; close 2 code=1013", "P5 long-handoff"},
		{"update is missing during an input delay", sent + "input-delay 2; put 2 id=2 key=b value=8; ack 1 id=1 version=1; wait 11s; end", "P2 stale-socket, P5 long-pause"},
		{"edit precedes the input delay", sent + "input-delay 1; wait 3s; input-resume 1; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"pause outlasts the input delay", delayed + "input-resume 1; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"reply is missing after an outage", sent + "wait 11s; path-down 1; path-up 1; end", "P2 missing-reply, P5 long-pause"},
		{"gateway is paused during an outage", sent + "gateway-pause; path-down 1; wait 3s; path-up 1; gateway-resume; wait 3s; ack 1 id=1 version=1 epoch=2", "P5 long-handoff"},
		{"transfer spans an outage", sent + "wait 3s; path-down 1; wait 2s; path-up 1; ack 1 id=1 version=1 epoch=2 transfer_seconds=2", "P5 long-handoff"},
		{"socket is stale beside a cut-off one", sent + "join 3; path-down 2; ack 1 id=1 version=1; wait 11s; end", "P2 stale-socket, P5 long-pause"},
		{"cursor is lost beside a cut-off socket", joined + "join 3; path-down 1; send-cursor 3 id=4; wait 11s; end", "P2 stale-cursor"},
		{"acks arrive ever later", sent + "put 1 id=2 key=a value=8; wait 6s; ack 1 id=1 version=1; wait 6s; ack 1 id=2 version=2", "P5 long-lag"},
		{
			"updates arrive ever later",
			acknowledged + "put 1 id=2 key=a value=8; ack 1 id=2 version=2; wait 6s; update 2 key=a value=7 version=1; wait 6s; close 2 code=1013",
			"P5 long-lag",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			report := Check(parseScript(t, test.script), Options{})
			assert.Empty(t, report.RecorderError)
			assert.Equal(t, test.expected, strings.Join(listViolations(report), ", "))
			assert.Error(t, report.Err())
		})
	}
}

func TestValidHistoriesPass(t *testing.T) {
	for name, script := range map[string]string{
		"update precedes the ack":             sent + "update 2 key=a value=7 version=1; ack 1 id=1 version=1",
		"join is concurrent with an edit":     sent + "dial 3; ack 1 id=1 version=1; snapshot 3 peer=3; update 3 key=a value=7 version=1",
		"unknown edits were not applied":      unknown + "join 3; wait 1m; end",
		"one unknown edit was applied":        unknown + "join 3 version=1 .a=7",
		"both unknown edits were applied":     unknown + "join 3 version=2 .a=7 .b=8",
		"unknown edit follows the rejoin":     unknown + "join 3 version=1 .a=7; update 3 key=b value=8 version=2",
		"unknown delete was applied":          delivered + "delete 1 id=2 key=a; close 1 code=1012; disconnect 2; join 3 version=2",
		"only a snapshot has an append":       "join 1; append 1 id=1 value=7; ack 1 id=1 version=1; join 2 version=1 .z=7",
		"old epoch drains on a socket":        acknowledged + "join 3 version=1 epoch=2 .a=7; update 2 key=a value=7 version=1",
		"idle time is not a pause":            joined + "wait 1h; put 1 id=1 key=a value=7; ack 1 id=1 version=1; update 2 key=a value=7 version=1",
		"slow reader is late":                 "dial 3 slow; snapshot 3 peer=3;" + delivered + "wait 1m; update 3 key=a value=7 version=1",
		"edit without an echo arrives late":   sentAfterHandoff + "arrival 1 id=1 epoch=2 age_ms=501; wait 9s; ack 1 id=1 version=1 epoch=2",
		"a leave shows that delivery resumed": sentAfterHandoff + "arrival 1 id=1 epoch=2 age_ms=1; disconnect 2; leave 1 peer=2; wait 9s; ack 1 id=1 version=1 epoch=2",
		"stall follows a handoff":             sentAfterHandoff + "join 3 epoch=2; wait 9s; ack 1 id=1 version=1 epoch=2",
		"stale socket's gateway is paused":    acknowledged + "gateway-pause; wait 5m; gateway-resume; send-cursor 1 id=4; end",
		"stall ends with a handoff":           sent + "wait 5s; join 3 epoch=2; wait 650ms; close 1 code=1013",
		"transfer begins in time":             sent + "wait 5s; ack 1 id=1 version=1 epoch=2 transfer_seconds=4 gap_seconds=1",
		"gateway is paused":                   sent + "gateway-pause; wait 1m; gateway-resume; ack 1 id=1 version=1 epoch=2",
		"edit meets backpressure":             sent + "put 1 id=2 value=8 size=600000; wait 6s; ack 1 id=1 version=1; wait 6s; ack 1 id=2 version=2",
		"cursors are coalesced":               joined + "send-cursor 2 id=4; send-cursor 2 id=5; cursor 1 peer=2 id=5; wait 1m; end",
		"leave precedes the close":            joined + "leave 1 peer=2; close 2 code=1013; wait 1m; end",
		"socket without a snapshot leaves":    joined + "dial 3; close 3 code=1006; leave 1 peer=3; wait 1m; end",
		"leave follows a long outage":         joined + "close 2 code=1013; close 1 code=1013; wait 1m; join 3; close 3 code=1013; join 4; leave 4 peer=2",
		"leave reaches a delayed socket":      joined + "join 3; disconnect 3; leave 1 peer=3; wait 1m; disconnect 1; leave 2 peer=3",
		"sender of a cursor is cut off":       joined + "send-cursor 2 id=4; path-down 2; wait 1m; end",
		"edit waits for a retransmission":     delayed + "input-resume 1; ack 1 id=1 version=1 epoch=2; update 2 key=a value=7 version=1 epoch=2",
		"edit is delayed until the end":       delayed + "end",
		"cursor is delayed until the end":     joined + "input-delay 2; send-cursor 2 id=4; wait 1m; end",
		"socket is cut off until the end":     sent + "path-down 1; wait 1m; end",
		"join follows an unnoticed close":     joined + "close 1 code=1006; wait 1m; end",
	} {
		t.Run(name, func(t *testing.T) { assert.NoError(t, Check(parseScript(t, script), Options{}).Err()) })
	}
}

func TestFramesThatAreNotOverdueMakeARoomIncomplete(t *testing.T) {
	for _, script := range []string{acknowledged + "wait 1s; end", joined + "disconnect 2; wait 20s; end"} {
		report := Check(parseScript(t, script), Options{})
		assert.NoError(t, report.Err())
		assert.Equal(t, 1, report.IncompleteRoomCount)
	}
	assert.Zero(t, Check(parseScript(t, delivered+"end"), Options{}).IncompleteRoomCount)
}

func TestCutOffSocketsAreCountedOnce(t *testing.T) {
	report := Check(parseScript(t, sent+"path-down 1; path-down 2; wait 1m; path-up 1; ack 1 id=1 version=1 epoch=2; close 2 code=1006"), Options{})
	assert.NoError(t, report.Err())
	assert.Equal(t, 1, report.CutOffSocketCount)
}

func TestMaxPauseSetsTheLimit(t *testing.T) {
	records := parseScript(t, sent+"wait 3s; ack 1 id=1 version=1")
	assert.NoError(t, Check(records, Options{}).Err())
	assert.Equal(t, []string{"P5 long-pause"}, listViolations(Check(records, Options{MaxPause: 2500 * time.Millisecond})))
}

func TestPromiseWithoutEvidenceIsNotExercised(t *testing.T) {
	assert.Equal(t, 4, strings.Count(Check(parseScript(t, delivered+"end"), Options{}).String(), "not exercised"))
	moved := "join 1; stale-disk; put 1 id=1 object=chat key=a value=7; ack 1 id=1 version=1 epoch=2"
	assert.Equal(t, 6, strings.Count(Check(parseScript(t, moved), Options{}).String(), "held"))
}

func TestRecorderErrorIsNotAViolation(t *testing.T) {
	for _, script := range []string{"ack 1 id=1", joined + "dial 1", "dial 1; send-get 1 id=1", sent + "put 2 id=2 key=a value=7"} {
		report := Check(parseScript(t, script), Options{})
		assert.ErrorContains(t, report.Err(), "invalid history", script)
		assert.Empty(t, listViolations(report), script)
	}
}

// buildEditScript returns a script in which socket 1 makes count edits that socket 2 receives.
func buildEditScript(count int) string {
	var script strings.Builder
	script.WriteString(joined)
	for number := 1; number <= count; number++ {
		fmt.Fprintf(&script, "put 1 id=%[1]d key=k%[2]d value=%[1]d; ack 1 id=%[1]d version=%[1]d; update 2 key=k%[2]d value=%[1]d version=%[1]d;",
			number, number%32)
	}
	return script.String()
}

func TestCounterexampleHasOnlyTheContradictingRecords(t *testing.T) {
	records := parseScript(t, buildEditScript(1000)+"update 2 key=a value=1 version=1002")
	assert.Equal(t, records[len(records)-2:], Check(records, Options{}).GetVerdict(Delivery).Counterexample.Records)
}

func TestRoomForgetsWhatEverySocketHasReceived(t *testing.T) {
	var script strings.Builder
	for socket := 3; socket < 100; socket++ {
		fmt.Fprintf(&script, "join %[1]d; disconnect %[1]d; wait 1m;", socket)
	}
	var settledVersion uint64
	room := NewRoom("room", Options{}, func(edit *Edit) {
		settledVersion++
		assert.Equal(t, settledVersion, edit.Version)
	})
	for _, record := range parseScript(t, script.String()+buildEditScript(1000)+"end") {
		room.Observe(&record)
		require.LessOrEqual(t, room.versions.Len()+len(room.unversioned)+len(room.presence.peers), 5)
	}
	assert.NoError(t, room.Finish().Err())
	assert.EqualValues(t, 1000, settledVersion)
}

func TestLinearizabilitySearchNeedsNoVersions(t *testing.T) {
	// The room sees a correct snapshot, and the search sees one with value.
	checkRead := func(value Digest) *Report {
		room, keys := NewRoom("room", Options{}, func(*Edit) {}), newRegisters()
		for _, record := range parseScript(t, delivered+"put 1 id=2 key=a value=8; ack 1 id=2 version=2; join 3 version=2 .a=8") {
			edit := room.Observe(&record)
			if record.Entries != nil {
				record.Entries = map[string]Digest{"a": value}
			}
			keys.observeRecord(&record, edit)
		}
		report := room.Finish()
		keys.checkLinearizability(room)
		return report
	}
	assert.Equal(t, 1, checkRead(8).LinearizedKeyCount)
	assert.Equal(t, []string{"P1 linearizability"}, listViolations(checkRead(7)))
}

func TestOmittingWritesChangesNoVerdict(t *testing.T) {
	random, verdictCounts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for range 5000 {
		var writes []*porcupine.Operation
		var reads, all []porcupine.Operation
		for times := range slices.Chunk(random.Perm(16), 2) {
			operation := porcupine.Operation{Call: int64(slices.Min(times)), Return: int64(slices.Max(times))}
			if value := Digest(random.IntN(4)); random.IntN(3) == 0 {
				operation.Output = value
				reads = append(reads, operation)
			} else {
				operation.Input = value
				writes = append(writes, &operation)
			}
			all = append(all, operation)
		}
		expected := searchLinearization(all)
		verdictCounts[expected == porcupine.Ok]++
		require.Equal(t, expected, searchLinearization(append(reads, selectRelevantWrites(writes, reads)...)), "%+v", all)
	}
	assert.Greater(t, min(verdictCounts[true], verdictCounts[false]), 1000)
}

func TestSearchThatGaveUpIsNotAPass(t *testing.T) {
	report := Report{SkippedKeyCount: 1}
	assert.ErrorContains(t, report.Err(), "no verdict")
	assert.Contains(t, report.String(), "UNDECIDED")
}

func TestFileRoundTrip(t *testing.T) {
	expected := parseScript(t, delivered+"join 3 version=1 .a=7; close 3 code=1013; end")
	var file bytes.Buffer
	writer := NewWriter(&file)
	for _, record := range expected {
		writer.Write(&record)
	}
	require.NoError(t, writer.Flush())
	var actual []Record
	require.NoError(t, Read(&file, func(record *Record) { actual = append(actual, *record) }))
	assert.Equal(t, expected, actual)
}

func TestReadNamesTheInvalidLine(t *testing.T) {
	const header = `{"format":"roomd-history/1"}` + "\n"
	for content, expected := range map[string]string{
		"":                                   "line 1: expected",
		`{"format":"roomd-history/2"}`:       "line 1: expected",
		header + `{"kind":"shout"}`:          `line 2: kind "shout"`,
		header + `{"kind":"dial"}` + "\n{\"": "line 3: unexpected end",
	} {
		assert.ErrorContains(t, Read(strings.NewReader(content), func(*Record) {}), expected)
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, editCount := range []int{3_000, 30_000, 300_000} {
		b.Run(fmt.Sprint(editCount, "-edits"), func(b *testing.B) {
			records := parseScript(b, buildEditScript(editCount)+"end")
			for b.Loop() {
				require.NoError(b, Check(records, Options{}).Err())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/record")
		})
	}
}
