package link

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const raceTimeout = 400 * time.Millisecond

// maxFutileRaces is the capacity of a raceBudget.
const maxFutileRaces = 3

// raceBudget is a token bucket for races. One that finds a new path fills it, so only futile races are limited.
type raceBudget struct {
	refillInterval time.Duration // of one token
	fullTime       env.Instant
}

// takeToken reports whether the bucket had a token beyond reservedCount.
func (b *raceBudget) takeToken(now env.Instant, reservedCount int) bool {
	fullTime := max(b.fullTime, now).Add(b.refillInterval)
	if fullTime.Sub(now) > time.Duration(maxFutileRaces-reservedCount)*b.refillInterval {
		return false
	}
	b.fullTime = fullTime
	return true
}

func (b *raceBudget) fillBucket() { b.fullTime = 0 }

// race tests paths to one peer. The first that answers wins, unless currentPath
// answers within as much time again, or maxWait. If none answers, currentPath wins.
type race struct {
	loop        env.Loop
	testPath    func(path string, report func(hasAnswered bool)) (cancel func())
	currentPath string
	maxWait     time.Duration
	// untestedPaths start only when others have failed, because each costs its relay a handshake.
	untestedPaths []string

	timer     env.Timer
	cancels   []func()
	winner    string
	hasWinner bool
}

// startRace tests currentPath and initialCount others, and calls finish once.
func (r *race) startRace(initialCount int, finish func(winner string, hasAnswered bool)) {
	r.winner = r.currentPath
	r.timer = r.loop.AfterFunc(raceTimeout, func() {
		for _, cancel := range r.cancels {
			cancel()
		}
		finish(r.winner, r.hasWinner)
	})
	r.testCurrentPath()
	r.startTests(initialCount)
}

func (r *race) testCurrentPath() {
	r.cancels = append(r.cancels, r.testPath(r.currentPath, func(hasAnswered bool) {
		if hasAnswered {
			r.winner, r.hasWinner = r.currentPath, true
			r.timer.Reset(0)
		}
	}))
}

func (r *race) startTests(count int) {
	paths, startTime := r.untestedPaths[:min(count, len(r.untestedPaths))], r.loop.Now()
	r.untestedPaths = r.untestedPaths[len(paths):]
	for _, path := range paths {
		r.cancels = append(r.cancels, r.testPath(path, func(hasAnswered bool) {
			switch {
			case r.hasWinner:
			case hasAnswered:
				r.winner, r.hasWinner = path, true
				r.timer.Reset(min(r.loop.Now().Sub(startTime), r.maxWait))
				r.testCurrentPath() // The first test may have lost a packet, or a partition may have ended since.
			default:
				r.startTests(2)
			}
		}))
	}
}
