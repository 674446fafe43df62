package broadcastlog

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLogKeepsEntryUntilItsReadersHavePassedIt(t *testing.T) {
	const entrySize = 64
	var log Log[string]
	early := log.AddReader()
	log.AppendEntry("", entrySize)
	late := log.AddReader()
	log.AppendEntry("", entrySize)
	assert.Equal(t, 2*entrySize, log.CountBytesFrom(early))
	assert.Zero(t, log.TrimEntries())

	log.RemoveReader(early)
	assert.Equal(t, entrySize, log.TrimEntries())
	assert.Equal(t, entrySize, log.CountBytesFrom(late))
	assert.Zero(t, log.CountBytesFrom(log.AdvanceReader(late)))
	assert.Equal(t, entrySize, log.TrimEntries())
}
