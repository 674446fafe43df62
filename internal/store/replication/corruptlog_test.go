package replication

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// distinctValue and its successors occur in no header of the log.
const distinctValue = 0x0123456789abcdef

// corruptLoggedValue flips a bit of the batch that has value.
func (s *testStore) corruptLoggedValue(value uint64) {
	for _, name := range s.listLogSegments() {
		data, err := s.disk.log.UnsafeGetFileDataBuffer(logDirectory + "/" + name)
		require.NoError(s.cluster.t, err)
		if offset := bytes.Index(data, binary.LittleEndian.AppendUint64(nil, value)); offset >= 0 {
			data[offset] ^= 1
			return
		}
	}
	s.cluster.t.Fatalf("the log of %s lacks the value %d", s.id, value)
}

func TestConfirmationDoesNotVouchForACorruptLog(t *testing.T) {
	cluster, corrupt, absent, lagging := startTripleWithTokens(t)
	cluster.setWitnessesUnresponsive(true) // Their records lag.
	lagging.powerOff()
	cluster.lastValue = distinctValue
	cluster.commitValues(0, 1)
	corrupt.node.appendStartupRecord() // It stands for a later batch of another shard.
	cluster.world.RunFor(10 * time.Millisecond)
	corrupt.powerOff()
	absent.powerOff()
	corrupt.corruptLoggedValue(cluster.lastValue)
	cluster.setWitnessesUnresponsive(false)
	lagging.start()

	for range 2 { // The checkpoint releases the corrupt segment.
		corrupt.start()
		cluster.confirmDisks()
		cluster.requireWait(corrupt, "the log of this store is corrupt")
		require.NotContains(t, corrupt.getStatus(0).WaitReason, "confirm-disks")
		cluster.checkpointStores()
		corrupt.kill()
	}
	cluster.healAll()
	cluster.waitUntilSettled()

	absent.powerOff()
	corrupt.restartWithDisk(corrupt.disk)
	cluster.confirmDisks()
	cluster.commitValues(0, 1) // The replica has caught up, so the corruption no longer matters.
}
