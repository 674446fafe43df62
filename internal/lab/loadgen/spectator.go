package loadgen

import (
	"net/url"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// spectator is a client that only receives. Its room may belong to another
// generator, which has another clock. It then measures no latency.
type spectator struct {
	worker    *worker
	plan      workload.Spectator
	roomName  string
	checker   *history.Spectator
	socket    Socket     // nil while disconnected
	gateway   *url.URL   // of socket
	timer     env.Timer  // the join timeout or the backoff
	editTimes *editTimes // nil if another generator has the room
	joinTime  time.Duration
	routeUse  routeUse
	// next follows this one in the worker's list, which is the order of their first dials.
	next               *spectator
	hasJoined, isSetUp bool
	// isUnaffected says that socket leads to one of [Config.UnaffectedGateways].
	isUnaffected bool
}

// addSpectators adds this generator's share of the spectators of every room of the workload.
func (g *Generator) addSpectators() {
	times := map[string]*editTimes{}
	for _, w := range g.workers {
		for _, r := range w.rooms {
			times[r.name] = r.editTimes
		}
	}
	for _, plan := range g.config.Workload.PlanSpectators(g.config.Index, g.config.Count) {
		w, name := g.workers[g.socketCount%len(g.workers)], g.config.RoomPrefix+plan.RoomName
		w.firstSpectator = &spectator{worker: w, plan: plan, roomName: name, checker: history.NewSpectator(name), next: w.firstSpectator}
		w.firstSpectator.editTimes = times[name]
		g.socketCount++
	}
}

func (s *spectator) dialGateway() {
	gateway := s.worker.selectGateway(s.roomName)
	s.gateway = gateway
	s.isUnaffected = s.worker.generator.isUnaffected[gateway]
	settings := clientSettings{router: s, offersCompression: s.plan.OffersCompression}
	if s.plan.SpeaksSubprotocol {
		settings.session = new(session) // It has no frame whose outcome a resume would tell.
	}
	s.socket = s.worker.dialSocket(gateway, s.roomName, settings, s)
	s.timer = s.worker.startJoinTimer(s.socket, s)
}

func (s *spectator) selectTransferTarget() *url.URL { return s.worker.selectGateway(s.roomName) }

func (s *spectator) recordTransferFailure(gateway *url.URL, reason string) {
	s.worker.recordDialFailure(gateway, reason)
}

func (s *spectator) recordTransfer(gateway *url.URL) {
	s.gateway, s.isUnaffected = gateway, false
	if s.hasJoined {
		s.routeUse.setRoute(s.worker.generator.getRoute(gateway))
	}
}

// OnFrame implements [SocketHandler].
func (s *spectator) OnFrame(record *history.Record) {
	record.Time = s.worker.getTime()
	if record.Kind == history.KindUpdate && s.editTimes != nil {
		s.editTimes.measureReceipt(s.worker, record.Version, s.joinTime, record.Time)
	}
	if s.checker.Observe(record); record.Kind != history.KindSnapshot {
		return
	}
	s.timer.Stop()
	s.hasJoined, s.joinTime = true, record.Time
	s.routeUse.setRoute(s.worker.generator.getRoute(s.gateway))
	if s.isSetUp {
		s.worker.countDisconnected(-1)
		return
	}
	s.isSetUp = true
	s.worker.generator.readyClientCount.Add(1)
	s.worker.dialNextSpectator()
}

// startSpectators begins the first joins. Each that completes begins another.
func (w *worker) startSpectators() {
	w.nextSpectator = w.firstSpectator
	for range maxConcurrentSpectatorSetups {
		w.dialNextSpectator()
	}
}

func (w *worker) dialNextSpectator() {
	if s := w.nextSpectator; s != nil {
		w.nextSpectator = s.next
		s.dialGateway()
	}
}

// OnClose implements [SocketHandler].
func (s *spectator) OnClose(code protocol.CloseCode, reason string, retryAfter time.Duration) {
	w := s.worker
	s.timer.Stop()
	if w.recordDialFailure(s.gateway, reason) {
		s.dialGateway()
		return
	}
	if s.hasJoined {
		w.countClose(code, reason, s.isUnaffected)
		w.countDisconnected(1)
	} else {
		w.countFailedDial(reason)
	}
	s.socket, s.hasJoined = nil, false
	s.routeUse.setRoute(nil)
	s.timer = w.loop.AfterFunc(retryAfter+time.Duration(w.loop.Rand().Int64N(int64(maxBackoff))), s.dialGateway)
}

// scheduleSpectatorExits follows the start of the load.
func (w *worker) scheduleSpectatorExits() {
	for s := w.firstSpectator; s != nil; s = s.next {
		if s.plan.ExitTime > 0 {
			w.loop.AfterFunc(w.measurementStart+s.plan.ExitTime-w.getTime(), s.exitRoom)
		}
	}
}

// exitRoom leaves a spectator without a socket to reconnect, so that it counts as usual.
func (s *spectator) exitRoom() {
	if s.hasJoined {
		s.socket.Close()
		s.socket = nil
		s.routeUse.setRoute(nil)
	}
}

// stopSpectators runs on all generators at the same time. A room would otherwise
// send the leave of each spectator to all those that remain.
func (w *worker) stopSpectators() {
	for s := w.firstSpectator; s != nil; s = s.next {
		if s.timer != nil {
			s.timer.Stop()
		}
		if s.socket != nil {
			s.socket.Abort()
		}
		if !s.hasJoined {
			w.result.DisconnectedClientCount++
		}
		w.result.Report.Merge(s.checker.GetReport())
	}
}
