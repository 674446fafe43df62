package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strings"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

func (o Object) GetChild(name string) (Object, error) {
	if err := o.checkHandle(); err != nil {
		return Object{}, err
	}
	prefix, found := o.state.findChildPrefix(name)
	if !found {
		return Object{}, ErrNotFound
	}
	child, err := o.state.room.loadObject(prefix)
	if err != nil {
		return Object{}, err
	}
	if safeguard.IsRemoved(safeguard.ChildOwnership) {
		child = getRetainedChild(child)
	}
	return child.newHandle(), nil
}

func (o Object) EnsureChild(typeName, name string) (Object, error) {
	if err := o.checkHandle(); err != nil {
		return Object{}, err
	}
	if _, found := o.state.findChildPrefix(name); !found {
		if err := o.state.createChild(typeName, name); err != nil {
			return Object{}, err
		}
	}
	child, err := o.GetChild(name)
	if err == nil && child.TypeName() != typeName {
		return Object{}, fmt.Errorf("roomd: child %q has type %q, not %q", child.Path(), child.TypeName(), typeName)
	}
	return child, err
}

func (o Object) ListChildren(names Range) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := o.scanKeys(childNameInfix, names, func(name, _ string) bool { return yield(name, nil) })
		if err != nil {
			yield("", err)
		}
	}
}

func (o Object) GetParent() (Object, error) {
	if err := o.checkHandle(); err != nil {
		return Object{}, err
	}
	if o.state.parent == nil {
		return Object{}, ErrNotFound
	}
	return o.state.parent.newHandle(), nil
}

func ValidateChildName(name string) error {
	if err := checkLimit("child name size", len(name), MaxChildNameSize); err != nil {
		return err
	}
	if name == "" || name == "." || name == ".." || strings.Contains(name, "/") || !utf8.ValidString(name) {
		return fmt.Errorf(`roomd: child name %q must be UTF-8 without a slash, and not "", "." or ".."`, name)
	}
	return nil
}

func (o *objectState) getChildNameKey(name string) string { return o.prefix + childNameInfix + name }

func (o *objectState) findChildPrefix(name string) (prefix string, found bool) {
	if child := o.children[name]; child != nil {
		return child.prefix, true
	}
	if len(name) > MaxChildNameSize {
		return "", false
	}
	encodedID, found := o.room.cache.Get(o.getChildNameKey(name))
	return o.prefix + descendantInfix + encodedID, found
}

// findObject loads the object at path, and constructs no instance. It returns nil if there is no such object.
func (r *room) findObject(path string) (*objectState, error) {
	object, err := r.loadObject(rootPrefix)
	for name := range strings.SplitSeq(path, "/") {
		if err != nil || path == "" {
			break
		}
		if prefix, found := object.findChildPrefix(name); found {
			object, err = r.loadObject(prefix)
		} else {
			err = ErrNotFound
		}
	}
	if errors.Is(err, ErrNotFound) {
		return nil, r.turn.failure
	}
	return object, err
}

func encodeChildID(id uint64) string { return string(binary.AppendUvarint(nil, id)) }

func (o *objectState) createChild(typeName, name string) error {
	r := o.room
	if r.definition.childTypes[typeName] == nil {
		return fmt.Errorf("roomd: type %q is not in the ChildTypes of %q", typeName, r.definition.Name)
	}
	if err := ValidateChildName(name); err != nil {
		return err
	}
	if err := checkLimit("child depth", o.depth+1, MaxChildDepth); err != nil {
		return err
	}
	// maxFixedSize bounds the integers and length prefixes in the two entries of a child.
	const maxFixedSize = 64
	nameKey := o.getChildNameKey(name)
	if err := r.checkStorageLimit(nameKey, 2*len(o.prefix)+len(name)+len(typeName)+maxFixedSize, 0); err != nil {
		return err
	}
	id := r.allocateID()
	encodedID := encodeChildID(id)
	r.putKey(nameKey, encodedID)
	r.createObject(o.prefix+descendantInfix+encodedID, objectRecord{id: id, parentPrefix: o.prefix, name: name, typeName: typeName})
	return r.turn.checkSize()
}
