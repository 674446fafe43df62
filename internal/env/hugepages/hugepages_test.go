package hugepages

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyDenseBlocksAreFound(t *testing.T) {
	const eighth = blockSize / 8
	for name, test := range map[string]struct {
		ranges   []addressRange
		expected []uint64
	}{
		"unaligned range":  {[]addressRange{{4 * eighth, 28 * eighth}}, []uint64{blockSize, 2 * blockSize}},
		"one gap":          {[]addressRange{{8 * eighth, 10 * eighth}, {11 * eighth, 16 * eighth}}, []uint64{blockSize}},
		"one page missing": {[]addressRange{{8 * eighth, 15*eighth - 4096}}, nil},
		"adjacent ranges":  {[]addressRange{{8 * eighth, 15 * eighth}, {15 * eighth, 16 * eighth}}, []uint64{blockSize}},
		"two sparse":       {[]addressRange{{8 * eighth, 12 * eighth}, {16 * eighth, 20 * eighth}}, nil},
	} {
		require.Equal(t, test.expected, findDenseBlocks(test.ranges), name)
	}
}

// testProcess uses coreShare of a core, and has blockCount dense blocks, each of which takes 1 ms to collapse.
type testProcess struct {
	start                     time.Time
	coreShare                 float64
	collapseError             error
	blockCount                uint64
	collapsedCount, scanCount int
}

func (p *testProcess) getCPUTime() time.Duration {
	return time.Duration(p.coreShare * float64(time.Since(p.start)))
}

func (p *testProcess) listSmallPages() ([]addressRange, error) {
	p.scanCount++
	return []addressRange{{uint64(p.collapsedCount) * blockSize, p.blockCount * blockSize}}, nil
}

func (p *testProcess) collapseBlock(uint64) error {
	time.Sleep(time.Millisecond)
	if p.collapseError == nil {
		p.collapsedCount++
	}
	return p.collapseError
}

func runForOneMinute(t *testing.T, p *testProcess) *testProcess {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		p.start = time.Now()
		require.NoError(t, runScans(ctx, p))
	})
	return p
}

func TestIdleProcessIsNotScanned(t *testing.T) {
	require.Zero(t, runForOneMinute(t, &testProcess{coreShare: 0.01, blockCount: 10}).scanCount)
}

func TestScansBecomeRareWhenTheyCollapseNothing(t *testing.T) {
	p := runForOneMinute(t, &testProcess{coreShare: 0.5, blockCount: 10})
	require.Equal(t, 10, p.collapsedCount)
	require.LessOrEqual(t, p.scanCount, 11)

	p = runForOneMinute(t, &testProcess{coreShare: 0.5, blockCount: 10, collapseError: errors.New("no huge page")})
	require.LessOrEqual(t, p.scanCount, 11)
}

func TestCollapsesTakeAShareOfTheCPUTime(t *testing.T) {
	p := runForOneMinute(t, &testProcess{coreShare: 0.16, blockCount: 5000})
	require.InEpsilon(t, 60_000*0.16*collapseShare, p.collapsedCount, 0.15)
}
