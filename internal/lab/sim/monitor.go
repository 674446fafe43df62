package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// monitor decodes the traffic of every link and passes it to the rooms' ledgers.
// It sees violations that have not reached a client, at the step that causes them.
type monitor struct {
	sim       *simulation
	digest    *xxhash.Digest
	ledgers   map[protocol.RoomID]*ledger
	stallLogs map[stallLogKey]*stallLog
	// roomIDs lists the rooms that a gateway has attached, in that order.
	roomIDs []protocol.RoomID
}

func newMonitor(s *simulation) *monitor {
	m := &monitor{sim: s, digest: xxhash.New(), ledgers: map[protocol.RoomID]*ledger{}, stallLogs: map[stallLogKey]*stallLog{}}
	s.world.Network.Tap = m.tapConnection
	return m
}

func (m *monitor) getLedger(room protocol.RoomID) *ledger {
	if m.ledgers[room] == nil {
		m.ledgers[room] = newLedger(m.sim, room)
		if room != protocol.SystemRoom {
			m.roomIDs = append(m.roomIDs, room)
		}
	}
	return m.ledgers[room]
}

func (m *monitor) tapConnection(dialer, listener *simenv.Process) (toListener, toDialer func([]byte)) {
	from, to := m.sim.cluster.findMachine(dialer.Machine()), m.sim.cluster.findMachine(listener.Machine())
	if from == nil || to == nil {
		return nil, nil
	}
	c := m.newConversation(dialer, listener)
	return c.newTap(from, to), c.newTap(to, from)
}

// conversation matches the replies of one link to their requests.
type conversation struct {
	*monitor
	dialer, listener *simenv.Process
	commands         map[uint64]observedCommand
	streams          map[protocol.StreamID]observedStream
	// isSecondHop marks a relay's connection to the listener. Its messages are observed on the dialer's.
	isSecondHop bool
}

type observedStream struct {
	*ledger
	*stallLog
}

func (m *monitor) newConversation(dialer, listener *simenv.Process) *conversation {
	return &conversation{
		monitor: m, dialer: dialer, listener: listener,
		commands: map[uint64]observedCommand{}, streams: map[protocol.StreamID]observedStream{},
	}
}

func (c *conversation) newTap(sender, receiver *machine) func([]byte) {
	var decoder link.Decoder
	var incarnation protocol.Incarnation
	deliver := func(message protocol.Message) bool {
		if hello, ok := message.(*protocol.Hello); ok {
			incarnation = hello.Sender.Incarnation
			c.observeRoute(hello, sender)
		}
		if c.isSecondHop {
			return true
		}
		if logger := c.sim.logger; logger.Enabled(context.Background(), slog.LevelDebug) {
			logger.Debug(fmt.Sprintf("%s -> %s %T %.600s", sender.name, receiver.name, message, fmt.Sprintf("%+v", message)))
		}
		c.observeMessage(message, incarnation)
		c.sim.verifyReport(message, sender)
		c.sim.checkTrigger(message.Type(), sender, receiver)
		c.sim.checkAppendTrigger(message, sender)
		return true
	}
	return func(data []byte) {
		_, _ = c.digest.Write(binary.AppendVarint(make([]byte, 0, binary.MaxVarintLen64), int64(c.sim.world.Now())))
		_, _ = c.digest.Write(data)
		if err := decoder.Feed(data, deliver); err != nil {
			c.sim.recordViolation("%s sent %s: %w", sender.name, receiver.name, err)
		}
	}
}

func (c *conversation) observeRoute(hello *protocol.Hello, sender *machine) {
	switch {
	case hello.Relay == "":
	case sender.name == c.dialer.Machine():
		c.isSecondHop = true
	default:
		c.listener = c.sim.cluster.findMachine(string(hello.Sender.Node)).process
	}
}

func (c *conversation) observeMessage(message protocol.Message, sender protocol.Incarnation) {
	switch message := message.(type) {
	case *protocol.StoreRequest:
		if _, isResent := c.commands[message.ID]; !isResent {
			c.commands[message.ID] = c.getLedger(message.Command.Room).observeCommand(&message.Command)
		}
	case *protocol.StoreReply:
		if command, ok := c.commands[message.ID]; ok && message.Result.Status == protocol.StatusOK {
			c.getLedger(command.Room).observeSuccess(command, &message.Result)
			c.getLedger(command.Room).observeSchema(command.Command, &message.Result, c.sim.cluster.findMachine(c.dialer.Machine()))
		}
	case *protocol.Attach:
		c.streams[message.Stream] = observedStream{c.getLedger(message.Room), c.getStallLog(c.dialer, message.Room)}
		c.streams[message.Stream].observeAttach(message)
	case *protocol.Attached:
		c.streams[message.Stream].observeAttached(c, message.StreamHeader)
		c.streams[message.Stream].observeOwner(message.Epoch, sender)
	case *protocol.Detach:
		c.streams[message.Stream].observeDetach(message.StreamHeader)
	case *protocol.Keepalive:
		for _, stream := range c.streams {
			stream.confirmStalls(c)
		}
	case *protocol.Outputs:
		c.streams[message.Stream].confirmStalls(c)
		c.streams[message.Stream].observeOutputs(message, sender)
	}
}
