package whiteboard

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd"
)

const (
	opPut       = "put"
	opMerge     = "merge"
	opDelete    = "delete"
	opAppend    = "append"
	opGet       = "get"
	opCursor    = "cursor"
	opDuplicate = "duplicate"
)

const (
	// maxPutKeySize leaves room below roomd.MaxKeySize for a generated key that sorts higher.
	maxPutKeySize = 1024
	// maxIDSize admits every signed and unsigned 64-bit integer.
	maxIDSize = 20
)

// command is a frame from a client.
type command struct {
	op string
	// id is the JSON text of an integer, or empty.
	id     string
	object string
	key    string
	hasKey bool
	// value and expected are JSON text within the frame, or nil.
	value, expected []byte
	// page holds the paging fields of a get, with bounds that are storage keys.
	page roomd.Range
	// mentions has the names whose inboxes are told of an edit.
	mentions []string
}

// parseFrame fills c. It sets c.id if it can, even when it returns an error.
func (c *command) parseFrame(frame roomd.Frame) (err error) {
	fields, lastValue, isValid := cutLastValue(frame.Data)
	if frame.Binary || !isValid {
		return errors.New("frame is not JSON text")
	}
	root := gjson.Parse(fields)
	if !root.IsObject() {
		return errors.New("frame is not a JSON object")
	}
	root.ForEach(func(name, value gjson.Result) bool {
		if name.Str == "value" {
			c.value = frame.Data[value.Index:][:len(value.Raw)]
		} else if name.Str == "expected" {
			c.expected = frame.Data[value.Index:][:len(value.Raw)]
		} else if expectedType, isValid := c.setField(name.Str, &value); !isValid {
			err = fmt.Errorf("%s must be %s, not %.40s", name.Str, expectedType, value.Raw)
		}
		return true
	})
	if err != nil {
		return err
	}
	if lastValue != nil {
		c.value = lastValue
	}
	return c.validateFields()
}

// cutLastValue validates data as JSON. If its last member is "value", which is usually most of a
// frame, it returns that apart from the other fields, so that it is neither copied nor scanned again.
func cutLastValue(data []byte) (fields string, value []byte, isValid bool) {
	head, tail, _ := bytes.Cut(data, []byte(`,"value":`))
	if value, found := bytes.CutSuffix(tail, []byte("}")); found && gjson.ValidBytes(value) {
		fields = string(head) + "}"
		if strings.Contains(fields, ":") && gjson.Valid(fields) {
			return fields, bytes.TrimSpace(value), true
		}
	}
	return string(data), nil, gjson.ValidBytes(data)
}

// setField ignores unknown fields.
func (c *command) setField(name string, value *gjson.Result) (expectedType string, isValid bool) {
	switch name {
	case "op":
		c.op = value.Str
	case "object":
		c.object = value.Str
	case "key":
		c.key, c.hasKey = value.Str, true
	case "after":
		c.page.Start = entryPrefix + value.Str + "\x00"
	case "before":
		c.page.End = entryPrefix + value.Str
	case "id":
		isValid = value.Type == gjson.Number && len(value.Raw) <= maxIDSize && !strings.ContainsAny(value.Raw, ".eE")
		if isValid {
			c.id = value.Raw
		}
		return "an integer of at most 20 characters", isValid
	case "limit":
		limit, err := strconv.ParseInt(value.Raw, 10, 32)
		c.page.Limit = int(limit)
		return "a positive 32-bit integer", err == nil && limit > 0
	case "mentions":
		c.mentions, isValid = parseMentions(value)
		return "an array of up to 8 names, each of 1 to 40 letters, digits, hyphens and underscores", isValid
	case "reverse":
		c.page.Reverse = value.Type == gjson.True
		return "a boolean", value.IsBool()
	default:
		return "", true
	}
	return "a string", value.Type == gjson.String
}

func (c *command) validateFields() error {
	needsKey := c.op == opPut || c.op == opDelete || c.op == opMerge
	needsValue := c.op == opPut || c.op == opAppend || c.op == opCursor || c.op == opMerge
	switch {
	case !needsKey && !needsValue && c.op != opGet && c.op != opDuplicate:
		return fmt.Errorf("op must be put, merge, delete, append, get, cursor or duplicate, not %.40q", c.op)
	case c.id == "" && c.op != opCursor:
		return fmt.Errorf("op %s needs an id", c.op)
	case needsKey && !c.hasKey:
		return fmt.Errorf("op %s needs a key", c.op)
	case needsValue && c.value == nil:
		return fmt.Errorf("op %s needs a value", c.op)
	case c.op == opMerge && (!isObject(c.value) || c.expected != nil && !isObject(c.expected)):
		return errors.New("value and expected of op merge must be JSON objects")
	case needsKey && needsValue && len(c.key) > maxPutKeySize:
		return fmt.Errorf("key size is %d, maximum is %d", len(c.key), maxPutKeySize)
	case c.object != "":
		return validatePath(c.object)
	}
	return nil
}

func validatePath(path string) error {
	if depth := strings.Count(path, "/") + 1; depth > roomd.MaxChildDepth {
		return fmt.Errorf("object depth is %d, maximum is %d", depth, roomd.MaxChildDepth)
	}
	for name := range strings.SplitSeq(path, "/") {
		if err := roomd.ValidateChildName(name); err != nil {
			return fmt.Errorf("object: %w", err)
		}
	}
	return nil
}
