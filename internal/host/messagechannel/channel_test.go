package messagechannel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newChannel returns a channel with messages[1:], whose numbers are their indexes.
func newChannel(count, size int) (c *Channel, messages []*protocol.RoomMessage) {
	c = new(Channel)
	for number := range uint64(count + 1) {
		messages = append(messages, &protocol.RoomMessage{ID: protocol.MessageID{Number: number}, Data: make([]byte, size)})
		if number > 0 {
			c.AddMessage(messages[number])
		}
	}
	return c, messages
}

// takeOffers returns the number of each offered message with that of its predecessor.
func takeOffers(c *Channel) (offers [][2]uint64) {
	for message, previous := c.TakeOffer(); message != nil; message, previous = c.TakeOffer() {
		offers = append(offers, [2]uint64{message.ID.Number, previous.Number})
	}
	return offers
}

var (
	handled  = protocol.MessageOutcome{Status: protocol.MessageHandled}
	retry    = protocol.MessageOutcome{Status: protocol.MessageRetry}
	rejected = protocol.MessageOutcome{Status: protocol.MessageRejected}
)

func TestRetryOffersTheFirstMessageAlone(t *testing.T) {
	c, messages := newChannel(3, 0)
	require.Equal(t, [][2]uint64{{1, 0}, {2, 1}, {3, 2}}, takeOffers(c))
	for _, message := range messages[1:] {
		require.Empty(t, takeOffers(c))
		require.False(t, c.HandleReply(message, retry))
	}
	require.Equal(t, Delayed, c.GetState())
	c.Reopen()
	require.Equal(t, [][2]uint64{{1, 0}}, takeOffers(c))
	require.True(t, c.HandleReply(messages[1], handled))
	require.Equal(t, [][2]uint64{{2, 0}, {3, 2}}, takeOffers(c))
}

func TestReplyThatOvertakesTheFirstCausesNoDelay(t *testing.T) {
	c, messages := newChannel(2, 0)
	takeOffers(c)
	require.False(t, c.HandleReply(messages[2], retry))
	require.True(t, c.HandleReply(messages[1], handled))
	require.Equal(t, [][2]uint64{{2, 0}}, takeOffers(c))
}

func TestLaterOutcomeDoesNotHideAFailure(t *testing.T) {
	c, messages := newChannel(2, 0)
	takeOffers(c)
	require.False(t, c.HandleReply(messages[1], rejected))
	require.False(t, c.HandleReply(messages[2], handled))
	require.Equal(t, Reporting, c.GetState())
	require.Empty(t, takeOffers(c))
	c.FinishReport()
	require.Equal(t, [][2]uint64{{2, 0}}, takeOffers(c))
	require.True(t, c.HandleReply(messages[2], handled))
	require.True(t, c.IsEmpty())
}

func TestWindowBoundsCountAndBytes(t *testing.T) {
	c, _ := newChannel(WindowCount+1, 0)
	require.Len(t, takeOffers(c), WindowCount)
	c, _ = newChannel(3, WindowBytes/2)
	require.Len(t, takeOffers(c), 2)
}
