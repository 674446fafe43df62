package workload

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// MinEditSize is the size of a value that holds only what makes it unique.
const MinEditSize = 16

const (
	maxDuration  = 30 * 24 * time.Hour
	maxRoomCount = 10_000_000
	maxRate      = 1e9
)

// Names become parts of URLs and JSON strings without escaping.
var (
	namePattern = regexp.MustCompile(`^[\w-]{1,64}$`)
	pathPattern = regexp.MustCompile(`^[\w-]+(/[\w-]+)*$`)
)

func (c *Class) setDefaults(index int) {
	c.Name = cmp.Or(c.Name, fmt.Sprintf("class%d", index))
	c.Activity = cmp.Or(c.Activity, NewConstant(1))
	c.EditSize = cmp.Or(c.EditSize, NewConstant(128))
	c.KeyCount = cmp.Or(c.KeyCount, 32)
	c.MaxUnanswered = cmp.Or(c.MaxUnanswered, 1024)
	c.SlowReaders.Pause = cmp.Or(c.SlowReaders.Pause, 5*time.Second)
	if len(c.Children) == 0 {
		c.Children = []string{"chat", "doc-1", "doc-1/comments"}
	}
}

// FindClass returns the class called name, the first class if name is empty, or nil.
func (w *Workload) FindClass(name string) *Class {
	index := slices.IndexFunc(w.Classes, func(class Class) bool { return name == "" || class.Name == name })
	if index < 0 {
		return nil
	}
	return &w.Classes[index]
}

// validator collects errors that name a key under prefix.
type validator struct {
	prefix   string
	failures []error
}

func (v *validator) requireValid(isValid bool, key string, value any, expected string) {
	if !isValid {
		v.failures = append(v.failures, fmt.Errorf("%s%s is %q, expected %s", v.prefix, key, fmt.Sprint(value), expected))
	}
}

func requireRange[T cmp.Ordered](v *validator, key string, value, low, high T) {
	v.requireValid(value >= low && value <= high, key, value, fmt.Sprintf("%v to %v", low, high))
}

// Validate returns an error that names each invalid key.
func (w *Workload) Validate() error {
	v := &validator{}
	requireRange(v, "warmup", w.Warmup, 0, maxDuration)
	requireRange(v, "duration", w.Duration, time.Millisecond, maxDuration)
	v.requireValid(len(w.Classes) > 0, "classes", w.Classes, "at least one class")
	for index := range w.Classes {
		class := &w.Classes[index]
		v.prefix = fmt.Sprintf("classes[%d].", index)
		v.requireValid(namePattern.MatchString(class.Name) && w.FindClass(class.Name) == class,
			"name", class.Name, "a unique name of up to 64 letters, digits, - and _")
		class.validateFields(v)
	}
	for index, event := range w.Schedule {
		v.prefix = fmt.Sprintf("schedule[%d].", index)
		event.validateFields(v, w)
	}
	return errors.Join(v.failures...)
}

