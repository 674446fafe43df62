// Package hugepages moves the memory of a busy process to huge pages.
//
// An edit touches rooms, streams and sockets all over the heap, so many of its memory accesses also miss the TLB.
// This package collapses the 2 MiB blocks that are almost fully resident, from a goroutine of its own. Unlike
// MADV_HUGEPAGE, that never makes an event loop wait for compaction, and does not fill a sparse heap.
//
// The invariant is that a collapse adds at most a seventh to the resident memory of its block. For example, the runtime
// returns half of a block after a burst of joins, which splits its huge page. The block then keeps small pages
// until the heap has grown into it again. See journal/allocation.md.
package hugepages

import (
	"context"
	"time"
)

const (
	blockSize            = 2 << 20
	minResidentBlockSize = blockSize * 7 / 8

	// The interval between scans doubles while they collapse nothing.
	minScanInterval, maxScanInterval = 250 * time.Millisecond, 16 * time.Second
	// A process that uses less than minCoreShare of a core would not recover the cost of the copies.
	minCoreShare = 0.02
	// collapseShare limits the time of collapses, relative to the process's CPU time. A thread
	// that touches a block during its copy waits, so the collapses must not follow each other closely.
	collapseShare = 0.05
	// maxScanAge bounds the time in which the runtime can have released part of a block that was dense.
	maxScanAge = 2 * time.Second
)

// addressRange is the addresses from start up to end, exclusive.
type addressRange struct{ start, end uint64 }

// process is the operating system's interface to the current process.
type process interface {
	// getCPUTime returns the total of all threads.
	getCPUTime() time.Duration
	// listSmallPages returns the resident anonymous memory outside huge pages, in ascending order.
	listSmallPages() ([]addressRange, error)
	// collapseBlock copies the block at address to a huge page.
	collapseBlock(address uint64) error
}

// runScans returns when ctx ends, or with the error of a scan.
func runScans(ctx context.Context, p process) error {
	for interval := minScanInterval; ctx.Err() == nil; {
		previousCPUTime := p.getCPUTime()
		time.Sleep(interval)
		coreShare := float64(p.getCPUTime()-previousCPUTime) / float64(interval)
		interval = min(2*interval, maxScanInterval)
		if coreShare < minCoreShare {
			continue
		}
		ranges, err := p.listSmallPages()
		if err != nil {
			return err
		}
		if collapseBlocks(p, findDenseBlocks(ranges), min(coreShare, 1)*collapseShare) > 0 {
			interval = minScanInterval
		}
	}
	return nil
}

// collapseBlocks spends timeShare of the time in collapses. One fails if its block
// spans mappings or no huge page is available, and a later scan then finds the block again.
func collapseBlocks(p process, addresses []uint64, timeShare float64) (collapsedCount int) {
	scanTime := time.Now()
	for _, address := range addresses {
		start := time.Now()
		if start.Sub(scanTime) >= maxScanAge {
			break
		}
		if p.collapseBlock(address) == nil {
			collapsedCount++
		}
		time.Sleep(min(time.Duration(float64(time.Since(start))*(1/timeShare-1)), maxScanInterval))
	}
	return collapsedCount
}

// findDenseBlocks returns the addresses of the blocks of which ranges cover at least minResidentBlockSize.
func findDenseBlocks(ranges []addressRange) (addresses []uint64) {
	var block, residentSize uint64
	for _, r := range ranges {
		for r.start < r.end {
			if nextBlock := r.start / blockSize * blockSize; nextBlock != block {
				block, residentSize = nextBlock, 0
			}
			size := min(r.end, block+blockSize) - r.start
			if residentSize < minResidentBlockSize && residentSize+size >= minResidentBlockSize {
				addresses = append(addresses, block)
			}
			residentSize += size
			r.start += size
		}
	}
	return addresses
}
