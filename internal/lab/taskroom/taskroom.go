// Package taskroom is a room type that streams the answers of a mock model, with a checker of what its clients receive.
//
// The frame "CALLS TOKENS" starts a chain of CALLS tasks, each of which emits TOKENS outputs. Each result starts the next
// task, and an interrupted task is retried. The room broadcasts "token TASK_ID INDEX", "result TASK_ID" and "interrupted TASK_ID".
package taskroom

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd"
)

// NewType returns the type "agent". Its tasks sleep for tokenInterval before each token.
func NewType(tokenInterval time.Duration) *roomd.Type {
	callModel := func(_ context.Context, task roomd.Task) ([]byte, error) {
		var callCount, tokenCount int
		_, err := fmt.Sscan(string(task.Input), &callCount, &tokenCount)
		for index := 0; index < tokenCount && err == nil; index++ {
			time.Sleep(tokenInterval)
			err = task.Emit(fmt.Append(nil, task.Epoch, index))
		}
		return nil, err
	}
	return &roomd.Type{
		Name:  "agent",
		New:   func(roomd.Object) (roomd.Handler, error) { return handler{}, nil },
		Tasks: map[string]roomd.TaskFunc{"model": callModel},
	}
}

type handler struct{ roomd.BaseHandler }

func (handler) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	_, err := room.StartTask("model", frame.Data)
	return err
}

func (handler) OnTaskOutput(room roomd.Object, output roomd.TaskOutput) error {
	var epoch, index uint64
	if _, err := fmt.Sscan(string(output.Data), &epoch, &index); err != nil || epoch != room.Epoch() {
		return room.Broadcast(roomd.Text(fmt.Sprintf("output %q reached epoch %d", output.Data, room.Epoch())))
	}
	return room.Broadcast(roomd.Text(fmt.Sprint("token ", output.ID, index)))
}

func (handler) OnTaskResult(room roomd.Object, result roomd.TaskResult) error {
	if errors.Is(result.Err, roomd.ErrTaskInterrupted) {
		_, err := room.StartTask(result.Name, result.Input)
		return errors.Join(err, room.Broadcast(roomd.Text(fmt.Sprint("interrupted ", result.ID))))
	}
	var callCount, tokenCount int
	_, err := fmt.Sscan(string(result.Input), &callCount, &tokenCount)
	if callCount > 1 {
		_, err = room.StartTask(result.Name, fmt.Append(nil, callCount-1, tokenCount))
	}
	return errors.Join(result.Err, err, room.Broadcast(roomd.Text(fmt.Sprint("result ", result.ID))))
}

// Checker checks the messages of one socket during one chain.
type Checker struct {
	// TokenCount is the TOKENS of the chain.
	TokenCount int

	ResultCount, InterruptionCount int
	// taskID is zero between two tasks. A retry keeps it.
	taskID     uint64
	tokenIndex int
}

// CheckMessage returns an error unless each run's tokens count from 0 without a gap, and a result follows them all.
func (c *Checker) CheckMessage(message string) error {
	var kind string
	var taskID uint64
	if _, err := fmt.Sscan(message, &kind, &taskID); err != nil || c.taskID != 0 && taskID != c.taskID {
		return fmt.Errorf("received %q; expected a message of task %d", message, c.taskID)
	}
	c.taskID = taskID
	switch {
	case message == fmt.Sprint("token ", taskID, c.tokenIndex):
		c.tokenIndex++
	case kind == "interrupted":
		c.InterruptionCount++
		c.tokenIndex = 0
	case kind == "result" && c.tokenIndex == c.TokenCount:
		c.ResultCount++
		c.taskID, c.tokenIndex = 0, 0
	default:
		return fmt.Errorf("received %q after %d of %d tokens", message, c.tokenIndex, c.TokenCount)
	}
	return nil
}