func (c *Class) validateFields(v *validator) {
	requireRange(v, "rooms", c.RoomCount, 1, maxRoomCount)
	c.Sockets.validateRange(v, "sockets", 1, 100_000)
	requireRange(v, "spectators", c.SpectatorCount, 0, 100_000)
	requireRange(v, "spectator_exit.at", c.SpectatorExit.At, 0, 24*time.Hour)
	requireRange(v, "spectator_exit.duration", c.SpectatorExit.Duration, 0, 24*time.Hour)
	c.StateSize.validateRange(v, "state_size", 0, 512<<20)
	requireRange(v, "cpu.new", c.CPUCost.New, 0, time.Minute)
	requireRange(v, "cpu.edit", c.CPUCost.Edit, 0, time.Minute)
	requireRange(v, "edit_rate", c.EditRate, 0, maxRate)
	c.Activity.validateRange(v, "activity", 0, maxRate)
	if c.RankOffset != nil {
		requireRange(v, "rank_offset", *c.RankOffset, 0, maxRoomCount)
	}
	requireRange(v, "idle_share", c.IdleShare, 0, 1)
	if c.Bursts != (Bursts{}) {
		requireRange(v, "bursts.period", c.Bursts.Period, time.Millisecond, maxDuration)
		requireRange(v, "bursts.duration", c.Bursts.Duration, time.Millisecond, c.Bursts.Period)
		requireRange(v, "bursts.factor", c.Bursts.Factor, 1, 1000)
	}
	for index, share := range c.RateSteps {
		requireRange(v, fmt.Sprintf("rate_steps[%d]", index), share, 0, 1)
	}
	c.EditSize.validateRange(v, "edit_size", MinEditSize, 4<<20)
	requireRange(v, "keys", c.KeyCount, 1, 1_000_000)
	for index, path := range c.Children {
		v.requireValid(pathPattern.MatchString(path), fmt.Sprintf("children[%d]", index), path, "a path such as doc-1/comments")
	}
	requireRange(v, "child_share", c.ChildShare, 0, 1)
	requireRange(v, "delete_share", c.DeleteShare, 0, 1)
	v.requireValid(c.AppendShare >= 0 && c.AppendShare+c.DeleteShare <= 1, "append_share", c.AppendShare, "0 to 1 - delete_share")
	requireRange(v, "cursors_per_edit", c.CursorsPerEdit, 0, 100_000)
	requireRange(v, "gets_per_edit", c.GetsPerEdit, 0, 100_000)
	requireRange(v, "max_unanswered", c.MaxUnanswered, 1, 1_000_000)
	requireRange(v, "session_duration", c.SessionDuration, 0, maxDuration)
	requireRange(v, "connection_losses.interval", c.ConnectionLosses.Interval, 0, maxDuration)
	requireRange(v, "connection_losses.duration", c.ConnectionLosses.Duration, 0, maxDuration)
	requireRange(v, "handled_cursor_share", c.HandledCursorShare, 0, 1)
	requireRange(v, "compression_share", c.CompressionShare, 0, 1)
	requireRange(v, "no_echo_share", c.NoEchoShare, 0, 1)
	requireRange(v, "subprotocol_share", c.SubprotocolShare, 0, 1)
	requireRange(v, "slow_readers.share", c.SlowReaders.Share, 0, 1)
	requireRange(v, "slow_readers.pause", c.SlowReaders.Pause, time.Millisecond, maxDuration)
}

func (d Distribution) validateRange(v *validator, key string, low, high Quantity) {
	if d == NewConstant(d.Min) {
		requireRange(v, key, d.Min, low, high)
		return
	}
	requireRange(v, key+".min", d.Min, low, high)
	requireRange(v, key+".max", d.Max, max(d.Min, d.Mean), high)
	if d.Median != 0 || d.Mean != 0 {
		v.requireValid(d.Median > 0 && d.Median >= d.Min, key+".median", d.Median, "a positive value of at least min")
		requireRange(v, key+".mean", d.Mean, d.Median, high)
	}
}

func (e Event) validateFields(v *validator, w *Workload) {
	requireRange(v, "at", e.At, 0, w.Duration)
	switch e.Action {
	case ActionMove:
		v.requireValid(w.FindClass(e.Class) != nil, "class", e.Class, "the name of a class")
		requireRange(v, "rooms", e.RoomCount, 1, maxRoomCount)
		requireRange(v, "rate", e.Rate, 0, maxRate)
	case ActionDeploy:
		requireRange(v, "spares", e.SpareCount, 0, 1000)
		requireRange(v, "parallelism", e.Parallelism, 0, 1000)
		requireRange(v, "duration", e.Duration, 0, max(w.Duration-e.At, 0))
	case ActionSlowDisk:
		requireRange(v, "delay", e.Delay, time.Microsecond, time.Minute)
		requireRange(v, "duration", e.Duration, time.Millisecond, max(w.Duration-e.At, 0))
	case ActionStealCPU:
		v.requireValid(e.Node != "", "node", e.Node, `a node ID, or a pattern such as "host-*"`)
		requireRange(v, "share", e.Share, 0.01, 0.99)
		v.requireValid(e.Burst == 0 || e.Burst >= time.Millisecond && e.Burst <= time.Second, "burst", e.Burst, "1ms to 1s")
		requireRange(v, "duration", e.Duration, time.Millisecond, max(w.Duration-e.At, 0))
	case ActionDrain, ActionRestart, ActionKill, ActionPause:
		v.requireValid(e.Node != "", "node", e.Node, "a node ID such as host-0")
		v.requireValid(e.Duration != 0 || e.Action != ActionPause, "duration", e.Duration, "a positive duration")
		// The checks after the load assume that no fault is active.
		requireRange(v, "duration", e.Duration, 0, max(w.Duration-e.At, 0))
	default:
		v.requireValid(false, "action", e.Action, "move, drain, restart, deploy, kill, pause, slow-disk or steal-cpu")
	}
}
