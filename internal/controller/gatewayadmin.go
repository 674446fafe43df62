package controller

import (
	"encoding/json"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (call *adminCall) serveCloseSockets(request admin.CloseSocketsRequest) {
	gateway, err := call.cluster.findMemberWithRole(request.Gateway, protocol.RoleGateway)
	if err == nil && gateway.Incarnation.String() != request.Incarnation {
		err = fmt.Errorf("gateway %q has restarted or rejoined", gateway.ID)
	}
	if err != nil {
		call.sendReply(nil, err)
		return
	}
	order := protocol.Order{Kind: protocol.OrderCloseSockets, SocketCount: request.MaxCount, LastSocket: request.LastSocket}
	gateway.sendOrder(order, func(body []byte, err error) { call.sendReply(json.RawMessage(body), err) })
}
