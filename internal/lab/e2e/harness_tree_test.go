package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
)

// treeType exposes every kind of stored state over HTTP. The path names a descendant.
//
//	PUT PATH?key=KEY           stores the body
//	DELETE PATH?key=KEY        deletes the key, or without one the object
//	POST PATH?alarm=UNIX_MS    sets the alarm, which stores "alarm" = "fired"
//	PATCH                      starts a task, and returns its ID
//	GET PATH                   returns the treeNode
//
// A frame is stored under "frame". A socket with ?record_close=SUFFIX stores its close code under "closeSUFFIX".
var treeType = &roomd.Type{
	Name: "tree", Schema: 2, New: newTreeHandler,
	ChildTypes: []*roomd.Type{{Name: "node", New: newTreeHandler}},
	Tasks:      map[string]roomd.TaskFunc{"nothing": func(context.Context, roomd.Task) ([]byte, error) { return nil, nil }},
}

type treeNode struct {
	Values    map[string]string   `json:",omitempty"`
	AlarmTime int64               `json:",omitempty"`
	Children  map[string]treeNode `json:",omitempty"`
}

type treeHandler struct{ roomd.BaseHandler }

func newTreeHandler(roomd.Object) (roomd.Handler, error) { return treeHandler{}, nil }

func (treeHandler) OnOpen(_ roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	if !request.Query.Has("record_close") {
		return nil
	}
	return socket.SetAttachment([]byte("close" + request.Query.Get("record_close")))
}

func (treeHandler) OnClose(object roomd.Object, socket roomd.Socket, status roomd.CloseStatus) error {
	key, err := socket.GetAttachment()
	if len(key) == 0 {
		return err
	}
	return object.Storage().Put(string(key), []byte(strconv.Itoa(status.Code)))
}

func (treeHandler) OnFrame(object roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	return object.Storage().Put("frame", frame.Data)
}

func (treeHandler) OnAlarm(object roomd.Object, _ roomd.Alarm) error {
	return object.Storage().Put("alarm", []byte("fired"))
}

func (treeHandler) OnRequest(object roomd.Object, request *roomd.Request) (response roomd.Response, err error) {
	for name := range strings.FieldsFuncSeq(request.Path, func(character rune) bool { return character == '/' }) {
		if object, err = object.EnsureChild("node", name); err != nil {
			return response, err
		}
	}
	switch key := request.Query.Get("key"); {
	case request.Method == http.MethodPut:
		return response, object.Storage().Put(key, request.Body)
	case request.Method == http.MethodDelete && key != "":
		return response, object.Storage().Delete(key)
	case request.Method == http.MethodDelete:
		return response, object.Delete()
	case request.Method == http.MethodPatch:
		id, err := object.StartTask("nothing", nil)
		return roomd.Response{Body: strconv.AppendUint(nil, id, 10)}, err
	case request.Method == http.MethodPost:
		alarmTime, err := strconv.ParseInt(request.Query.Get("alarm"), 10, 64)
		if err != nil {
			return response, err
		}
		return response, object.SetAlarm(time.UnixMilli(alarmTime))
	}
	node, err := readTreeNode(object)
	if err == nil {
		response.Body, err = json.Marshal(node)
	}
	return response, err
}

func readTreeNode(object roomd.Object) (treeNode, error) {
	node := treeNode{Values: map[string]string{}, Children: map[string]treeNode{}}
	for entry, err := range object.Storage().List(roomd.Range{}) {
		if err != nil {
			return node, err
		}
		node.Values[entry.Key] = string(entry.Value)
	}
	for name, err := range object.ListChildren(roomd.Range{}) {
		if err != nil {
			return node, err
		}
		child, err := object.GetChild(name)
		if err != nil {
			return node, err
		}
		if node.Children[name], err = readTreeNode(child); err != nil {
			return node, err
		}
	}
	alarmTime, err := object.GetAlarm()
	if !alarmTime.IsZero() {
		node.AlarmTime = alarmTime.UnixMilli()
	}
	return node, err
}

// startTreeCluster starts a cluster that also serves treeType.
func startTreeCluster(t *testing.T, options ...func(*devcluster.Config)) *testCluster {
	t.Helper()
	return startCluster(t, append(options, func(config *devcluster.Config) { config.Binary = linkBinary(t, treeBinaryName) })...)
}

// tryTreeRequest sends a request for /rooms/tree/TARGET, and returns the body of a response with status 200.
func (c *testCluster) tryTreeRequest(method, target, body string) ([]byte, error) {
	url := strings.Replace(c.GetManifest().ListGatewayURLs()[0], "ws", "http", 1) + "/rooms/tree/" + target
	request, err := http.NewRequestWithContext(newContext(c.t), method, url, strings.NewReader(body))
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s has status %d: %s", method, target, response.StatusCode, content)
	}
	return content, err
}

func (c *testCluster) sendTreeRequest(method, target, body string) {
	c.t.Helper()
	_, err := c.tryTreeRequest(method, target, body)
	require.NoError(c.t, err)
}

// getTree waits until the room has an owner.
func (c *testCluster) getTree(name string) (node treeNode) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		content, err := c.tryTreeRequest(http.MethodGet, name, "")
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &node)
	})
	return node
}
