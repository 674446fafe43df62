package apitest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// sessionTest runs each turn on a new host, in turn after hibernation, a move and a crash.
type sessionTest struct {
	*apptest.Host
	*recorder
	turnCount int
}

func newSessionTest(t *testing.T) *sessionTest {
	host, handler := newHost()
	test := &sessionTest{Host: host, recorder: handler}
	test.runEvent(newOpenEvent(1, protocol.Request{Subject: "alice", Session: "secret"}))
	for range 3 {
		effects := test.runEvent(newFrameEvent(1, ""))
		require.Equal(t, []int{1, 1}, []int{len(effects.Writes), effects.LazyWriteCount})
	}
	return test
}

func (s *sessionTest) runEvent(event app.Event) *app.Effects {
	[]func(){s.ReloadRoom, s.MoveRoom, s.CrashRoom}[s.turnCount%3]()
	s.turnCount++
	return s.RunTurn(event)
}

// resumeSession returns the Resumed and FrameCount fields of the accept.
func (s *sessionTest) resumeSession(socket protocol.SocketID, subject, session string) string {
	request := protocol.Request{Subject: subject, Session: session, Resume: true, FallbackSession: fmt.Sprint("fallback-", socket)}
	outputs := s.runEvent(newOpenEvent(socket, request)).Outputs
	return fmt.Sprint(outputs[len(outputs)-1].Resumed, outputs[len(outputs)-1].FrameCount)
}

func TestSessionCountsAContinuedFrameOnlyInItsLastTurn(t *testing.T) {
	for expected, lastResult := range map[string]error{"true 3": app.ErrContinueFrame, "true 4": nil} {
		test := newSessionTest(t)
		for _, result := range []error{app.ErrContinueFrame, lastResult} {
			test.onFrame = func(roomd.Object, roomd.Socket) error { return result }
			require.Equal(t, result != nil, test.runEvent(newFrameEvent(1, "")).Repeat)
		}
		require.Equal(t, expected, test.resumeSession(2, "alice", "secret"))
	}
}

func TestResumeClosesThePreviousSocketAndMakesItsCountFinal(t *testing.T) {
	test := newSessionTest(t)
	test.onOpen = func(roomd.Object, roomd.Socket, *roomd.Request) error {
		require.Equal(t, []string{"/ close alice 1006"}, test.takeEvents(), "the close precedes the open")
		return nil
	}
	require.Equal(t, "true 3", test.resumeSession(2, "alice", "secret"))
	require.Zero(t, *test.runEvent(newFrameEvent(1, "late")))
	require.Zero(t, *test.runEvent(newCloseEvent(1)))
	test.runEvent(newFrameEvent(2, ""))
	require.Equal(t, "true 4", test.resumeSession(3, "alice", "secret"))
	require.Zero(t, test.AlarmTime, "an attached session does not expire")
}

func TestResumeClosesThePreviousClientWithARetryableCode(t *testing.T) {
	request := protocol.Request{Subject: "alice", Session: "secret", Resume: true}
	output := newSessionTest(t).runEvent(newOpenEvent(2, request)).Outputs[0]
	require.Equal(t, protocol.OutputClose, output.Kind)
	require.Equal(t, protocol.CloseTryAgainLater, output.Code)
	require.EqualValues(t, 3, output.FrameCount)
}

func TestSessionIsNotResumedLongAfterItsTimeout(t *testing.T) {
	test := newSessionTest(t)
	test.runEvent(newCloseEvent(1))
	test.MoveRoom()
	resumeTime := test.Now.Add(roomd.SessionTimeout + time.Minute)
	runTimers(t, test.Host, roomd.SessionTimeout+time.Minute)
	test.Now = resumeTime
	require.Equal(t, "false 0", test.resumeSession(2, "alice", "secret"))
}

func TestAnotherSubjectCannotResumeASession(t *testing.T) {
	test := newSessionTest(t)
	require.Equal(t, "false 0", test.resumeSession(2, "bob", "secret"))
	require.Equal(t, "false 0", test.resumeSession(3, "alic", "esecret"))
	require.Empty(t, test.takeEvents())
}

