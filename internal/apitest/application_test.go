package apitest_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestInvalidTypesAreRefused(t *testing.T) {
	for expected, modify := range map[string]func(*roomd.Type){
		`type name "a/b"`:          func(root *roomd.Type) { root.Name = "a/b" },
		"has no New function":      func(root *roomd.Type) { root.New = nil },
		"type at index 1 is nil":   func(root *roomd.Type) { root.ChildTypes[1] = nil },
		`"node" is used twice`:     func(root *roomd.Type) { root.ChildTypes[1].Name = "node" },
		"only a root type may set": func(root *roomd.Type) { root.ChildTypes[0].Schema = 1 },
		`"a b" of Subprotocols`:    func(root *roomd.Type) { root.Subprotocols = []string{"a b"} },
		"RefusalCode 403":          func(root *roomd.Type) { root.RefusalCode = 403 },
		"MaxMessageSize -1":        func(root *roomd.Type) { root.MaxMessageSize = -1 },
		"MaxStorageSize -1":        func(root *roomd.Type) { root.MaxStorageSize = -1 },
		"response size is 2049":    func(root *roomd.Type) { root.AutoResponses = map[string]string{"": strings.Repeat("x", 2049)} },
	} {
		root := newRecorder().newType()
		modify(root)
		require.ErrorContains(t, getError(roomd.NewApplication(root)), expected)
	}
	require.ErrorContains(t, getError(roomd.NewApplication()), "at least one room type")
}

func TestApplicationListsItsTypesAndAutoResponsesInOrder(t *testing.T) {
	first, second, longest := newRecorder().newType(), newRecorder().newType(), strings.Repeat("x", roomd.MaxAutoResponseSize)
	second.Name, second.Schema, second.AutoResponses = "other", 3, map[string]string{longest: longest, "ping": "pong"}
	application := must(roomd.NewApplication(first, second))
	defaults := (&protocol.TypeSettings{ChildTypes: []string{"leaf", "node"}}).Encode()
	require.Equal(t, []protocol.RoomType{{Name: "root", Settings: defaults}, {Name: "other", Schema: 3, Settings: defaults}}, application.RoomTypes())
	require.Equal(t, []protocol.AutoResponse{{Request: "ping", Response: "pong"}, {Request: longest, Response: longest}},
		application.AutoResponses("other"))
}
