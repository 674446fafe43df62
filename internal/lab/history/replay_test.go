package history

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSuspensionKeepsEveryRuleAndPausesTheTimeLimits(t *testing.T) {
	const (
		edit    = "join 1; join 2; put 1 id=1 key=a value=1; "
		cursors = "join 1; join 2; send-cursor 2 id=4; send-cursor 2 id=5; cursor 1 peer=2 id=5; "
		suspend = "suspend 1 code=1006; "
		replay  = suspend + "resume 1; "
		ack     = "ack 1 id=1 version=1"
	)
	for script, rule := range map[string]string{
		edit + suspend + "wait 20s; resume 1; " + ack:                   "",
		edit + "wait 11s; " + replay + ack:                              "long-pause",
		edit + replay + "wait 11s; " + ack:                              "long-pause",
		edit + "suspend 1 code=1008; resume 1; " + ack:                  "close-code",
		edit + ack + "; " + replay + ack:                                "version-repeat",
		edit + suspend + "leave 2 peer=1; resume 1; " + ack:             "resume-after-leave",
		cursors + replay + "cursor 1 peer=2 id=5":                       "",
		cursors + replay + "cursor 1 peer=2 id=4":                       "", // Only the lost gateway may have had the later value.
		cursors + replay + "cursor 1 peer=2 id=5; cursor 1 peer=2 id=5": "cursor-order",
	} {
		report := Check(parseScript(t, script), Options{})
		if rule == "" {
			assert.NoError(t, report.Err(), script)
			assert.Equal(t, 1, report.ResumeCount)
		} else {
			assert.ErrorContains(t, report.Err(), rule, script)
		}
	}
}
