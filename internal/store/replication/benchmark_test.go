package replication

import (
	"testing"
	"time"
)

// BenchmarkIdleSecond measures the CPU that three stores with 1,024 idle shards use per second, without system calls.
func BenchmarkIdleSecond(b *testing.B) {
	cluster := startCluster(b, 3, 1024, 3)
	for b.Loop() {
		cluster.world.RunFor(time.Second)
	}
}

// BenchmarkCommit measures the CPU that three stores use for one unbatched entry, without system calls.
func BenchmarkCommit(b *testing.B) {
	cluster, leader, _, _ := startTriple(b)
	b.ReportAllocs()
	for b.Loop() {
		proposal := leader.propose(0)
		cluster.world.RunUntil(time.Second, func() bool { return proposal.isApplied })
	}
}
