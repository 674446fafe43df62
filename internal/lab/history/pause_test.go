package history

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSharedDelayExcusesOnlyItsOwnLength(t *testing.T) {
	const edit, ack = "join 1; put 1 id=1 key=a value=1; ", "; ack 1 id=1 version=1 epoch=2"
	for script, isExcused := range map[string]bool{
		edit + "wait 4s; shared-delay 1 age_ms=2000" + ack:                                      true,
		edit + "wait 4s; shared-delay 1 age_ms=1500" + ack:                                      false,
		edit + "wait 2s; shared-delay 1 age_ms=1000; wait 2s; shared-delay 1 age_ms=1000" + ack: false,
		edit + "wait 1s; shared-delay 1 age_ms=5000; wait 3s" + ack:                             false,
		edit + "path-down 1; wait 1s; path-up 1; shared-delay 1 age_ms=1000; wait 3s" + ack:     false,
	} {
		report := Check(parseScript(t, "wait 10s; "+script), Options{})
		assert.Equal(t, isExcused, report.Err() == nil, script)
		assert.Equal(t, isExcused, report.ExcusedSocketCount == 1, script)
	}
}

func TestReadDelayExcusesOnlyAFrameThatArrivedInTime(t *testing.T) {
	const edit, ack = "join 1; put 1 id=1 key=a value=1; ", "; ack 1 id=1 version=1 epoch=2 "
	for script, isExcused := range map[string]bool{
		edit + "wait 4s" + ack + "read_delay_ms=2000":                                  true,
		edit + "wait 4s" + ack + "read_delay_ms=1500":                                  false,
		edit + "wait 4s; shared-delay 1 age_ms=1500" + ack + "read_delay_ms=1500":      false,
		edit + "wait 5s" + ack + "read_delay_ms=2000 transfer_seconds=2":               false,
		edit + "wait 4s; close 1 code=1013 detail=handoff_timeout read_delay_ms=2000":  true,
		edit + "wait 30s; close 1 code=1006 read_delay_ms=30000":                       false,
		edit + "path-down 1; wait 1s; path-up 1; wait 3s" + ack + "read_delay_ms=1000": false,
	} {
		report := Check(parseScript(t, script), Options{})
		assert.Equal(t, isExcused, report.Err() == nil, script)
		assert.Equal(t, isExcused, report.ExcusedSocketCount == 1, script)
	}
}

func TestLongPauseListsTheEventsOfItsPathAndSamplesExcuseNothing(t *testing.T) {
	room := NewRoom("room", Options{}, func(*Edit) {})
	for _, record := range parseScript(t, `join 1; path-sample 1; put 1 id=1 key=a value=1; path-down 1; wait 5s; handoff-end 1 epoch=2;
		path-up 1; path-sample 1; wait 3s; ack 1 id=1 version=1 epoch=2`) {
		room.Observe(&record)
	}
	violations := room.Finish().ListCounterexamples()
	require.Len(t, violations, 1)
	var kinds []Kind
	for _, record := range violations[0].Records {
		kinds = append(kinds, record.Kind)
	}
	assert.Equal(t, []Kind{KindSnapshot, KindSendEdit, KindPathDown, KindHandoffEnd, KindPathUp, KindPathSample, KindAck}, kinds)
}

func TestEditThatAnInputDelayHeldBeyondAHandoffHasTheLongerLimit(t *testing.T) {
	const outage = "join 1; put 1 id=1 key=a value=1; path-down 1; wait 8s; handoff-end 1 epoch=2; "
	const delay, ack = "input-delay 1 age_ms=9000; wait 3s; path-up 1; input-resume 1; ", "; ack 1 id=1 version=1 epoch=2"
	for script, isValid := range map[string]bool{
		outage + delay + "wait 4s" + ack:             true,
		outage + delay + "wait 11s" + ack:            false,
		outage + "wait 3s; path-up 1; wait 4s" + ack: false,
	} {
		assert.Equal(t, isValid, Check(parseScript(t, "wait 10s; "+script), Options{}).Err() == nil, script)
	}
}