func TestStoresRecognizeARoomThatHasOnlyClosedSessions(t *testing.T) {
	test := newSessionTest(t)
	hasData := func() bool {
		return slices.ContainsFunc(test.Store.Keys.Keys(), func(key string) bool { return !app.IsVisitKey([]byte(key)) })
	}
	require.True(t, hasData(), "the socket is open")
	test.runEvent(newCloseEvent(1))
	require.False(t, hasData())
}

func TestExpiredSessionIsNeverResumed(t *testing.T) {
	test := newSessionTest(t)
	test.runEvent(newCloseEvent(1))
	test.Now = test.Now.Add(roomd.SessionTimeout - time.Millisecond)
	test.runEvent(app.Event{Kind: app.EventAlarm})
	require.Equal(t, "true 3", test.resumeSession(2, "alice", "secret"))

	test.runEvent(newCloseEvent(2))
	test.Now = test.Now.Add(roomd.SessionTimeout)
	require.Equal(t, test.Now.UnixMilli(), test.AlarmTime)
	test.RunTurn(newOpenEvent(9, protocol.Request{Session: "other"})) // under the owner that saw the close
	require.Equal(t, "false 0", test.resumeSession(3, "alice", "secret"))
	require.Equal(t, "false 0", test.resumeSession(4, "alice", "secret"), "the client missed the first answer")
	require.Equal(t, "true 0", test.resumeSession(5, "alice", "fallback-4"))
}

func TestNewOwnerExpiresManySessionsWithinAMinuteOfTheirTimeout(t *testing.T) {
	test := newSessionTest(t)
	test.runEvent(newCloseEvent(1))
	for socket := protocol.SocketID(100); socket < 116; socket++ {
		test.runEvent(newOpenEvent(socket, protocol.Request{Session: fmt.Sprint(socket)}))
		test.runEvent(newCloseEvent(socket))
	}
	deadline := test.Now.Add(roomd.SessionTimeout + time.Minute)
	test.MoveRoom()
	for range 2 {
		require.LessOrEqual(t, test.AlarmTime, deadline.UnixMilli())
		test.Now = time.UnixMilli(test.AlarmTime)
		test.RunTurn(app.Event{Kind: app.EventAlarm})
	}
	require.Zero(t, test.AlarmTime)
	require.Equal(t, "false 0", test.resumeSession(2, "alice", "secret"))
}

func TestWrongClockExpiresASessionOnlyAfterAGracePeriod(t *testing.T) {
	test := newSessionTest(t)
	test.runEvent(newCloseEvent(1))
	test.Now = test.Now.Add(50*time.Second - time.Millisecond)
	for range 3 {
		test.ClockOffset += time.Hour
		test.RunTurn(app.Event{Kind: app.EventAlarm})
	}
	require.Equal(t, "true 3", test.resumeSession(2, "alice", "secret"))

	test.runEvent(newCloseEvent(2))
	test.CrashRoom()
	test.Now = test.Now.Add(time.Hour) // Both clocks of the new owner are ahead.
	test.runEvent(app.Event{Kind: app.EventAlarm})
	require.Equal(t, "true 3", test.resumeSession(3, "alice", "secret"))

	test.runEvent(newCloseEvent(3))
	test.ClockOffset += time.Hour
	test.runEvent(app.Event{Kind: app.EventAlarm})
	test.Now = test.Now.Add(time.Minute)
	test.RunTurn(app.Event{Kind: app.EventAlarm})
	require.Equal(t, "false 0", test.resumeSession(4, "alice", "secret"))
}

