package probe

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Model is the state that the documented semantics give a room after a sequence of events.
type Model struct {
	previous     Event
	eventCounts  map[string]int          // by object path
	dueTimes     map[string]int64        // by object path
	runningTasks map[string]Event        // the starting event, by token
	openSockets  map[string]*modelSocket // by socket ID
	sockets      map[string]*modelSocket // by the token of the open event
	commands     map[string]Event        // by token; includes the open events
}

type modelSocket struct {
	object, tag, attachment string
	// isClosing says that object was deleted, so that only the close event may follow.
	isClosing bool
	inputs    []Command
	outputs   []Event
}

// ReplayEvents returns the state after events, or an error for the first one that is impossible.
func ReplayEvents(events []Event) (*Model, error) {
	m := &Model{
		eventCounts: map[string]int{}, dueTimes: map[string]int64{}, runningTasks: map[string]Event{},
		openSockets: map[string]*modelSocket{}, sockets: map[string]*modelSocket{}, commands: map[string]Event{},
	}
	for _, event := range events {
		if err := errors.Join(m.checkOrder(event), m.applyToSocket(event), m.applyToObject(event)); err != nil {
			return nil, fmt.Errorf("event %+v: %w", event, err)
		}
		for _, socket := range m.openSockets {
			isSelected := isInSubtree(socket.object, event.Object) && (event.Tag == "" || event.Tag == socket.tag)
			if event.Kind != KindBroadcast || isSelected {
				socket.outputs = append(socket.outputs, event)
			}
		}
		m.previous = event
	}
	return m, nil
}

// CheckSettled returns an error if a close event, an alarm or the outcome of a task is outstanding.
func (m *Model) CheckSettled() error {
	if len(m.openSockets)+len(m.dueTimes)+len(m.runningTasks) == 0 {
		return nil
	}
	return fmt.Errorf("outstanding: close events of sockets %q, alarms of objects %q, outcomes of tasks %q",
		slices.Sorted(maps.Keys(m.openSockets)), slices.Sorted(maps.Keys(m.dueTimes)), slices.Sorted(maps.Keys(m.runningTasks)))
}

func (m *Model) checkOrder(event Event) error {
	if event.Number != m.previous.Number+1 || event.Epoch < m.previous.Epoch || event.Schema < m.previous.Schema {
		return fmt.Errorf("its number, epoch or schema cannot follow %+v", m.previous)
	}
	if socket := m.openSockets[event.Socket]; socket != nil && socket.isClosing {
		return nil // The counter belongs to the deleted object.
	}
	if m.eventCounts[event.Object]++; event.ObjectNumber != m.eventCounts[event.Object] {
		return fmt.Errorf("the object's storage is inconsistent: expected ObjectNumber %d", m.eventCounts[event.Object])
	}
	return nil
}

func (m *Model) applyToSocket(event Event) error {
	socket := m.openSockets[event.Socket]
	switch {
	case event.Socket == "":
	case event.Kind == KindOpen && socket == nil:
		socket = &modelSocket{object: event.Object}
		m.openSockets[event.Socket], m.sockets[event.Token] = socket, socket
	case socket == nil:
		return errors.New("the socket is not open")
	case event.SocketTag != socket.tag || event.Attachment != socket.attachment:
		return fmt.Errorf("expected tag %q and attachment %q", socket.tag, socket.attachment)
	case event.Object != strings.Trim(socket.object+"/"+event.Child, "/"):
		return fmt.Errorf("the socket belongs to object %q", socket.object)
	case event.Kind == KindClose:
		delete(m.openSockets, event.Socket)
	case socket.isClosing:
		return errors.New("the socket's object was deleted")
	default:
		socket.inputs = append(socket.inputs, event.Command)
		if event.Kind == KindSetTag {
			socket.tag, socket.attachment = event.Tag, event.Token
		}
	}
	return nil
}

func (m *Model) applyToObject(event Event) error {
	switch event.Kind {
	case KindClose, KindMigrate:
	case KindFail:
		return errors.New("a failed turn committed")
	case KindUnexpected:
		return errors.New("a frame that is not a command reached the room")
	case KindAlarm:
		if dueTime, isSet := m.dueTimes[event.Object]; !isSet || event.Time < dueTime {
			return errors.New("no alarm is due")
		}
		delete(m.dueTimes, event.Object)
	case KindTaskResult, KindTaskInterrupted:
		start, isRunning := m.runningTasks[event.Token]
		runEpoch := start.Epoch
		if start.IsTaskDeferred {
			runEpoch = event.TaskEpoch
		}
		if !isRunning || start.Object != event.Object || event.Kind == KindTaskResult && runEpoch != event.Epoch {
			return errors.New("the task is not running for this object and epoch")
		}
		delete(m.runningTasks, event.Token)
	default:
		return m.applyCommand(event)
	}
	return nil
}

func (m *Model) applyCommand(event Event) error {
	if first, isDuplicate := m.commands[event.Token]; isDuplicate {
		return fmt.Errorf("the command already ran as event %d", first.Number)
	}
	switch m.commands[event.Token] = event; event.Kind {
	case KindSetAlarm:
		m.dueTimes[event.Object] = event.DueTime
	case KindDeleteAlarm:
		delete(m.dueTimes, event.Object)
	case KindStartTask, KindStartEndlessTask:
		m.runningTasks[event.Token] = event
	case KindDelete:
		maps.DeleteFunc(m.eventCounts, func(path string, _ int) bool { return isInSubtree(path, event.Object) })
		maps.DeleteFunc(m.dueTimes, func(path string, _ int64) bool { return isInSubtree(path, event.Object) })
		maps.DeleteFunc(m.runningTasks, func(_ string, start Event) bool { return isInSubtree(start.Object, event.Object) })
		for _, socket := range m.openSockets {
			socket.isClosing = socket.isClosing || isInSubtree(socket.object, event.Object)
		}
	}
	return nil
}

func isInSubtree(path, subtreePath string) bool {
	return subtreePath == "" || strings.HasPrefix(path+"/", subtreePath+"/")
}
