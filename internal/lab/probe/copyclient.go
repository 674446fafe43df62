package probe

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// CopyLogID is the room of proberoom.CopyableType that records the calls and results of all others.
const CopyLogID = "log"

// CopyCommand edits a room. Unless Address is empty, the same turn calls CopyTo or RestoreFrom.
type CopyCommand struct {
	Address   string
	IsRestore bool
}

// CopyState is the response of such a room.
type CopyState struct {
	// Version counts the room's edits, and is zero in an empty room.
	Version int
	// Defect is empty unless the room's keys disagree with Version.
	Defect string       `json:",omitempty"`
	Log    []CopyRecord `json:",omitempty"`
}

// CopyRecord is a committed call, with the room's version then, or its result.
type CopyRecord struct {
	Address             string
	IsRestore, IsResult bool
	Version             int    `json:",omitempty"`
	Error               string `json:",omitempty"`
}

// A [CopyClient] has this many sources, and as many rooms that restore themselves.
const copiedRoomCount = 2

// errCopyUnfinished is wrapped by the error for a call without a result, which may still be under way.
var errCopyUnfinished = errors.New("a copy has not finished")

// CopyClient copies rooms while it edits them, and has other rooms restore themselves from those copies. It verifies that
// no room is ever a part or a mixture of states, that no copy is older than its call, and that each call succeeds, with one result.
// Call its methods on its loop.
type CopyClient struct {
	loop             env.Loop
	gatewayAddresses []string
	timers           []env.Timer
	targetCount      int
	// unreadTargets has those that were not seen whole yet, and targetVersions the version of the others.
	unreadTargets  []string
	targetVersions map[string]int
	// acknowledged has the commands whose turns have committed.
	acknowledged []CopyCommand

	isFinishing, isDone bool
	violation, verdict  error
	resultCount         int
}

// StartCopies begins a copy per interval, through the gateways at gatewayAddresses, each a host:port.
func StartCopies(loop env.Loop, gatewayAddresses []string, interval time.Duration) *CopyClient {
	c := &CopyClient{loop: loop, gatewayAddresses: gatewayAddresses, targetVersions: map[string]int{}}
	c.timers = []env.Timer{env.Repeat(loop, interval, c.startCopy), env.Repeat(loop, interval/4, c.editAndReadRooms)}
	return c
}

func (c *CopyClient) drawRoom(kind string) string {
	return fmt.Sprint("copyable/", kind, "-", c.loop.Rand().IntN(copiedRoomCount))
}

func (c *CopyClient) sendCommand(room string, command CopyCommand) {
	body, _ := json.Marshal(command) // Its fields always encode.
	RequestJSON(c.loop, c.gatewayAddresses, http.MethodPost, "/rooms/"+room, body, func(_ CopyState, err error) {
		if err == nil && command.Address != "" {
			c.acknowledged = append(c.acknowledged, command)
		}
	})
}

// readRoom calls done unless the request fails.
func (c *CopyClient) readRoom(room string, done func(CopyState)) {
	RequestJSON(c.loop, c.gatewayAddresses, http.MethodGet, "/rooms/"+room, nil, func(state CopyState, err error) {
		if state.Defect != "" && c.violation == nil {
			c.violation = fmt.Errorf("room %s is not one whole state: %s", room, state.Defect)
		}
		if err == nil {
			done(state)
		}
	})
}

func (c *CopyClient) startCopy() {
	c.targetCount++
	target := fmt.Sprint("copyable/target-", c.targetCount)
	c.unreadTargets = append(c.unreadTargets, target)
	c.sendCommand(c.drawRoom("source"), CopyCommand{Address: target})
}

func (c *CopyClient) editAndReadRooms() {
	random := c.loop.Rand()
	c.sendCommand(c.drawRoom([]string{"source", "restored"}[random.IntN(2)]), CopyCommand{})
	if count := len(c.unreadTargets); count > 0 && random.IntN(2) == 0 {
		c.readTarget(c.unreadTargets[count-1-random.IntN(1+random.IntN(count))]) // The latest may be in progress.
	} else {
		c.readRoom(c.drawRoom("restored"), func(CopyState) {})
	}
}

// readTarget starts a restore from a target that it finds whole.
func (c *CopyClient) readTarget(target string) {
	c.readRoom(target, func(state CopyState) {
		if index := slices.Index(c.unreadTargets, target); index >= 0 && state.Version > 0 {
			c.unreadTargets, c.targetVersions[target] = slices.Delete(c.unreadTargets, index, index+1), state.Version
			if !c.isFinishing {
				c.sendCommand(c.drawRoom("restored"), CopyCommand{Address: target, IsRestore: true})
			}
		}
	})
}

// Finish ends the load and declares that the cluster is healthy from now on. Further calls have no effect.
func (c *CopyClient) Finish() {
	if c.isFinishing {
		return
	}
	c.isFinishing, c.verdict = true, errors.New("the log of the copies could not be read")
	for _, timer := range c.timers {
		timer.Stop()
	}
	c.loop.AfterFunc(requestTimeout, c.pollLog)
}

func (c *CopyClient) pollLog() {
	if c.isDone {
		return
	}
	c.loop.AfterFunc(logReadInterval, c.pollLog)
	c.readRoom("copyable/"+CopyLogID, func(state CopyState) {
		if !c.isDone {
			c.verdict = c.checkLog(state.Log)
			c.isDone = !errors.Is(c.verdict, errCopyUnfinished)
		}
	})
}

// checkLog also reads the finished targets that it has not seen whole.
func (c *CopyClient) checkLog(log []CopyRecord) (unfinished error) {
	calls, results := map[CopyCommand]CopyRecord{}, map[CopyCommand]CopyRecord{}
	for _, record := range log {
		records, command := calls, CopyCommand{record.Address, record.IsRestore}
		if record.IsResult {
			records = results
		}
		if _, isRepeated := records[command]; isRepeated || record.Error != "" {
			return fmt.Errorf("a copy was repeated or has failed: %+v", record)
		}
		records[command] = record
	}
	c.resultCount = len(results)
	for _, record := range log {
		command := CopyCommand{record.Address, record.IsRestore}
		_, hasCall := calls[command]
		_, hasResult := results[command]
		switch version, isRead := c.targetVersions[record.Address]; {
		case !hasCall:
			return fmt.Errorf("a copy has a result and no call: %+v", record)
		case !hasResult:
			unfinished = fmt.Errorf("%w: %+v has no result", errCopyUnfinished, record)
		case record.IsRestore || record.IsResult:
		case !isRead:
			c.readTarget(record.Address)
			unfinished = fmt.Errorf("%w: the target of %+v is empty or unavailable", errCopyUnfinished, record)
		case version < record.Version:
			return fmt.Errorf("the copy of %+v has the earlier version %d", record, version)
		}
	}
	expected := slices.Clone(c.acknowledged)
	for _, target := range slices.Sorted(maps.Keys(c.targetVersions)) {
		expected = append(expected, CopyCommand{Address: target})
	}
	for _, command := range expected {
		if _, hasCall := calls[command]; !hasCall {
			unfinished = fmt.Errorf("%w: the log lacks the call %+v", errCopyUnfinished, command)
		}
	}
	return unfinished
}

// IsDone reports whether all checks have ended after [CopyClient.Finish].
func (c *CopyClient) IsDone() bool { return c.isDone }

// Verify returns the violations. After [CopyClient.Finish], a call without a result is one.
func (c *CopyClient) Verify() error { return errors.Join(c.violation, c.verdict) }

// CountCopies returns how many copies and restores were verified.
func (c *CopyClient) CountCopies() int { return c.resultCount }
