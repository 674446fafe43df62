package update

import (
	"errors"
	"fmt"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// addConvertedItem adds an item with values that Yjs reads, but that version 1 of the storage format
// does not permit. Each gets a permitted encoding from which Yjs reads the same value.
func (b *runBuilder) addConvertedItem(it item) (err error) {
	for it.Length > 0 && err == nil {
		element := it.cutPrefix(1)
		if element.kind == kindSubdocument {
			err = element.convertOptions()
		} else {
			err = element.convertValue()
		}
		b.addItem(element)
	}
	return err
}

// convertValue converts one element of kindAny.
func (it *item) convertValue() error {
	reader := lib0.Reader{Data: it.content, IsTrusted: true}
	switch value := reader.SkipAny(); {
	case value.IsDeep:
		text, err := lib0.ConvertToJSON(it.content)
		if err != nil {
			return fmt.Errorf("a value that is nested more than 256 deep must be JSON: %w", err)
		}
		it.kind = kindJSON
		it.content = lib0.AppendBytes(nil, text)
	case !value.IsPortable():
		it.content = lib0.ConvertLongIntegers(it.content)
	}
	return nil
}

// convertOptions converts an item of kindSubdocument.
func (it *item) convertOptions() error {
	reader := lib0.Reader{Data: it.content, IsTrusted: true}
	content := lib0.AppendBytes(nil, reader.ReadString())
	encodedOptions := reader.Data
	switch options := reader.SkipAny(); {
	case !options.IsObject(): // Yjs finds no option in it.
		content = append(content, lib0.EmptyObject...)
	case options.IsDeep:
		return errors.New("options of a subdocument are nested more than 256 deep")
	default:
		content = append(content, lib0.ConvertLongIntegers(encodedOptions)...)
	}
	it.content = content
	return nil
}
