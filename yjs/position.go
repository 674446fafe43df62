package yjs

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// From stored format 6 on, each copy also has the [protocol.RoomPosition] at which its marker was created, and a tag of the cluster.
// A state vector shows only lengths, so these are in those of four more ranges of collected operations: two for the epoch,
// one for the deletion count, and one for the tag. Their client IDs differ from the marker's in the upper three bits.
const (
	positionRangeCount = 4
	// positionDigitBits is what one length holds. Its remaining low bits make it differ from each form of a marker.
	positionDigitBits   = 27
	positionPaddingBits = 3
	maxPositionDigit    = 1<<positionDigitBits - 1
)

// getPositionClient returns the client ID of the range with index, and is its own inverse.
func getPositionClient(markerClient uint64, index int) uint64 {
	return markerClient ^ uint64(index+1)<<29
}

// getClusterTag returns a digit from the random bits of the ID of the cluster that runs object.
func getClusterTag(object roomd.Object) uint64 {
	_, history := engine.Object(object).DescribeRoom()
	return uint64(history.Cluster) >> 2 & maxPositionDigit
}

// hasPosition is false for a marker from before stored format 6.
func (m *marker) hasPosition() bool { return m.position.Epoch != 0 }

func (m *marker) buildPositionRanges() update.Update {
	epoch := uint64(m.position.Epoch)
	digits := [positionRangeCount]uint64{
		epoch & maxPositionDigit, epoch >> positionDigitBits, min(m.position.DeletionCount, maxPositionDigit), m.clusterTag,
	}
	var ranges [positionRangeCount]update.Update
	for index, digit := range digits {
		length := m.skipMarkerLengths(minMarkerLength + digit<<positionPaddingBits)
		ranges[index] = newCollectedUpdate(update.Range{ID: update.ID{Client: getPositionClient(m.Client, index)}, Length: length})
	}
	return update.Merge(ranges[:]...)
}

// skipMarkerLengths returns the first length from minLength on that is not that of a marker or of a retired one.
func (m *marker) skipMarkerLengths(minLength uint64) uint64 {
	for m.hasAddressLength(minLength) || m.hasAddressLength(minLength-1) {
		minLength++
	}
	return minLength
}

// decodePosition returns the position and the cluster tag of the marker with markerClient in a copy with vector.
func decodePosition(vector update.StateVector, markerClient uint64) (_ protocol.RoomPosition, clusterTag uint64, isFound bool) {
	var digits [positionRangeCount]uint64
	for index := range digits {
		length := vector[getPositionClient(markerClient, index)]
		if length < minMarkerLength || length >= 2*minMarkerLength {
			return protocol.RoomPosition{}, 0, false
		}
		digits[index] = (length - minMarkerLength) >> positionPaddingBits
	}
	return protocol.RoomPosition{Epoch: protocol.Epoch(digits[1]<<positionDigitBits | digits[0]), DeletionCount: digits[2]}, digits[3], true
}
