package main

import (
	"errors"
	"log"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// observation describes a room that receives updates between random delays, reads and crashes.
type observation struct {
	States []roomState `json:"states"`
	// History is the final copy of a room with KeepDeleted.
	History []byte `json:"history"`
}

// roomState is the state of a room after its first UpdateCount updates.
type roomState struct {
	UpdateCount int `json:"updateCount"`
	// Records has the stored updates if the document has no alarm, which is when erase proceeds. They are read before Copy.
	Records [][]byte `json:"records"`
	Copy    []byte   `json:"copy"`
}

// observer is the root of a room whose child is the document.
type observer struct {
	roomd.BaseHandler
	documentType *roomd.Type
	records      [][]byte
}

// OnRequest implements [roomd.Handler]. HEAD sets o.records.
func (o *observer) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	document, err := room.EnsureChild("yjs", "test")
	requireNoError(err)
	if request.Method != http.MethodHead {
		return yjs.ServeRequest(document, request)
	}
	o.records = nil
	if alarmTime, err := document.GetAlarm(); err != nil || !alarmTime.IsZero() {
		return roomd.Response{}, err
	}
	var entries []roomd.Entry
	for entry, err := range document.Storage().List(roomd.Range{}) {
		requireNoError(err)
		entries = append(entries, entry)
		if isRecord := entry.Key[0] == 'b' || entry.Key[0] == 'l'; isRecord {
			record, err := update.Unmarshal(entry.Value)
			requireNoError(err)
			o.records = append(o.records, record.Encode())
		}
	}
	if o.documentType.HasDeletedData != nil {
		if hasDeletedData, err := o.documentType.HasDeletedData(entries); hasDeletedData || err != nil {
			log.Fatalf("erase would fail for a document without an alarm; error: %v", err)
		}
	}
	return roomd.Response{}, nil
}

func observeRoom(r request) observation {
	states := observeStates(r, yjs.Options{KeepDeleted: true})
	return observation{States: observeStates(r, yjs.Options{}), History: states[len(states)-1].Copy}
}

func observeStates(r request, options yjs.Options) (states []roomState) {
	random, root := rand.New(rand.NewPCG(r.Seed, 0)), &observer{documentType: yjs.NewChildType(options)}
	room := roomtest.New(nil, &roomd.Type{
		Name:       "observer",
		New:        func(roomd.Object) (roomd.Handler, error) { return root, nil },
		ChildTypes: []*roomd.Type{root.documentType},
	})
	for index, data := range r.Updates {
		if response := room.SendRequest(roomd.Request{Method: http.MethodPost, Body: data}); response.Status != http.StatusNoContent {
			log.Fatalf("POST of update %d has status %d: %s", index, response.Status, response.Body)
		}
		if random.IntN(10) == 0 {
			room.Crash()
		}
		room.AdvanceClock([]time.Duration{0, 0, time.Millisecond, time.Minute}[random.IntN(4)])
		if random.IntN(3) == 0 || index == len(r.Updates)-1 {
			room.SendRequest(roomd.Request{Method: http.MethodHead})
			states = append(states, roomState{index + 1, root.records, room.SendRequest(roomd.Request{}).Body})
		}
	}
	requireNoError(errors.Join(room.TakeFailures()...))
	return states
}
