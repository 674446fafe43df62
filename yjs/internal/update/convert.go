package update

import "github.com/mabrook-studio/roomd/yjs/internal/lib0"

// addConvertedItem adds an item with values that Yjs reads, but that version 1 of the storage format does not permit.
// Each gets a permitted encoding from which Yjs reads the same value, if there is one: see [Update.IsPortable].
func (b *runBuilder) addConvertedItem(it item) {
	for it.Length > 0 {
		element := it.cutPrefix(1)
		if element.kind == kindSubdocument {
			element.convertOptions()
		} else {
			element.convertValue()
		}
		b.addItem(element)
	}
}

// IsPortable reports whether every release can read u from storage. Releases up to 0.4.0
// cannot if u has a value that is nested more than 256 deep and is not JSON.
func (u Update) IsPortable() bool {
	for _, run := range u.Runs {
		for it := range run.listItems {
			if it.needsConversion {
				return false
			}
		}
	}
	return true
}

// convertValue converts one element of kindAny.
func (it *item) convertValue() {
	reader := lib0.Reader{Data: it.content, IsTrusted: true}
	value := reader.SkipAny()
	if value.IsDeep {
		if text, err := lib0.ConvertToJSON(it.content); err == nil {
			it.kind = kindJSON
			it.content = lib0.AppendBytes(nil, text)
			return
		}
	}
	if !value.IsPortable() {
		it.content = lib0.ConvertLongIntegers(it.content)
	}
}

// convertOptions converts an item of kindSubdocument.
func (it *item) convertOptions() {
	reader := lib0.Reader{Data: it.content, IsTrusted: true}
	content := lib0.AppendBytes(nil, reader.ReadString())
	if encodedOptions := reader.Data; reader.SkipAny().IsObject() {
		it.content = append(content, lib0.ConvertLongIntegers(encodedOptions)...)
	} else { // Yjs finds no option in it.
		it.content = append(content, lib0.EmptyObject...)
	}
}
