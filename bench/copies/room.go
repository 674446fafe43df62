package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"

	"github.com/mabrook-studio/roomd"
)

// command is a frame from the benchmark. Its reply is a text.
type command struct {
	// FirstKey and KeyCount select the keys that get ValueSize random bytes.
	FirstKey, KeyCount, ValueSize int
	// EditNumber is stored in the first and in the last key of the room.
	EditNumber          int
	CopyTo, RestoreFrom string
	// Verifies asks for the count and the checksum of the random values.
	Verifies bool
}

var roomType = &roomd.Type{Name: "bench", New: func(roomd.Object) (roomd.Handler, error) { return handler{}, nil }}

type handler struct{ roomd.BaseHandler }

func (handler) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	var c command
	err := json.Unmarshal(frame.Data, &c)
	storage, reply := room.Storage(), strconv.Itoa(c.EditNumber)
	switch {
	case err != nil:
	case c.CopyTo != "":
		return errors.Join(room.CopyTo(c.CopyTo), socket.SetTags("caller"))
	case c.RestoreFrom != "":
		return room.RestoreFrom(c.RestoreFrom)
	case c.Verifies:
		reply, err = summarizeValues(storage)
	case c.EditNumber > 0:
		err = errors.Join(storage.Put("a", []byte(reply)), storage.Put("z", []byte(reply)))
	default:
		value := make([]byte, c.ValueSize)
		for index := range c.KeyCount {
			_, _ = rand.Read(value) // It never fails.
			err = errors.Join(err, storage.Put(fmt.Sprintf("k%09d", c.FirstKey+index), value))
		}
	}
	return errors.Join(err, socket.Send(roomd.Text(reply)))
}

func (handler) OnCopyResult(room roomd.Object, result roomd.CopyResult) error {
	return room.BroadcastTo(roomd.Recipients{Tags: []string{"caller"}}, roomd.Text(fmt.Sprint(result.Err)))
}

func summarizeValues(storage roomd.Storage) (string, error) {
	first, firstError := storage.Get("a")
	last, lastError := storage.Get("z")
	if err := errors.Join(firstError, lastError); err != nil || string(first) != string(last) {
		return fmt.Sprintf("the first key has edit %s, and the last key edit %s", first, last), err
	}
	keyCount, checksum := 0, crc32.NewIEEE()
	for entry, err := range storage.List(roomd.Range{Prefix: "k"}) {
		if err != nil {
			return "", err
		}
		keyCount++
		_, _ = checksum.Write(append(entry.Value, entry.Key...))
	}
	return fmt.Sprintf("%d keys with checksum %x", keyCount, checksum.Sum32()), nil
}
