package engine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Recipients is the counterpart of roomd.Recipients, which documents it.
type Recipients struct {
	Tags   []string
	Except Socket
}

func (o Object) Broadcast(frame Frame) error { return o.BroadcastTo(Recipients{}, frame) }

func (o Object) BroadcastExcept(except Socket, frame Frame) error {
	return o.BroadcastTo(Recipients{Except: except}, frame)
}

func (o Object) BroadcastTo(recipients Recipients, frame Frame) error {
	err := cmp.Or(o.checkHandle(), frame.validate("broadcast size", MaxBroadcastSize), validateTags(recipients.Tags))
	if err != nil {
		return err
	}
	output := protocol.Output{Kind: protocol.OutputBroadcast, Binary: frame.Binary, Payload: copyBytes(frame.Data)}
	if except := recipients.Except; except.state != nil {
		if err := except.checkHandle(); err != nil {
			return err
		}
		output.Socket = except.state.address.SocketKey
	}
	o.state.room.markSubjectTags(recipients.Tags...)
	for _, tag := range recipients.Tags {
		output.Tags = append(output.Tags, getScopedTag(o.state.prefix, tag))
	}
	if len(output.Tags) == 0 && o.state.parent != nil {
		output.Tags = []string{getScopedTag(o.state.prefix, "")}
	}
	o.state.room.turn.emitOutput(output)
	return o.state.room.turn.checkSize()
}

func (o Object) ListSockets(tag string) iter.Seq2[Socket, error] {
	return func(yield func(Socket, error) bool) {
		if err := cmp.Or(o.checkHandle(), checkLimit("tag size", len(tag), MaxTagSize)); err != nil {
			yield(Socket{}, err)
			return
		}
		o.state.room.markSubjectTags(tag)
		for socket := range o.state.scanVisibleSockets(tag) {
			if socket.record.isSubjectTag(tag) {
				continue
			}
			if !yield(socket.newHandle(), nil) {
				return
			}
			if err := o.checkHandle(); err != nil {
				yield(Socket{}, err)
				return
			}
		}
	}
}

func (o Object) GetSocket(id string) (Socket, error) {
	if err := o.checkHandle(); err != nil {
		return Socket{}, err
	}
	address, err := parseSocketID(id)
	if err != nil {
		return Socket{}, ErrNotFound
	}
	socket := o.state.findVisibleSocket(address)
	if socket == nil || socket.id != id || !strings.HasPrefix(socket.record.objectPrefix, o.state.prefix) {
		return Socket{}, ErrNotFound
	}
	return socket.newHandle(), nil
}

func validateTags(tags []string) error {
	for index, tag := range tags {
		if tag == "" {
			return fmt.Errorf("roomd: tag at index %d is empty", index)
		}
		if err := checkLimit("tag size", len(tag), MaxTagSize); err != nil {
			return err
		}
	}
	return checkLimit("tag count", len(tags), MaxTagCount)
}

// getScopedTag names the sockets of an object that have tag, or all of them if tag
// is empty. It serves both as the tag that gateways match and as a prefix of the index.
func getScopedTag(objectPrefix, tag string) string {
	return objectPrefix + tagInfix + string(binary.AppendUvarint(nil, uint64(len(tag)))) + tag
}

// listScopedTags returns tags within the socket's object and each ancestor. The
// root's empty tag would match every socket, so it is implicit and costs nothing.
func (s *socketState) listScopedTags(tags []string) (scopedTags []string) {
	for prefix := s.record.objectPrefix; ; {
		for _, tag := range tags {
			scopedTags = append(scopedTags, getScopedTag(prefix, tag))
		}
		var object objectRecord
		if prefix == rootPrefix || !s.room.readRecord(prefix+objectRecordInfix, &object) {
			return scopedTags
		}
		scopedTags = append(scopedTags, getScopedTag(prefix, ""))
		prefix = object.parentPrefix
	}
}

// publishTags adds the socket's tags to the index and sends them to its gateway.
func (s *socketState) publishTags() {
	if s.isClosed {
		return
	}
	scopedTags := s.listScopedTags(s.record.tags)
	for _, scopedTag := range scopedTags {
		s.room.putKey(scopedTag+s.address.toKey(), "")
	}
	if slices.Contains(s.record.tags, app.SubjectLookupTag) {
		scopedTags = s.listScopedTags(s.record.listVisibleTags())
	}
	if prefix := s.record.objectPrefix; prefix != rootPrefix && s.room.findTypeOptions(prefix).SpeaksHocuspocus {
		// Its clients cannot parse what an ancestor sends to all sockets.
		ancestorScopes := slices.DeleteFunc(s.listScopedTags(nil), func(tag string) bool { return tag == getScopedTag(prefix, "") })
		isAncestorScope := func(tag string) bool { return slices.Contains(ancestorScopes, tag) }
		scopedTags = append(slices.DeleteFunc(scopedTags, isAncestorScope), protocol.TaggedOnlyTag)
	}
	if slices.Contains(s.record.tags, protocol.DeferredFrameTag) {
		scopedTags = append(scopedTags, protocol.DeferredFrameTag) // The gateway interprets this tag, and knows no scopes.
	}
	s.room.turn.emitOutput(protocol.Output{Kind: protocol.OutputSetTags, Socket: s.address.SocketKey, Tags: scopedTags})
}

func (s *socketState) unindexTags() {
	if !s.isUnindexedByDelete {
		s.room.deleteKeys(s.listIndexKeys())
	}
}

func (s *socketState) listIndexKeys() []string {
	keys := s.listScopedTags(s.record.tags)
	for index := range keys {
		keys[index] += s.address.toKey()
	}
	return keys
}

func (o *objectState) scanSockets(tag string) iter.Seq[*socketState] {
	indexPrefix := ""
	if tag != "" || o.parent != nil {
		indexPrefix = getScopedTag(o.prefix, tag)
	}
	return func(yield func(*socketState) bool) {
		for key := range o.room.scanPrefix(indexPrefix + socketPrefix) {
			if !yield(o.room.findSocket(parseSocketKey(key[len(indexPrefix):]))) {
				return
			}
		}
	}
}

// scanVisibleSockets yields the open sockets, and then those of listClosingSockets.
// Migrate gets each socket once, even if that closes during the iteration.
func (o *objectState) scanVisibleSockets(tag string) iter.Seq[*socketState] {
	if o.room.turn.migrationDepth == 0 {
		return o.scanSockets(tag)
	}
	return func(yield func(*socketState) bool) {
		isVisited := map[socketAddress]bool{}
		for socket := range o.scanSockets(tag) {
			isVisited[socket.address] = true
			if !yield(socket) {
				return
			}
		}
		for _, socket := range o.listClosingSockets(tag) {
			if !isVisited[socket.address] && !yield(socket) {
				return
			}
		}
	}
}

// findVisibleSocket returns the socket whose first address is origin, if it is open or one of listClosingSockets, or nil.
func (o *objectState) findVisibleSocket(origin socketAddress) *socketState {
	if socket := o.room.findSocketByOrigin(origin); socket != nil {
		return socket
	}
	for _, socket := range o.listClosingSockets("") {
		if socket.getOrigin() == origin {
			return socket
		}
	}
	return nil
}
