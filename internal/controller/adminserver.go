package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// retryableError is a condition that may pass, so the client repeats its request.
type retryableError struct{ error }

func newRetryableError(format string, arguments ...any) error {
	return retryableError{fmt.Errorf(format, arguments...)}
}

var errNotActive = newRetryableError("the controller is no longer active")

// adminServer answers administration clients.
type adminServer struct {
	loop      env.Loop
	config    *Config
	cluster   *clusterState
	election  *election
	store     *storeclient.Client
	endpoint  *link.Endpoint
	getStatus func() admin.Status
	// retireCluster is [Controller.retireCluster].
	retireCluster func() error

	isBootstrapping bool
}

// adminCall is a link from an administration client, which carries one request.
type adminCall struct {
	*adminServer
	link *link.Link
	id   uint32
	// cancel, if set, abandons the work that the call waits for.
	cancel func()
}

func (s *adminServer) acceptLink(l *link.Link) link.Handler {
	var greeting protocol.AdminGreeting
	if !s.election.isActive() {
		greeting.StandbyReason = s.election.describeStandby(s.cluster)
	}
	if view := s.cluster.view; view != nil {
		greeting.Cluster = view.Cluster
	}
	l.Send(&greeting)
	return &adminCall{adminServer: s, link: l}
}

func (call *adminCall) OnClose(*link.Link, error) {
	if call.cancel != nil {
		call.cancel()
	}
}

func (call *adminCall) OnMessage(l *link.Link, message protocol.Message) {
	request, ok := message.(*protocol.AdminRequest)
	if !ok {
		l.Fail(fmt.Errorf("unexpected message %T", message))
		return
	}
	call.id = request.CallID
	if request.Method != admin.Init.Name && call.cluster.isStarting() || call.isStatusPremature(request.Method) {
		call.sendReply(nil, newRetryableError("controller %q has just started, and waits for its nodes", call.config.ID))
		return
	}
	switch request.Method {
	case admin.GetStatus.Name:
		call.sendReply(call.getStatus(), nil)
	case admin.Init.Name:
		dispatchRequest(call, admin.Init, request.Body, call.serveInit)
	case admin.Drain.Name:
		dispatchEdit(call, admin.Drain, request.Body, (*draft).drainHost)
	case admin.Undrain.Name:
		dispatchEdit(call, admin.Undrain, request.Body, (*draft).cancelDrain)
	case admin.CloseSockets.Name:
		dispatchRequest(call, admin.CloseSockets, request.Body, call.serveCloseSockets)
	case admin.Move.Name:
		dispatchRequest(call, admin.Move, request.Body, call.serveMove)
	case admin.Inspect.Name:
		dispatchRequest(call, admin.Inspect, request.Body, call.serveInspect)
	case admin.Survey.Name:
		dispatchRequest(call, admin.Survey, request.Body, call.serveSurvey)
	case admin.Isolate.Name:
		dispatchEdit(call, admin.Isolate, request.Body, (*draft).isolateRoom)
	case admin.Release.Name:
		dispatchEdit(call, admin.Release, request.Body, (*draft).releaseRoom)
	case admin.StartRollout.Name:
		dispatchRolloutEdit(call, admin.StartRollout, request.Body, (*draft).startRollout)
	case admin.AbortRollout.Name:
		dispatchRolloutEdit(call, admin.AbortRollout, request.Body, func(d *draft, _ struct{}, wallTime time.Time) error {
			return d.abortRollout("an operator requested it", wallTime)
		})
	case admin.FinishRollout.Name:
		dispatchRolloutEdit(call, admin.FinishRollout, request.Body, func(d *draft, _ struct{}, wallTime time.Time) error { return d.finishRollout(wallTime) })
	case admin.BeginRestore.Name:
		dispatchEdit(call, admin.BeginRestore, request.Body, (*draft).beginRestore)
	case admin.EndRestore.Name:
		dispatchEdit(call, admin.EndRestore, request.Body, (*draft).endRestore)
	case admin.Decommission.Name:
		dispatchEdit(call, admin.Decommission, request.Body, func(d *draft, request admin.NodeRequest) (admin.DecommissionProgress, error) {
			return d.decommissionStore(request, call.election.term.decommissioned)
		})
	case admin.ConfirmDisks.Name:
		dispatchRequest(call, admin.ConfirmDisks, request.Body, call.serveConfirmDisks)
	case admin.EraseStore.Name:
		dispatchRequest(call, admin.EraseStore, request.Body, call.serveEraseStore)
	case admin.CheckStop.Name:
		dispatchRequest(call, admin.CheckStop, request.Body, func(request admin.NodeRequest) { call.sendReply(call.cluster.checkStop(request.Node)) })
	case admin.PrepareRecovery.Name:
		dispatchRequest(call, admin.PrepareRecovery, request.Body, call.servePrepareRecovery)
	case admin.DecideRecovery.Name:
		dispatchRequest(call, admin.DecideRecovery, request.Body, call.serveDecideRecovery)
	case admin.CommitRecovery.Name:
		dispatchRequest(call, admin.CommitRecovery, request.Body, call.serveCommitRecovery)
	default:
		call.sendReply(nil, fmt.Errorf("controller %q does not support method %q", call.config.ID, request.Method))
	}
}

func dispatchRequest[Request, Result any](call *adminCall, method admin.Method[Request, Result], body []byte, serve func(Request)) {
	var request Request
	switch err := json.Unmarshal(body, &request); {
	case err != nil:
		call.sendReply(nil, fmt.Errorf("malformed %q request: %w", method.Name, err))
	case !method.AllowsStandby && !call.election.isActive():
		call.sendReply(nil, errNotActive)
	case call.cluster.view == nil && method.Name != admin.Init.Name:
		call.sendReply(nil, newRetryableError("%s", call.election.describeStandby(call.cluster)))
	default:
		serve(request)
	}
}

// dispatchEdit applies edit to the next view, and replies with its result once that is committed.
func dispatchEdit[Request, Result any](call *adminCall, method admin.Method[Request, Result], body []byte, edit func(*draft, Request) (Result, error)) {
	dispatchRequest(call, method, body, func(request Request) {
		var result Result
		call.cancel = call.election.term.enqueueEdit(&viewEdit{
			apply: func(d *draft) (err error) {
				result, err = edit(d, request)
				return err
			},
			done: func(err error) { call.sendReply(result, err) },
		})
	})
}

// sendReply replies with err, or if that is nil, with result.
func (call *adminCall) sendReply(result any, err error) {
	var reply protocol.AdminReply
	if err == nil {
		reply.Body, err = json.Marshal(result)
	}
	if err != nil {
		reply.Error, reply.IsRetryable = err.Error(), errors.As(err, new(retryableError))
	}
	call.link.Send(&reply)
	call.link.Close()
}
