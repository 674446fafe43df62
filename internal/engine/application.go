package engine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// application implements [app.Application]. It holds the root types, by name.
type application map[string]*rootType

// rootType is a validated root [Type].
type rootType struct {
	*Type
	index          int // among the arguments of [NewApplication]
	childTypes     map[string]*Type
	autoResponses  []protocol.AutoResponse
	maxStorageSize int64
	refusalCode    int
	hasDepartures  bool
	settings       protocol.TypeSettings
	// hasDeletionRecords says that the type or one of its child types needs them.
	hasDeletionRecords bool
}

var typeNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// NewApplication validates the root types, and returns their application.
func NewApplication(types []*Type) (app.Application, error) {
	if len(types) == 0 {
		return nil, errors.New("roomd: an application needs at least one room type")
	}
	if _, err := indexTypes(types); err != nil {
		return nil, fmt.Errorf("roomd: %w", err)
	}
	roots := application{}
	for index, definition := range types {
		root, err := newRootType(definition)
		if err != nil {
			return nil, fmt.Errorf("roomd: type %q: %w", definition.Name, err)
		}
		root.index = index
		roots[definition.Name] = root
	}
	return roots, nil
}

// indexTypes validates the fields that root and child types share.
func indexTypes(types []*Type) (map[string]*Type, error) {
	byName := make(map[string]*Type, len(types))
	for index, definition := range types {
		switch {
		case definition == nil:
			return nil, fmt.Errorf("type at index %d is nil", index)
		case !typeNamePattern.MatchString(definition.Name):
			return nil, fmt.Errorf("type name %q does not match %s", definition.Name, typeNamePattern)
		case definition.New == nil:
			return nil, fmt.Errorf("type %q has no New function", definition.Name)
		case definition.Migrate != nil && definition.MigrateStep != nil:
			return nil, fmt.Errorf("type %q has both Migrate and MigrateStep", definition.Name)
		case byName[definition.Name] != nil:
			return nil, fmt.Errorf("type name %q is used twice", definition.Name)
		}
		byName[definition.Name] = definition
	}
	return byName, nil
}

func newRootType(definition *Type) (*rootType, error) {
	if definition.MaxStorageSize < 0 {
		return nil, fmt.Errorf("MaxStorageSize %d is negative", definition.MaxStorageSize)
	}
	if period := definition.ResumeGracePeriod; period < 0 || period > MaxResumeGracePeriod {
		return nil, fmt.Errorf("ResumeGracePeriod %v is not between 0 and %v", period, MaxResumeGracePeriod)
	}
	childTypes, err := indexTypes(definition.ChildTypes)
	if err != nil {
		return nil, fmt.Errorf("ChildTypes: %w", err)
	}
	for _, child := range definition.ChildTypes {
		if field := findRootOnlyField(child); field != "" {
			return nil, fmt.Errorf("child type %q sets %s, which only a root type may set", child.Name, field)
		}
	}
	settings, err := newTypeSettings(definition)
	if err != nil {
		return nil, err
	}
	settings.ChildTypes = slices.Sorted(maps.Keys(childTypes))
	settings.CanRevert = definition.canRevert()
	allTypes := append([]*Type{definition}, definition.ChildTypes...)
	settings.HandlesTokens = slices.ContainsFunc(allTypes, func(t *Type) bool { return t.OnToken != nil })
	// With AcceptsIDMessage, sockets reach the root, so a child's protocol must not decide how their messages are routed.
	settings.SpeaksHocuspocus = definition.SpeaksHocuspocus ||
		!definition.AcceptsIDMessage && slices.ContainsFunc(allTypes, func(t *Type) bool { return t.SpeaksHocuspocus })
	hasDeparture := func(t *Type) bool { return t.Departure != nil }
	root := &rootType{
		Type:           definition,
		childTypes:     childTypes,
		maxStorageSize: cmp.Or(definition.MaxStorageSize, DefaultMaxStorageSize),
		refusalCode:    cmp.Or(definition.RefusalCode, ClosePolicyViolation),
		hasDepartures:  hasDeparture(definition) || slices.ContainsFunc(definition.ChildTypes, hasDeparture),
		settings:       settings,
	}
	root.hasDeletionRecords = definition.NeedsDeletionRecords || slices.ContainsFunc(definition.ChildTypes, func(t *Type) bool { return t.NeedsDeletionRecords })
	for _, request := range slices.Sorted(maps.Keys(definition.AutoResponses)) {
		response := definition.AutoResponses[request]
		if err := cmp.Or(
			Frame{Data: []byte(request)}.validate("AutoResponses request size", MaxAutoResponseSize),
			Frame{Data: []byte(response)}.validate("AutoResponses response size", MaxAutoResponseSize),
		); err != nil {
			return nil, err
		}
		root.autoResponses = append(root.autoResponses, protocol.AutoResponse{Request: request, Response: response})
	}
	return root, nil
}

