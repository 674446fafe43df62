package history

import "time"

// downtime lists the disjoint intervals, in order, in which a gateway did not run or a socket's network path failed.
type downtime []interval

// interval has the end never while it lasts.
type interval struct {
	start, end time.Duration
}

// observeRecord begins an interval at record if isDown is set, and otherwise ends one.
func (d downtime) observeRecord(record *Record, isDown bool) downtime {
	var previousEnd time.Duration
	if len(d) > 0 {
		previousEnd = d[len(d)-1].end
	}
	switch wasDown := previousEnd == never; {
	case isDown && !wasDown:
		return append(d, interval{max(record.Time-record.Age, previousEnd), never})
	case !isDown && wasDown:
		d[len(d)-1].end = record.Time
	}
	return d
}

// findEnd returns the end of the interval that contains instant, or instant itself if none does.
func (d downtime) findEnd(instant time.Duration) time.Duration {
	for _, down := range d {
		if down.start <= instant && instant < down.end {
			return down.end
		}
	}
	return instant
}

func (d downtime) sumOverlap(start, end time.Duration) (total time.Duration) {
	for _, down := range d {
		total += max(min(down.end, end)-max(down.start, start), 0)
	}
	return total
}

// sumOverlapOutside is like sumOverlap, without the time that excluded covers too.
func (d downtime) sumOverlapOutside(excluded downtime, start, end time.Duration) time.Duration {
	total := d.sumOverlap(start, end)
	for _, down := range excluded {
		total -= d.sumOverlap(max(down.start, start), min(down.end, end))
	}
	return total
}
