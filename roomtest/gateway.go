package roomtest

import (
	"bytes"
	"net/http"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// streamID is the only stream of each gateway.
const streamID = 1

// gateway delivers a room's outputs to its clients.
type gateway struct {
	incarnation  protocol.Incarnation
	eventSeq     uint64
	lastSocketID protocol.SocketID
	clients      map[protocol.SocketID]*Client // the open ones
	lastResponse roomd.Response
	// closingClient has sent the last Close frame. The room can answer it with another status.
	closingClient *Client
}

func newGateway(incarnation protocol.Incarnation) gateway {
	return gateway{incarnation: incarnation, clients: map[protocol.SocketID]*Client{}}
}

func (g *gateway) allocateConnection() protocol.SocketKey {
	g.lastSocketID++
	return protocol.SocketKey{Gateway: g.incarnation, ID: g.lastSocketID}
}

func (g *gateway) deliverEffects(effects *app.Effects) {
	for index := range effects.Outputs {
		g.deliverOutput(&effects.Outputs[index])
	}
}

func (g *gateway) deliverOutput(output *protocol.Output) {
	if !output.IsFor(g.incarnation) {
		return
	}
	switch output.Kind {
	case protocol.OutputBroadcast:
		g.deliverBroadcast(output)
	case protocol.OutputResponse, protocol.OutputBlobResponse:
		g.lastResponse = roomd.Response{Status: int(output.Status), Header: http.Header{}, Body: copyFrame(output).Data}
		for _, field := range output.Header {
			g.lastResponse.Header.Add(field.Name, field.Value)
		}
	default:
		if client := g.findRecipient(output); client != nil {
			g.deliverUnicast(client, output)
		}
	}
}

// findRecipient returns nil for a connection that was lost.
func (g *gateway) findRecipient(output *protocol.Output) *Client {
	if closing := g.closingClient; output.Kind == protocol.OutputClose && closing != nil && closing.connection == output.Socket {
		return closing
	}
	return g.clients[output.Socket.ID]
}

func (g *gateway) deliverUnicast(client *Client, output *protocol.Output) {
	switch output.Kind {
	case protocol.OutputAccept:
		client.isAccepted = true
	case protocol.OutputRebind:
		client.isAccepted = true
		client.applyRebind(output)
	case protocol.OutputSend:
		client.received = append(client.received, output)
	case protocol.OutputSetTags:
		client.tags = output.Tags
	case protocol.OutputSetRelay:
		client.relay = new(protocol.Relay)
		_ = wire.Decode(output.Payload, client.relay) // this build has encoded it
	case protocol.OutputClose:
		client.closeStatus = roomd.CloseStatus{Code: int(output.Code), Reason: string(output.Payload)}
		delete(g.clients, client.connection.ID)
	}
}

func (g *gateway) deliverBroadcast(output *protocol.Output) {
	for id, client := range g.clients {
		isExcluded := output.Socket == protocol.SocketKey{Gateway: g.incarnation, ID: id}
		if client.isAccepted && !isExcluded && protocol.MatchesTags(client.tags, output.Tags) {
			client.received = append(client.received, output)
		}
	}
}

// copyFrame returns the frame of a send or a broadcast.
func copyFrame(output *protocol.Output) roomd.Frame {
	if output.Blob != nil {
		return roomd.Frame{Data: bytes.Join(output.Blob.Parts, nil), Binary: output.Binary}
	}
	return roomd.Frame{Data: bytes.Clone(output.Payload), Binary: output.Binary}
}
