// Package schemaroom is a room type that notices every mistake of a migration or a revert.
//
// Each value and attachment starts with its schema. A handler or a step fails if it reads another
// than it expects, so a part that was skipped or converted twice cannot stay unnoticed.
//
// A frame or the body of a request is "append PATH COUNT SIZE" or "verify PATH", where PATH is "." for the root.
// The reply is the number of the object's entries.
package schemaroom

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/mabrook-studio/roomd"
)

// TypeName is the name of the root type.
const TypeName = "schemas"

const (
	childTypeName = "part"
	entryPrefix   = "e"
	// countKey sorts last, so it has the earlier schema throughout a conversion.
	countKey = "z"
)

// Options describes a build.
type Options struct {
	Schema uint32
	// StepEntryCount is the size of a step. With zero, [roomd.Step.ConvertValues] chooses it.
	StepEntryCount int
	// BeforeStep, unless it is nil, can delay or fail each step.
	BeforeStep func(object roomd.Object, step roomd.Step) error
}

// NewType returns the root type of a build.
func NewType(options Options) *roomd.Type {
	child := roomd.Type{
		Name: childTypeName, MigrateStep: options.runStep, RevertStep: options.runStep,
		New: func(roomd.Object) (roomd.Handler, error) { return handler{schema: options.Schema}, nil },
	}
	root := child
	root.Name, root.Schema, root.ChildTypes = TypeName, options.Schema, []*roomd.Type{&child}
	return &root
}

func encodeValue(schema uint32, content []byte) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(content)), schema), content...)
}

func decodeValue(schema uint32, key string, value []byte) (content []byte, err error) {
	content, hasSchema := bytes.CutPrefix(value, encodeValue(schema, nil))
	if !hasSchema {
		return nil, fmt.Errorf("%q starts with %.4x; expected schema %d", key, value, schema)
	}
	return content, nil
}

func (o Options) runStep(object roomd.Object, step roomd.Step) (nextCursor string, err error) {
	if o.BeforeStep != nil {
		if err := o.BeforeStep(object, step); err != nil {
			return "", err
		}
	}
	convert := func(entry roomd.Entry) ([]byte, error) {
		content, err := decodeValue(step.FromSchema, entry.Key, entry.Value)
		return encodeValue(step.ToSchema, content), err
	}
	if step.Cursor == "" {
		if err := convertAttachments(object, convert); err != nil {
			return "", err
		}
	}
	if o.StepEntryCount == 0 {
		return step.ConvertValues(object.Storage(), "", convert)
	}
	convertedCount := 0
	for entry, err := range object.Storage().List(roomd.Range{Start: step.Cursor, End: step.End}) {
		if convertedCount++; err != nil || convertedCount > o.StepEntryCount {
			return entry.Key, err
		}
		value, err := convert(entry)
		if err = errors.Join(err, object.Storage().Put(entry.Key, value)); err != nil {
			return "", err
		}
	}
	return "", nil
}

// convertAttachments does nothing for a child, because all sockets belong to the root.
func convertAttachments(object roomd.Object, convert func(roomd.Entry) ([]byte, error)) error {
	for socket, err := range object.ListSockets("") {
		if err != nil {
			return err
		}
		attachment, err := socket.GetAttachment()
		if err != nil {
			return err
		}
		attachment, err = convert(roomd.Entry{Key: "attachment", Value: attachment})
		if err = errors.Join(err, socket.SetAttachment(attachment)); err != nil {
			return err
		}
	}
	return nil
}

type handler struct {
	roomd.BaseHandler
	schema uint32
}

func (h handler) OnOpen(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return socket.SetAttachment(encodeValue(h.schema, nil))
}

func (h handler) OnClose(_ roomd.Object, socket roomd.Socket, _ roomd.CloseStatus) error {
	return h.checkAttachment(socket)
}

func (h handler) checkAttachment(socket roomd.Socket) error {
	attachment, err := socket.GetAttachment()
	if err == nil {
		_, err = decodeValue(h.schema, "attachment", attachment)
	}
	return err
}

func (h handler) OnFrame(root roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	entryCount, err := h.runCommand(root, string(frame.Data))
	return errors.Join(err, h.checkAttachment(socket), socket.Send(roomd.Text(strconv.Itoa(entryCount))))
}

func (h handler) OnRequest(root roomd.Object, request *roomd.Request) (roomd.Response, error) {
	entryCount, err := h.runCommand(root, string(request.Body))
	return roomd.Response{Body: []byte(strconv.Itoa(entryCount))}, err
}

func (h handler) runCommand(object roomd.Object, command string) (entryCount int, err error) {
	var verb, path string
	var addedCount, size int
	if fieldCount, err := fmt.Sscan(command, &verb, &path, &addedCount, &size); fieldCount < 2 {
		return 0, err
	}
	for name := range strings.SplitSeq(path, "/") {
		if name == "." {
			continue
		}
		if object, err = object.EnsureChild(childTypeName, name); err != nil {
			return 0, err
		}
	}
	storage := object.Storage()
	if entryCount, err = h.readCount(storage); err != nil {
		return 0, err
	}
	if verb == "verify" {
		return entryCount, h.verifyEntries(storage, entryCount)
	}
	for range addedCount {
		if err := storage.Put(formatKey(entryCount), encodeValue(h.schema, buildContent(entryCount, size))); err != nil {
			return 0, err
		}
		entryCount++
	}
	return entryCount, storage.Put(countKey, encodeValue(h.schema, []byte(strconv.Itoa(entryCount))))
}

func formatKey(index int) string { return fmt.Sprintf("%s%09d", entryPrefix, index) }

// buildContent returns size bytes that depend on index, and that a store cannot compress.
func buildContent(index, size int) []byte {
	content := make([]byte, size)
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	_, _ = rand.NewChaCha8(seed).Read(content)
	return content
}

func (h handler) readCount(storage roomd.Storage) (int, error) {
	value, err := storage.Get(countKey)
	if err != nil || value == nil {
		return 0, err
	}
	if value, err = decodeValue(h.schema, countKey, value); err != nil {
		return 0, err
	}
	return strconv.Atoi(string(value))
}

func (h handler) verifyEntries(storage roomd.Storage, expectedCount int) error {
	index := 0
	for entry, err := range storage.List(roomd.Range{Prefix: entryPrefix}) {
		if err != nil {
			return err
		}
		content, err := decodeValue(h.schema, entry.Key, entry.Value)
		if err != nil {
			return err
		}
		if entry.Key != formatKey(index) || !bytes.Equal(content, buildContent(index, len(content))) {
			return fmt.Errorf("%q is not the entry with index %d", entry.Key, index)
		}
		index++
	}
	if index != expectedCount {
		return fmt.Errorf("the object has %d entries; expected %d", index, expectedCount)
	}
	return nil
}
