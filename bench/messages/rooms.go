package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"github.com/mabrook-studio/roomd"
)

// record is the content of every frame and message. A room adds its own fields, and broadcasts it.
type record struct {
	// DueTime is when the generator was to send the frame, in nanoseconds since its start.
	DueTime int64
	Kind    recordKind
	// Sender and Receiver are indexes of rooms.
	Sender, Receiver uint32
	// Count is the number of messages that the frame asks for.
	Count uint32
	// Number is the count of the messages from Sender to Receiver so far, which the sender stores.
	Number  uint64
	Padding [64]byte
}

type recordKind uint32

const (
	kindEdit recordKind = iota
	kindMessage
	// kindFanOut has the room ask the Count rooms from Sender on for one message each.
	kindFanOut
	// kindCycle has two rooms return Count messages to each other until the time Number, in Unix nanoseconds.
	kindCycle
)

func (r record) encode() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, r) // Its size is fixed.
	return data
}

func decodeRecord(data []byte) (r record, err error) {
	_, err = binary.Decode(data, binary.LittleEndian, &r)
	return r, err
}

func formatAddress(index uint32) string { return fmt.Sprint("bench/", index) }

var roomType = &roomd.Type{Name: "bench", New: func(roomd.Object) (roomd.Handler, error) { return handler{}, nil }}

type handler struct{ roomd.BaseHandler }

func (handler) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	request, err := decodeRecord(frame.Data)
	switch {
	case err != nil:
		return err
	case request.Kind == kindEdit:
		return applyEdit(room, frame.Data)
	case request.Kind == kindMessage:
		return sendMessages(room, request)
	case request.Kind == kindCycle:
		for range request.Count {
			err = errors.Join(err, room.SendMessage(formatAddress(request.Receiver), frame.Data))
		}
		return err
	}
	for sender := range request.Count {
		trigger := record{DueTime: request.DueTime, Kind: kindFanOut, Sender: request.Sender + sender, Receiver: request.Receiver, Count: 1}
		if err := room.SendMessage(formatAddress(trigger.Sender), trigger.encode()); err != nil {
			return err
		}
	}
	return nil
}

func (handler) OnMessage(room roomd.Object, message roomd.Message) error {
	request, err := decodeRecord(message.Data)
	switch {
	case err != nil:
		return err
	case request.Kind == kindFanOut:
		return sendMessages(room, request)
	case request.Kind == kindCycle && uint64(room.Now().UnixNano()) < request.Number:
		return room.SendMessage(message.Sender, message.Data)
	case request.Kind == kindCycle:
		return nil
	}
	return applyEdit(room, message.Data)
}

func applyEdit(room roomd.Object, data []byte) error {
	if err := room.Storage().Put("last", data); err != nil {
		return err
	}
	return room.Broadcast(roomd.Frame{Data: data, Binary: true})
}

func sendMessages(room roomd.Object, request record) error {
	receiver := formatAddress(request.Receiver)
	stored, err := room.Storage().Get(receiver)
	if err != nil {
		return err
	}
	request.Kind = kindMessage
	request.Number, _ = strconv.ParseUint(string(stored), 10, 64) // An absent key counts as zero.
	for range request.Count {
		request.Number++
		if err := room.SendMessage(receiver, request.encode()); err != nil {
			return err
		}
	}
	return room.Storage().Put(receiver, strconv.AppendUint(nil, request.Number, 10))
}
