// Command codec lets differential.test.js call package update. It answers a JSON list of requests
// on standard input with a JSON list of responses.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

type request struct {
	Updates     [][]byte
	StateVector []byte
	Seed        uint64
}

type response struct {
	Merged      []byte `json:"merged"`
	Joined      []byte `json:"joined"`
	Compacted   []byte `json:"compacted"`
	Collected   []byte `json:"collected"`
	Stored      []byte `json:"stored"`
	Diff        []byte `json:"diff"`
	StateVector []byte `json:"stateVector"`
}

func requireNoError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func handleRequest(r request) response {
	const compactionInterval = 25
	var merged, compacted update.Update
	for i, data := range r.Updates {
		changes, err := update.Decode(data)
		requireNoError(err)
		merged, compacted = update.Merge(merged, changes), update.Merge(compacted, changes)
		if i%compactionInterval == 0 {
			parts := compacted.Split(200)
			for j, part := range parts {
				parts[j] = part.Compact(false)
			}
			compacted = update.Merge(parts...)
			losers, _ := compacted.FindConflictLosers()
			compacted = update.Merge(compacted, update.Update{Deletions: losers})
			compacted = compacted.RemoveGarbage(compacted.FindGarbage())
		}
	}
	vector, err := update.DecodeStateVector(r.StateVector)
	requireNoError(err)
	return response{
		Merged: merged.Encode(), Joined: merged.Compact(true).Encode(), Compacted: compacted.Encode(),
		Collected: merged.RemoveGarbage(merged.FindGarbage()).Encode(), Stored: storeInRoom(r.Updates),
		Diff: compacted.Diff(vector).Encode(), StateVector: compacted.ComputeStateVector().Encode(),
	}
}

// storeInRoom posts updates to a new room, and returns what that then loads from its storage.
func storeInRoom(updates [][]byte) []byte {
	const crashInterval = 40
	room := roomtest.New(nil, yjs.NewType(yjs.Options{}))
	for i, data := range updates {
		if response := room.SendRequest(roomd.Request{Method: http.MethodPost, Body: data}); response.Status != http.StatusNoContent {
			log.Fatalf("POST of update %d has status %d: %s", i, response.Status, response.Body)
		}
		room.AdvanceClock(time.Millisecond / 2)
		if i%crashInterval == 0 {
			room.Crash()
		}
	}
	room.AdvanceClock(time.Minute)
	room.Crash()
	requireNoError(errors.Join(room.TakeFailures()...))
	return room.SendRequest(roomd.Request{}).Body
}

func main() {
	shouldObserve := flag.Bool("observe", false, "report a room's storage between the updates")
	flag.Parse()
	var requests []request
	requireNoError(json.NewDecoder(os.Stdin).Decode(&requests))
	var responses []any
	for _, r := range requests {
		if *shouldObserve {
			responses = append(responses, observeRoom(r))
		} else {
			responses = append(responses, handleRequest(r))
		}
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(responses))
}