func TestSessionCountsAFrameOnlyIfItCommits(t *testing.T) {
	test := newSessionTest(t)
	test.onFrame = func(roomd.Object, roomd.Socket) error { return errInjected }
	require.EqualValues(t, 3, test.runEvent(newFrameEvent(1, "")).Outputs[0].FrameCount)
	require.Equal(t, "true 3", test.resumeSession(2, "alice", "secret"))

	test.onFrame = func(root roomd.Object, _ roomd.Socket) error { return root.Delete() }
	require.EqualValues(t, 4, test.runEvent(newFrameEvent(2, "")).Outputs[0].FrameCount)
	require.Equal(t, "true 4", test.resumeSession(3, "alice", "secret"), "the deletion must not be resent")
}

func TestFailedCloseHandlerOfThePreviousSocketDoesNotFailTheResume(t *testing.T) {
	for _, fail := range []func() error{func() error { return errInjected }, func() error { panic(errInjected) }} {
		test := newSessionTest(t)
		test.onClose = func(roomd.Object, roomd.Socket) error { return fail() }
		effects := test.runEvent(newOpenEvent(2, protocol.Request{Subject: "alice", Session: "secret", Resume: true}))
		require.False(t, effects.Repeat)
		require.Contains(t, effects.Failure, errInjected.Error())
		require.Equal(t, []any{protocol.SocketID(1), protocol.CloseTryAgainLater}, []any{effects.Outputs[0].Socket.ID, effects.Outputs[0].Code})
		acceptIndex := slices.IndexFunc(effects.Outputs, func(output protocol.Output) bool { return output.Kind == protocol.OutputAccept })
		require.True(t, effects.Outputs[acceptIndex].Resumed)
		require.EqualValues(t, 3, effects.Outputs[acceptIndex].FrameCount)
		require.Equal(t, []string{"/ close alice 1006"}, test.takeEvents())
	}
}

func TestTimeoutOfAResumeGivesThePreviousCloseItsOwnTurn(t *testing.T) {
	test := newSessionTest(t)
	event := newOpenEvent(2, protocol.Request{Subject: "alice", Session: "secret", Resume: true})
	event.Failure = errInjected
	require.False(t, test.runEvent(event).Repeat)
	test.runEvent(app.Event{Kind: app.EventAlarm})
	require.Equal(t, []string{"/ close alice 1006"}, test.takeEvents())
	require.Equal(t, "true 3", test.resumeSession(3, "alice", "secret"))
	require.Empty(t, test.takeEvents())
}

// putLargeValues writes byteCount bytes under prefix, and ignores the errors.
func putLargeValues(object roomd.Object, prefix string, byteCount int) error {
	const valueSize = 64 << 10
	for index := range byteCount / valueSize {
		_ = object.Storage().Put(fmt.Sprint(prefix, index), make([]byte, valueSize))
	}
	return nil
}

func TestCloseHandlerThatIgnoresTheTurnSizeDoesNotFailTheResume(t *testing.T) {
	test := newSessionTest(t)
	test.onClose = func(root roomd.Object, _ roomd.Socket) error { return putLargeValues(root, "close", roomd.MaxTurnSize) }
	effects := test.runEvent(newOpenEvent(2, protocol.Request{Subject: "alice", Session: "secret", Resume: true}))
	require.Contains(t, effects.Failure, "turn size")
	require.True(t, effects.Repeat)
	require.Equal(t, "true 3", test.resumeSession(2, "alice", "secret"))
}

func TestCloseAndOpenThatExceedTheTurnSizeTogetherFailOnlyOneResume(t *testing.T) {
	test := newSessionTest(t)
	test.onClose = func(root roomd.Object, _ roomd.Socket) error {
		return putLargeValues(root, "close", roomd.MaxTurnSize/2)
	}
	test.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
		return putLargeValues(root, "open", roomd.MaxTurnSize/2)
	}
	require.Contains(t, test.runEvent(newOpenEvent(2, protocol.Request{Subject: "alice", Session: "secret", Resume: true})).Failure, "turn size")
	test.takeEvents()
	require.Empty(t, test.runEvent(app.Event{Kind: app.EventAlarm}).Failure)
	require.Equal(t, []string{"/ close alice 1006"}, test.takeEvents())
	require.Equal(t, "true 3", test.resumeSession(3, "alice", "secret"))
}
