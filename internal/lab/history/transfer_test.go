package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTransferKeepsEveryRuleAndLimitsTheTotalWait(t *testing.T) {
	const (
		edit     = "join 1; join 2; put 1 id=1 key=a value=1; "
		transfer = "connection-end 1; transfer 1; "
		ack      = "ack 1 id=1 version=1 epoch=2"
	)
	for script, rule := range map[string]string{
		edit + transfer + ack: "",
		edit + "wait 6s; connection-end 1; wait 1900ms; transfer 1; wait 1900ms; " + ack:        "",
		edit + "wait 9s; connection-end 1; wait 1900ms; transfer 1; wait 1900ms; " + ack:        "long-lag",
		edit + strings.Repeat("wait 2s; "+transfer, 6) + "ack 1 id=1 version=1":                 "long-lag",
		edit + "wait 11s; " + transfer + ack:                                                    "long-pause",
		edit + "connection-end 1; wait 3s; transfer 1; " + ack:                                  "long-transfer",
		edit + "connection-end 1; wait 3s; close 1 code=1006":                                   "long-transfer",
		edit + transfer + "wait 3s; " + ack:                                                     "long-handoff",
		edit + ack + "; " + transfer + ack:                                                      "version-repeat",
		edit + "send-cursor 2 id=5; cursor 1 peer=2 id=5; " + transfer + "cursor 1 peer=2 id=5": "cursor-order",
	} {
		report := Check(parseScript(t, script), Options{})
		if rule == "" {
			assert.NoError(t, report.Err(), script)
			assert.Equal(t, 1, report.TransferCount)
		} else {
			assert.ErrorContains(t, report.Err(), rule, script)
		}
	}
}
