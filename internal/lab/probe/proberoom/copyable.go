package proberoom

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
)

// An edit with version v stores v in the root, and in the slot v % slotCount. The odd slots are in a child. So any mixture
// of two states, and any part of one, has a slot that disagrees with the version. A copy needs several parts and installation steps.
const (
	slotCount  = 20
	slotSize   = 56 << 10
	versionKey = "version"
	// copyLogAddress has the log, because a restore would replace that of its own room.
	copyLogAddress = "copyable/" + probe.CopyLogID
)

// CopyableType is the room type of [probe.CopyClient]. A POST runs a [probe.CopyCommand], and each response is a [probe.CopyState].
var CopyableType = &roomd.Type{
	Name:       "copyable",
	New:        func(roomd.Object) (roomd.Handler, error) { return copyable{}, nil },
	ChildTypes: []*roomd.Type{{Name: "child", New: func(roomd.Object) (roomd.Handler, error) { return roomd.BaseHandler{}, nil }}},
}

type copyable struct{ roomd.BaseHandler }

func (copyable) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	stored, err := room.Storage().Get(versionKey)
	var state probe.CopyState
	state.Version, _ = strconv.Atoi(string(stored)) // An absent key counts as zero.
	switch {
	case err != nil:
	case room.RoomID() == probe.CopyLogID:
		state.Log, err = readCopyLog(room)
	case request.Method == http.MethodPost:
		err = runCopyCommand(room, request.Body, &state)
	default:
		state.Defect, err = findDefect(room, state.Version)
	}
	body, encodingError := json.Marshal(state)
	return roomd.Response{Body: body}, errors.Join(err, encodingError)
}

// runCopyCommand first makes an edit, or fills every slot of an empty room.
func runCopyCommand(room roomd.Object, body []byte, state *probe.CopyState) error {
	var command probe.CopyCommand
	child, err := room.EnsureChild("child", "child")
	if err = errors.Join(err, json.Unmarshal(body, &command)); err != nil {
		return err
	}
	for lastVersion := max(state.Version+1, slotCount); state.Version < lastVersion; {
		state.Version++
		object := []roomd.Object{room, child}[state.Version%2]
		err = errors.Join(err, object.Storage().Put(formatSlotKey(state.Version), buildSlot(state.Version)))
	}
	err = errors.Join(err, room.Storage().Put(versionKey, []byte(strconv.Itoa(state.Version))))
	record := probe.CopyRecord{Address: command.Address, IsRestore: command.IsRestore, Version: state.Version}
	switch {
	case command.IsRestore:
		return errors.Join(err, room.RestoreFrom(command.Address), sendCopyRecord(room, record))
	case command.Address != "":
		return errors.Join(err, room.CopyTo(command.Address), sendCopyRecord(room, record))
	}
	return err
}

func formatSlotKey(version int) string { return fmt.Sprint("slot/", version%slotCount) }

func buildSlot(version int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(version)), slotSize/8)
}

// findDefect returns "" if the room is empty, or has all slots of version.
func findDefect(room roomd.Object, version int) (defect string, err error) {
	child, err := room.GetChild("child")
	if errors.Is(err, roomd.ErrNotFound) && version == 0 {
		for entry, err := range room.Storage().List(roomd.Range{Limit: 1}) {
			return fmt.Sprintf("it has the key %q and no version", entry.Key), err
		}
		return "", nil
	} else if err != nil {
		return fmt.Sprintf("its child fails with %v", err), nil
	}
	for slotVersion := version; slotVersion > version-slotCount; slotVersion-- {
		value, err := []roomd.Object{room, child}[slotVersion&1].Storage().Get(formatSlotKey(slotVersion))
		if err != nil || !bytes.Equal(value, buildSlot(slotVersion)) {
			return fmt.Sprintf("it has version %d, and the slot of %d begins with %.8x", version, slotVersion, value), err
		}
	}
	return "", nil
}

// OnCopyResult also has the source of a restore delete itself, which bounds the storage of a long run.
func (copyable) OnCopyResult(room roomd.Object, result roomd.CopyResult) (err error) {
	if result.IsRestore {
		err = room.SendMessage(result.Address, nil)
	}
	record := probe.CopyRecord{Address: result.Address, IsRestore: result.IsRestore, IsResult: true}
	if result.Err != nil {
		record.Error = result.Err.Error()
	}
	return errors.Join(err, sendCopyRecord(room, record))
}

func sendCopyRecord(room roomd.Object, record probe.CopyRecord) error {
	data, err := json.Marshal(record)
	return errors.Join(err, room.SendMessage(copyLogAddress, data))
}

func (copyable) OnMessage(room roomd.Object, message roomd.Message) error {
	if room.RoomID() != probe.CopyLogID {
		return room.Delete()
	}
	stored, err := room.Storage().Get(versionKey)
	count, _ := strconv.Atoi(string(stored))
	return errors.Join(err,
		room.Storage().Put(fmt.Sprintf("log/%09d", count), message.Data),
		room.Storage().Put(versionKey, []byte(strconv.Itoa(count+1))))
}

func readCopyLog(room roomd.Object) (log []probe.CopyRecord, _ error) {
	for entry, err := range room.Storage().List(roomd.Range{Prefix: "log/"}) {
		var record probe.CopyRecord
		if err = errors.Join(err, json.Unmarshal(entry.Value, &record)); err != nil {
			return nil, err
		}
		log = append(log, record)
	}
	return log, nil
}
