package roomd_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// translator passes each frame to a slow service, and broadcasts the result.
type translator struct{ roomd.BaseHandler }

func (translator) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	_, err := room.StartTask("translate", frame.Data)
	return err
}

func (translator) OnTaskResult(room roomd.Object, result roomd.TaskResult) error {
	if errors.Is(result.Err, roomd.ErrTaskInterrupted) {
		_, err := room.StartTask(result.Name, result.Input)
		return err
	}
	if result.Err != nil {
		return result.Err
	}
	return room.Broadcast(roomd.Frame{Data: result.Output})
}

func translateText(_ context.Context, task roomd.Task) ([]byte, error) {
	return []byte(strings.ToUpper(string(task.Input))), nil
}

func ExampleObject_StartTask() {
	room := roomtest.New(nil, &roomd.Type{
		Name:  "translator",
		New:   func(roomd.Object) (roomd.Handler, error) { return translator{}, nil },
		Tasks: map[string]roomd.TaskFunc{"translate": translateText},
	})
	client := room.Connect()
	client.SendText("hello")
	room.Move() // interrupts the task
	room.AdvanceClock(2 * time.Second)
	room.RunTasks()
	fmt.Println(client.ReceiveText())
	// Output: [HELLO]
}

// assistant streams the answer to each frame.
type assistant struct{ roomd.BaseHandler }

func (assistant) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	_, err := room.StartTask("answer", frame.Data)
	return err
}

func (assistant) OnTaskOutput(room roomd.Object, output roomd.TaskOutput) error {
	return room.Broadcast(roomd.Frame{Data: output.Data})
}

func streamAnswer(_ context.Context, task roomd.Task) ([]byte, error) {
	for word := range strings.FieldsSeq("you said " + string(task.Input)) {
		if err := task.Emit([]byte(word)); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func ExampleTask_Emit() {
	room := roomtest.New(nil, &roomd.Type{
		Name:  "assistant",
		New:   func(roomd.Object) (roomd.Handler, error) { return assistant{}, nil },
		Tasks: map[string]roomd.TaskFunc{"answer": streamAnswer},
	})
	client := room.Connect()
	client.SendText("hello")
	room.StepTask()
	fmt.Println(client.ReceiveText())
	room.RunTasks()
	fmt.Println(client.ReceiveText())
	// Output:
	// [you]
	// [said hello]
}
