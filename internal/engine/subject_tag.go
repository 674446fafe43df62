package engine

import (
	"iter"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Below stored format 6, the socket of a Yjs document has its subject as a stored tag, by which the application of a
// 0.5.0 host finds it. The invariant: a name that a user has chosen selects no socket on this host. Otherwise a viewer
// named "staff" would get what the root sends to its tag "staff".
//
// [app.SubjectLookupTag] marks such a socket, and its subject tag is then invisible to the application and the gateway.
// Release 0.4.0 wrote no such mark. Its sockets end with their gateways, which restart before the format rises to 6.

func (o Object) ListSocketsOfSubject(subject string) iter.Seq2[Socket, error] {
	return func(yield func(Socket, error) bool) {
		for socket, err := range o.ListSockets("") {
			if (err != nil || socket.Subject() == subject) && !yield(socket, err) {
				return
			}
		}
	}
}

// isSubjectTag reports whether tag is stored only because it is the socket's subject.
func (s *socketRecord) isSubjectTag(tag string) bool {
	return tag != "" && tag == s.subject && slices.Contains(s.tags, app.SubjectLookupTag)
}

// listVisibleTags returns a copy of the tags, without the subject tag.
func (s *socketRecord) listVisibleTags() []string {
	return slices.DeleteFunc(slices.Clone(s.tags), s.isSubjectTag)
}

// setVisibleTags is the inverse of listVisibleTags.
func (s *socketRecord) setVisibleTags(tags []string) {
	storedTags := slices.Clone(tags)
	if s.subject != "" && slices.Contains(tags, app.SubjectLookupTag) {
		storedTags = append(storedTags, s.subject)
	}
	slices.Sort(storedTags)
	s.tags = slices.Compact(storedTags)
}

func canEqualSubjectTag(tag string) bool {
	return tag != "" && !strings.HasPrefix(tag, app.ReservedTagPrefix)
}

// markSubjectTags precedes a selection of sockets by tags. It adds the mark to the Yjs sockets that release 0.4.0
// opened, and reads the room's sockets once per activation.
func (r *room) markSubjectTags(tags ...string) {
	if r.turn.format >= protocol.Format6 || r.hasMarkedSubjectTags || !slices.ContainsFunc(tags, canEqualSubjectTag) {
		return
	}
	r.hasMarkedSubjectTags = true
	isDocumentType := func(definition *Type) bool { return definition.HasSubjectTags }
	if !isDocumentType(r.definition.Type) && !slices.ContainsFunc(r.definition.ChildTypes, isDocumentType) {
		return
	}
	for key := range r.scanPrefix(socketPrefix) {
		socket := r.findSocket(parseSocketKey(key))
		record := &socket.record
		isUnmarked := slices.Contains(record.listVisibleTags(), record.subject) && canEqualSubjectTag(record.subject)
		if isUnmarked && r.findTypeOptions(record.objectPrefix).HasSubjectTags {
			record.setVisibleTags(append(record.listVisibleTags(), app.SubjectLookupTag))
			socket.saveRecord()
			socket.publishTags()
		}
	}
}

// findTypeOptions returns those of the object at prefix, without loading it.
func (r *room) findTypeOptions(prefix string) TypeOptions {
	if prefix == rootPrefix {
		return r.definition.TypeOptions
	}
	var object objectRecord
	r.readRecord(prefix+objectRecordInfix, &object)
	if definition := r.definition.childTypes[object.typeName]; definition != nil {
		return definition.TypeOptions
	}
	return TypeOptions{}
}
