package host

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxErrorLength bounds the characters that a host keeps of an error.
const maxErrorLength = 1000

// errorHistory has the last error of at least the [protocol.MaxSurveyRooms] rooms that failed
// most recently. It outlives their ownerships, since a room that cannot open is soon released.
type errorHistory struct {
	newer, older map[protocol.RoomID]protocol.RoomError
}

func (e *errorHistory) addError(failure protocol.RoomError) {
	if e.newer == nil || len(e.newer) == protocol.MaxSurveyRooms {
		e.newer, e.older = map[protocol.RoomID]protocol.RoomError{}, e.newer
	}
	delete(e.older, failure.Room)
	e.newer[failure.Room] = failure
}

func (e *errorHistory) findError(room protocol.RoomID) string {
	return cmp.Or(e.newer[room].Error, e.older[room].Error)
}

func (e *errorHistory) listErrors(prefix string) (failures []protocol.RoomError) {
	for _, generation := range []map[protocol.RoomID]protocol.RoomError{e.newer, e.older} {
		for room, failure := range generation {
			if strings.HasPrefix(string(room), prefix) {
				failures = append(failures, failure)
			}
		}
	}
	return failures
}

func (h *Host) recordError(room protocol.RoomID, text string) {
	h.roomErrors.addError(protocol.RoomError{
		Room: room, Host: h.config.ID, Time: h.loop.WallTime().UTC(), Error: fmt.Sprintf("%.*s", maxErrorLength, text),
	})
}

func (h *Host) surveyRooms(prefix string) protocol.Survey {
	survey := protocol.Survey{Errors: h.roomErrors.listErrors(prefix)}
	// At a constant rate, a workMeter holds the work of the current period and of one more.
	meteredTime := time.Duration(workPeriodTicks+h.tickCount%workPeriodTicks) * time.Second / time.Duration(ticksPerSecond)
	for _, r := range h.awakeRooms.Items {
		if work := r.measureLoad(protocol.ResourceCPU); work > 0 && strings.HasPrefix(string(r.id), prefix) {
			waitShare, isKnown := 0.0, true
			if instance := r.activity.instance; instance != nil {
				waitShare, isKnown = instance.GetWaitShare()
			}
			cpuTime := float64(work) * (1 - waitShare)
			survey.Busiest = append(survey.Busiest, protocol.RoomLoad{
				Room: r.id, Host: h.config.ID, CPUPercent: 100 * cpuTime / float64(meteredTime), IsCPUUpperBound: !isKnown,
				QueuedEventCount: r.activity.queue.Len(), CacheBytes: r.activity.cacheBytes,
			})
		}
	}
	survey.KeepFirst(protocol.MaxSurveyRooms)
	return survey
}
