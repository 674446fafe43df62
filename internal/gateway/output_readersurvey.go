package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A socket keeps up while its queued output is within 1/currentDivisor of Config.SocketOutputLimit.
	currentDivisor = 64
	// readProgressTimeout is how long a lagging socket counts as reading after a write to it.
	// The kernel accepts output in steps of up to 128 KiB, so a reader needs about 32 KiB/s.
	readProgressTimeout = 4 * time.Second
)

// readProgress is where the output of a lagging socket stood at a survey, and since when.
type readProgress struct {
	position outputPosition
	time     env.Instant
}

// outputPosition changes with every write of a socket's queued output.
type outputPosition struct {
	logIndex       uint64
	fragmentOffset int
	firstUnicast   *unicast
}

// answerReaderQuery visits all sockets of the stream, so that rooms without lagging sockets pay nothing for the survey.
// A socket that has just begun to lag counts as reading, because a flood would close it before it could prove that.
func (st *stream) answerReaderQuery() {
	survey, now := &protocol.ReaderSurvey{Stream: st.id}, st.worker.loop.Now()
	progress, isBehind := map[protocol.SocketID]readProgress{}, map[uint32]bool{}
	for _, s := range st.sockets.sockets {
		if s.getQueuedBytes() > st.worker.config.SocketOutputLimit/currentDivisor {
			isBehind[s.clientHash] = true
		}
		if !s.isLagging {
			continue
		}
		current := readProgress{position: outputPosition{s.logIndex, s.fragmentOffset, s.firstUnicast}, time: now}
		if last, isKnown := st.readProgress[s.id]; isKnown && last.position == current.position {
			current = last
		}
		progress[s.id] = current
		if now.Sub(current.time) < readProgressTimeout {
			survey.ReadingCount++
		}
	}
	for _, s := range st.sockets.sockets {
		if s.state == socketOpen && s.isSubscribed() && !s.isDisconnected() && !isBehind[s.clientHash] {
			survey.AddCurrentClient(s.clientHash)
		}
	}
	st.readProgress = progress
	st.host.link.Send(survey)
}
