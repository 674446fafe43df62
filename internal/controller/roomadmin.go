package controller

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func checkRoomID(room protocol.RoomID) error {
	if room.Type() == "" || room.Name() == "" || len(room) > protocol.MaxRoomIDSize {
		return fmt.Errorf("room %.400q must have the form TYPE/ID and at most %d bytes", room, protocol.MaxRoomIDSize)
	}
	return nil
}

// lookUpRoom passes the header and the owner of room to found, or fails the call. The
// owner is nil if no member owns the room. With needsWrites, the call does not wait for exhausted disks.
func (call *adminCall) lookUpRoom(room protocol.RoomID, needsWrites bool, found func(header *protocol.RoomHeader, owner *peer)) {
	if err := checkRoomID(room); err != nil {
		call.sendReply(nil, err)
		return
	}
	request := call.store.Submit(protocol.Command{Operation: protocol.OpInspect, Room: room}, func(result protocol.Result) {
		switch header := result.Header; {
		case result.Status == protocol.StatusDiskFull:
			call.sendReply(nil, fmt.Errorf("storage full: the stores of room %q accept no writes", room))
		case !header.Exists():
			call.sendReply(nil, fmt.Errorf("room %q does not exist", room))
		case call.cluster.view.FindByIncarnation(header.Owner) == nil:
			found(header, nil)
		default:
			found(header, call.cluster.peers.byIncarnation[header.Owner])
		}
	})
	if needsWrites {
		request.FailIfExhausted()
	}
	call.cancel = request.Cancel
}

func (call *adminCall) serveMove(request admin.MoveRequest) {
	order := protocol.Order{Kind: protocol.OrderMove, Room: request.Room}
	if request.Target != "" {
		target, err := call.cluster.findMemberWithRole(request.Target, protocol.RoleHost)
		if err == nil && !target.isServing() {
			err = fmt.Errorf("target host %q is draining, is degraded or does not heartbeat", target.ID)
		}
		if err == nil {
			err = call.cluster.checkMoveTarget(request.Room, target)
		}
		if err != nil {
			call.sendReply(nil, err)
			return
		}
		order.Target = target.Incarnation
	}
	call.lookUpRoom(request.Room, true, func(header *protocol.RoomHeader, source *peer) {
		switch {
		case source == nil:
			call.sendReply(nil, fmt.Errorf("room %q is not on any host; it is placed when a client connects", request.Room))
		case source.Incarnation == order.Target:
			call.sendReply(admin.MoveResult{Room: request.Room, Source: source.ID, Target: source.ID, Epoch: header.Epoch}, nil)
		default:
			call.orderMove(source, order)
		}
	})
}

// orderMove takes the outcome from the store, since the ownership record is the truth.
func (call *adminCall) orderMove(source *peer, order protocol.Order) {
	source.sendOrder(order, func(_ []byte, err error) {
		if err != nil || call.link.IsClosed() {
			call.sendReply(nil, err)
			return
		}
		call.lookUpRoom(order.Room, false, func(header *protocol.RoomHeader, owner *peer) {
			result := admin.MoveResult{Room: order.Room, Source: source.ID, Epoch: header.Epoch}
			if owner != nil {
				result.Target = owner.ID
			}
			call.sendReply(result, nil)
		})
	})
}

func (call *adminCall) serveInspect(request admin.InspectRequest) {
	call.lookUpRoom(request.Room, false, func(header *protocol.RoomHeader, owner *peer) {
		description := call.cluster.describeRoom(request.Room, header)
		if owner == nil {
			call.sendReply(description, nil)
			return
		}
		description.Owner = owner.ID
		owner.sendOrder(protocol.Order{Kind: protocol.OrderDescribe, Room: request.Room}, func(body []byte, err error) {
			description.Runtime = body
			if err != nil {
				description.RuntimeError = err.Error()
			}
			call.sendReply(description, nil)
		})
	})
}

func (c *clusterState) describeRoom(room protocol.RoomID, header *protocol.RoomHeader) admin.RoomDescription {
	description := admin.RoomDescription{
		Room: room, Shard: room.Shard(c.view.DataShardCount()), Epoch: header.Epoch,
		CommitSeq: header.CommitSeq, OutputSeq: header.OutputSeq,
		Schema: header.Metadata.Schema, IsRestoring: header.IsRestoring(),
	}
	if state, err := header.Metadata.DecodeHostState(); err == nil {
		description.HasPendingMessages = state.HasPendingMessages
	}
	if header.Metadata.AlarmTime != 0 {
		description.AlarmTime = time.UnixMilli(header.Metadata.AlarmTime).UTC()
	}
	for _, stream := range header.Streams {
		if gateway := c.view.FindByIncarnation(stream.Gateway); gateway != nil && !stream.Ended {
			description.Gateways = append(description.Gateways, gateway.ID)
		}
	}
	return description
}

func (call *adminCall) serveSurvey(request admin.SurveyRequest) {
	var result admin.SurveyResult
	hosts := call.cluster.view.ListMembers(protocol.RoleHost)
	pendingCount := len(hosts)
	if pendingCount == 0 {
		call.sendReply(result, nil)
	}
	for _, host := range hosts {
		call.cluster.peers.byIncarnation[host.Incarnation].sendOrder(protocol.Order{Kind: protocol.OrderSurvey, Room: request.Prefix}, func(body []byte, err error) {
			var survey protocol.Survey
			if err == nil {
				err = json.Unmarshal(body, &survey)
			}
			if err != nil {
				result.HostErrors = append(result.HostErrors, err.Error())
			}
			result.Busiest, result.Errors = append(result.Busiest, survey.Busiest...), append(result.Errors, survey.Errors...)
			result.KeepFirst(protocol.MaxSurveyRooms)
			pendingCount--
			if pendingCount == 0 {
				call.sendReply(result, nil)
			}
		})
	}
}