// findRootOnlyField returns the name of a field that definition sets and that only a root type may set, or "".
func findRootOnlyField(definition *Type) string {
	rootOnlyFields := []struct {
		name  string
		isSet bool
	}{
		{"ChildTypes", len(definition.ChildTypes) > 0},
		{"Schema", definition.Schema != 0},
		{"AutoResponses", len(definition.AutoResponses) > 0},
		{"Subprotocols", len(definition.Subprotocols) > 0},
		{"RefusalCode", definition.RefusalCode != 0},
		{"AcceptsTokenMessage", definition.AcceptsTokenMessage},
		{"AcceptsIDMessage", definition.AcceptsIDMessage},
		{"MaxMessageSize", definition.MaxMessageSize != 0},
		{"MaxStorageSize", definition.MaxStorageSize != 0},
		{"ResumeGracePeriod", definition.ResumeGracePeriod != 0},
		{"DevPage", definition.DevPage != nil},
	}
	for _, field := range rootOnlyFields {
		if field.isSet {
			return field.name
		}
	}
	return ""
}

func newTypeSettings(definition *Type) (settings protocol.TypeSettings, err error) {
	for _, name := range definition.Subprotocols {
		if !httpguts.ValidHeaderFieldName(name) || name == subprotocol.Name {
			return settings, fmt.Errorf("the element %q of Subprotocols must be an HTTP token other than %s", name, subprotocol.Name)
		}
	}
	if code := definition.RefusalCode; code != 0 && code != ClosePolicyViolation && (code < 3000 || code > 4999) {
		return settings, fmt.Errorf("RefusalCode %d is not in 3000-4999", code)
	}
	if size := definition.MaxMessageSize; size < 0 || size > MaxMessageSize {
		return settings, fmt.Errorf("MaxMessageSize %d is not in 0-%d", size, MaxMessageSize)
	}
	return protocol.TypeSettings{
		AcceptsTokenMessage: definition.AcceptsTokenMessage,
		AcceptsIDMessage:    definition.AcceptsIDMessage,
		MaxMessageSize:      uint32(definition.MaxMessageSize),
		Subprotocols:        definition.Subprotocols, RefusalCode: protocol.CloseCode(definition.RefusalCode),
	}, nil
}

func (a application) RoomTypes() []protocol.RoomType {
	types := make([]protocol.RoomType, len(a))
	for name, root := range a {
		types[root.index] = protocol.RoomType{Name: name, Schema: root.Schema, Settings: root.settings.Encode()}
	}
	return types
}

func (a application) AutoResponses(roomType string) []protocol.AutoResponse {
	if root := a[roomType]; root != nil {
		return root.autoResponses
	}
	return nil
}

func (a application) GetResumeGracePeriod(roomType string) time.Duration {
	if root := a[roomType]; root != nil {
		return root.ResumeGracePeriod
	}
	return 0
}

// ListDevPages implements devpage.Source.
func (a application) ListDevPages() map[string]fs.FS {
	pages := map[string]fs.FS{}
	for name, root := range a {
		if root.DevPage != nil {
			pages[name] = root.DevPage
		}
	}
	return pages
}

func (a application) NewRoom(config app.RoomConfig) app.Room {
	return newRoom(a[config.ID.Type()], config)
}
