package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWholeReservationDoesNotEndGrantsInSteps(t *testing.T) {
	const messageSize = 65 << 20
	b := &Budget{Limit: 85 << 20}
	whole := b.TryReserve(messageSize, 50<<20, 0)
	partial := b.TryReserve(messageSize, 1<<20, 0)
	assert.Equal(t, messageSize, whole.GetGrantedSize())
	assert.Less(t, partial.GetGrantedSize(), 2<<20)
	whole.ReleaseBytes()
	partial.ReleaseBytes()
	assert.Equal(t, Budget{Limit: b.Limit}, *b)
}

// Each client keeps sending, in a random order, so some message must always be able to continue.
func TestRandomReservationsStayBoundedAndNeverDeadlock(t *testing.T) {
	const maxMessageSize, messageCount = 600_000, 40
	type upload struct {
		budget             *Budget
		size, receivedSize int
		reservation        *Reservation
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		loop := &Budget{Limit: 1 + random.IntN(3_000_000)}
		roomLimit := 1 + random.IntN(2_000_000)
		budgets := []*Budget{loop, {Limit: roomLimit, Parent: loop}, {Limit: roomLimit, Parent: loop}, {Limit: roomLimit, Parent: loop}}
		var uploads []*upload
		for range messageCount {
			uploads = append(uploads, &upload{budget: budgets[random.IntN(len(budgets))], size: 1 + random.IntN(maxMessageSize)})
		}
		tryRead := func(u *upload) bool {
			if u.reservation == nil {
				u.reservation = u.budget.TryReserve(u.size, 0, 0)
			}
			return u.reservation != nil && u.reservation.TryContinue(u.receivedSize, 0)
		}
		for len(uploads) > 0 {
			random.Shuffle(len(uploads), func(i, j int) { uploads[i], uploads[j] = uploads[j], uploads[i] })
			index := slices.IndexFunc(uploads, tryRead)
			require.NotEqual(t, -1, index, "deadlock with seed %d", seed)
			require.Less(t, loop.Used, loop.Limit+maxMessageSize, "seed %d", seed)
			u := uploads[index]
			if u.receivedSize = u.reservation.grantedSize; u.receivedSize == u.size {
				u.reservation.ReleaseBytes()
				uploads = slices.Delete(uploads, index, index+1)
			}
		}
		for _, b := range budgets {
			require.Equal(t, []int{0, 0}, []int{b.Used, b.partialGrantBytes})
		}
	}
}
