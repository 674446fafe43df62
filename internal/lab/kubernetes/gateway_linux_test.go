package kubernetes

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/client"
)

// Without minReadySeconds, the drains overlap, and the rollout takes a third of the time.
func (d deployment) testGatewayRollout(t *testing.T) {
	token, previousPods := d.issueToken(t), d.listPods("gateway")
	for range loadRoomCount {
		d.startSessionLoad(t, token)
	}
	d.runKubectl(t, "patch", "deployment/gateway", "--patch", `{"spec": {"minReadySeconds": 0}}`)
	d.runKubectl(t, "rollout", "restart", "deployment/gateway")
	d.waitForRollout(t, "deployment/gateway")
	waitUntil(t, func() error { return d.checkPodCount("gateway", len(previousPods)) })
	for _, p := range previousPods {
		assert.False(t, p.process.isRunning(), "whether %s still runs", p.name)
	}
}

// selectEndpoint stands in for the load balancer of the Service "gateway". It returns a random ready endpoint.
func (d deployment) selectEndpoint() (netip.AddrPort, error) {
	slices, err := d.callAPI(http.MethodGet, endpointSlicesPath+"?labelSelector=kubernetes.io/service-name%3Dgateway", "")
	if err != nil {
		return netip.AddrPort{}, err
	}
	var endpoints []netip.AddrPort
	for _, slice := range slices.Get("items").Array() {
		for _, address := range slice.Get("endpoints.#(conditions.ready==true)#.addresses.0").Array() {
			endpoints = append(endpoints, netip.AddrPortFrom(netip.MustParseAddr(address.Str), uint16(slice.Get("ports.0.port").Uint())))
		}
	}
	if len(endpoints) == 0 {
		return netip.AddrPort{}, errors.New("the Service gateway has no ready endpoint")
	}
	return endpoints[mathrand.IntN(len(endpoints))], nil
}

// startSessionLoad edits a new room through the Service with the Go client, until the test ends.
// A reconnect, a second snapshot, or a reply that is lost or repeated fails the test.
func (d deployment) startSessionLoad(t *testing.T, token string) {
	room := "whiteboard/" + rand.Text()
	var frameCount atomic.Int64
	socket, err := client.Dial(t.Context(), client.Options{
		HTTPClient: d.client,
		GetURL: func(context.Context, int) (string, error) {
			endpoint, err := d.selectEndpoint()
			return fmt.Sprintf("wss://%s/rooms/%s?token=%s", endpoint, room, token), err
		},
		OnReconnecting: func(cause error, _ time.Duration) { t.Errorf("the socket of %s closed: %v", room, cause) },
		OnMessage: func(_ *client.Socket, message client.Message) {
			var frame whiteboardFrame
			assert.NoError(t, json.Unmarshal(message.Data, &frame))
			if index := int(frameCount.Add(1)) - 1; index == 0 {
				assert.Equal(t, "snapshot", frame.Type, room)
			} else {
				assert.Equal(t, whiteboardFrame{Type: "ack", ID: index, Key: frame.Key, Version: index}, frame, room)
			}
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })

	editCount := 0
	editRoom := func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(t.Context()), waitTimeout)
		defer cancel()
		editCount++
		require.NoError(t, socket.Send(ctx, client.Text(fmt.Sprintf(`{"op":"put","id":%d,"key":"key","value":"%[1]d"}`, editCount))))
		require.EqualValues(t, 1+editCount, frameCount.Load(), "frames from %s", room)
	}
	editRoom()
	t.Cleanup(editRoom)
	repeatInBackground(t, editRoom)
}
