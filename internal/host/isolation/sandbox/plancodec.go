package sandbox

import "github.com/mabrook-studio/roomd/internal/app"

// planCodec omits [app.MigrationPlan.Pending] from a message if the other process has it. Each migration removes one
// element, so sending the rest in each of n turns would cost n²/2 elements.
//
// Invariant: the codecs of an instance in both processes have equal stacks, because each message passes through both.
type planCodec struct {
	stack []string
}

// encodePlan returns plan, or a copy without Pending and the number of elements that it shares with the stack.
func (c *planCodec) encodePlan(plan *app.MigrationPlan) (encoded *app.MigrationPlan, sharedCount int) {
	if plan == nil || len(plan.Pending) == 0 || len(plan.Pending) > len(c.stack) || &plan.Pending[0] != &c.stack[0] {
		c.replaceStack(plan)
		return plan, 0
	}
	encoded = new(*plan)
	encoded.Pending = nil
	return encoded, len(plan.Pending)
}

// decodePlan takes the results of encodePlan, and modifies encoded.
func (c *planCodec) decodePlan(encoded *app.MigrationPlan, sharedCount int) *app.MigrationPlan {
	if sharedCount == 0 {
		c.replaceStack(encoded)
		return encoded
	}
	encoded.Pending = c.stack[:sharedCount]
	return encoded
}

func (c *planCodec) replaceStack(plan *app.MigrationPlan) {
	if c.stack = nil; plan != nil {
		c.stack = plan.Pending
	}
}
