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

func TestResentFrameWaitsForTheOwnerOfItsWelcomeWithTheStallTimeout(t *testing.T) {
	const (
		resume  = "join 1; put 1 id=1 key=a value=1; suspend 1 code=1013; resume 1; "
		welcome = "handoff-end 1 epoch=2; "
		ack     = "ack 1 id=1 version=1 "
	)
	for script, rule := range map[string]string{
		resume + welcome + "wait 9s; " + ack + "epoch=2":                        "",
		resume + welcome + "wait 11s; " + ack + "epoch=2":                       "long-pause",
		resume + welcome + "wait 3s; " + ack + "epoch=3":                        "long-handoff",
		resume + welcome + "handoff-end 1 epoch=3; wait 3s; " + ack + "epoch=3": "long-handoff",
		resume + "wait 3s; " + welcome + ack + "epoch=2":                        "long-handoff",
	} {
		if err := Check(parseScript(t, script), Options{}).Err(); rule == "" {
			assert.NoError(t, err, script)
		} else {
			assert.ErrorContains(t, err, rule, script)
		}
	}
}
