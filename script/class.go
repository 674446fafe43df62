package script

import (
	"context"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// class adapts the static members of a script's class to a [roomd.Type].
type class struct {
	*program
	index int
	typeDescription
}

func (c *class) buildType() *roomd.Type {
	t := &roomd.Type{
		Name: c.Name, New: c.newHandler, Tasks: map[string]roomd.TaskFunc{},
		Schema: c.Schema, OpenSendsSnapshot: c.OpenSendsSnapshot, AutoResponses: c.AutoResponses, Subprotocols: c.Subprotocols,
		RefusalCode: c.RefusalCode, AcceptsTokenMessage: c.AcceptsTokenMessage, AcceptsIDMessage: c.AcceptsIDMessage,
		MaxMessageSize: c.MaxMessageSize, MaxStorageSize: c.MaxStorageSize,
		ResumeGracePeriod: time.Duration(c.ResumeGracePeriod) * time.Millisecond,
	}
	t.Internal.NewEnvironment = c.newRoom
	for _, name := range c.Tasks {
		t.Tasks[name] = func(ctx context.Context, task roomd.Task) ([]byte, error) { return c.runTask(ctx, name, task) }
	}
	if c.Functions["migrate"] {
		t.Migrate = func(object roomd.Object, fromSchema uint32) error {
			return c.callStatic(&object, nil, "migrate", int(fromSchema))
		}
	}
	t.MigrateStep, t.RevertStep = c.buildStep("migrateStep"), c.buildStep("revertStep")
	if c.Functions["departure"] {
		t.Departure = func(last roomd.Frame) (frame roomd.Frame, _ error) {
			err := c.callStatic(nil, func(result quickjs.Args) { frame = readOptionalFrame(result, 0) }, "departure", convertFrame(last))
			return frame, err
		}
	}
	if c.Functions["onToken"] {
		t.OnToken = callOnToken
	}
	if c.Functions["hasDeletedData"] {
		t.HasDeletedData = func(entries []roomd.Entry) (hasData bool, _ error) {
			var pairs []any
			for _, entry := range entries {
				pairs = append(pairs, entry.Key, entry.Value)
			}
			err := c.callStatic(nil, func(result quickjs.Args) { hasData = result.GetBool(0) }, "hasDeletedData", pairs)
			return hasData, err
		}
	}
	return t
}

func (c *class) buildStep(name string) func(roomd.Object, roomd.Step) (string, error) {
	if !c.Functions[name] {
		return nil
	}
	return func(object roomd.Object, step roomd.Step) (nextCursor string, _ error) {
		readCursor := func(result quickjs.Args) {
			if result.Get(0) != nil {
				nextCursor = result.GetString(0)
			}
		}
		err := c.callStatic(&object, readCursor, "runStep", name, int(step.FromSchema), int(step.ToSchema), step.Cursor, step.End)
		return nextCursor, err
	}
}

// callStatic runs a function that needs no instance. It gets the class and the handle of object, before args.
// Without an object, it runs in any runtime.
func (c *class) callStatic(object *roomd.Object, readResult func(quickjs.Args), name string, args ...any) error {
	var m *room
	if object != nil {
		m = getRoom(*object)
	} else {
		m = &room{program: c.program}
		defer m.OnDiscard()
		defer m.EndTransaction(nil)
	}
	return m.runCall(callScope{object: object}, func(r *runtime) error {
		var handle any
		if object != nil {
			handle = r.addHandle(*object)
		}
		return r.call(readResult, name, append([]any{c.index, handle}, args...)...)
	})
}
