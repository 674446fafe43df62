package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Room is one room of a workload, with its distributions drawn.
type Room struct {
	// Name is unique within the workload.
	Name  string
	Class *Class
	// ClassIndex is the index of Class in [Workload.Classes].
	ClassIndex int
	// Seed determines the schedules of the room's clients.
	Seed uint64
	// SlowReaderCount is less than SocketCount.
	SocketCount, SlowReaderCount int
	StateSize                    int
	EditRate                     float64
}

// PlanRooms returns the rooms of generator number index out of count. Generators
// that have the same workload get disjoint sets with similar numbers of sockets.
func (w *Workload) PlanRooms(index, count int) (rooms []Room) {
	socketCounts := make([]int, count)
	for classIndex := range w.Classes {
		for _, room := range w.Classes[classIndex].drawRooms(rand.New(rand.NewPCG(w.Seed, uint64(classIndex)))) {
			owner := slices.Index(socketCounts, slices.Min(socketCounts))
			if socketCounts[owner] += room.SocketCount; owner == index {
				room.ClassIndex = classIndex
				rooms = append(rooms, room)
			}
		}
	}
	return rooms
}

// Spectator is the plan of a socket that only receives.
type Spectator struct {
	RoomName                             string
	SpeaksSubprotocol, OffersCompression bool
	// ExitTime counts from the start of the measurement. Zero means never.
	ExitTime time.Duration
}

// PlanSpectators returns the spectators of generator number index out of count.
func (w *Workload) PlanSpectators(index, count int) (spectators []Spectator) {
	for _, class := range w.Classes {
		for number := index; number < class.RoomCount*class.SpectatorCount; number += count {
			random := rand.New(rand.NewPCG(w.Seed, uint64(number)))
			spectators = append(spectators, Spectator{
				RoomName:          class.GetRoomName(number / class.SpectatorCount),
				SpeaksSubprotocol: random.Float64() < class.SubprotocolShare,
				OffersCompression: random.Float64() < class.CompressionShare,
				ExitTime:          class.SpectatorExit.At + time.Duration(random.Float64()*float64(class.SpectatorExit.Duration)),
			})
		}
	}
	return spectators
}

// GetRoomName returns the name of the class's room number index.
func (c *Class) GetRoomName(index int) string {
	return fmt.Sprintf("%s-%d%s", c.Name, index, c.CPUCost.formatSuffix())
}

func (c *Class) drawRooms(random *rand.Rand) []Room {
	rooms := make([]Room, c.RoomCount)
	weights := make([]float64, c.RoomCount-int(math.Floor(c.IdleShare*float64(c.RoomCount))))
	for index := range rooms {
		room := &rooms[index]
		*room = Room{
			Name:        c.GetRoomName(index),
			Class:       c,
			Seed:        random.Uint64(),
			SocketCount: c.Sockets.DrawInt(random),
			StateSize:   c.StateSize.DrawInt(random),
		}
		// Adding a uniform sample before truncating rounds without bias.
		room.SlowReaderCount = min(int(c.SlowReaders.Share*float64(room.SocketCount)+random.Float64()), room.SocketCount-1)
	}
	totalWeight := 0.0
	for index := range weights {
		if weights[index] = c.Activity.Draw(random); c.RankOffset != nil {
			weights[index] /= float64(index+1) + *c.RankOffset
		}
		totalWeight += weights[index]
	}
	for index, weight := range weights {
		rooms[index].EditRate = c.EditRate * weight / totalWeight
	}
	return rooms
}
