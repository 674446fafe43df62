package reactor

import "time"

// watchdog is a timer that rarely expires.
type watchdog struct{ timer *time.Timer }

// startWatchdog returns a disarmed watchdog, which calls onTimeout on a goroutine of its own.
func startWatchdog(onTimeout func()) (*watchdog, error) {
	w := &watchdog{time.AfterFunc(inlineTimeout, onTimeout)}
	w.timer.Stop()
	return w, nil
}

// setTimeout disarms the watchdog if timeout is zero.
func (w *watchdog) setTimeout(timeout time.Duration) {
	if timeout == 0 {
		w.timer.Stop()
	} else {
		w.timer.Reset(timeout)
	}
}

func (w *watchdog) close() { w.timer.Stop() }
