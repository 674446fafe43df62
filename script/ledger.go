package script

import (
	"sync/atomic"

	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// heapLedger divides a runtime's heap among its rooms, and frees the cycles of those that have left. Only the runtime's holder uses it.
//
// Invariant: the sizes of the accounts sum to at most what the last collection of cycles left above baseSize.
// Growth since then can be garbage, so it is only a claim. It is at most a third of the heap.
//
// For example, the turns of rooms A and B each grow the heap by 3 MiB, and a collection then finds that 2 MiB
// have survived. Each is charged 1 MiB. When A hibernates, what its instances do not free at once is due for a collection.
type heapLedger struct {
	vm *quickjs.VM
	// baseSize is the heap with the script and no room.
	baseSize int
	accounts map[*heapAccount]bool
	// threshold is the engine's, until a collection replaces that.
	threshold int
	// abandonedSize is what closed accounts have left in the heap since the last collection.
	abandonedSize int
}

type heapAccount struct {
	// size is also read by the room's host.
	size      atomic.Int64
	claimSize int
}

func newHeapLedger(vm *quickjs.VM) *heapLedger {
	l := &heapLedger{vm: vm, baseSize: vm.GetHeapSize(), accounts: map[*heapAccount]bool{}}
	l.setThreshold(l.baseSize)
	return l
}

// setThreshold makes it odd. The engine's own are even, so even a collection that leaves the same size is noticed.
func (l *heapLedger) setThreshold(liveSize int) {
	l.threshold = (liveSize + liveSize/2) | 1
	l.vm.SetCollectionThreshold(l.threshold)
}

func (l *heapLedger) openAccount(account *heapAccount) { l.accounts[account] = true }

// recordGrowth follows work for account, before which the heap had startSize.
func (l *heapLedger) recordGrowth(account *heapAccount, startSize int) {
	size := l.vm.GetHeapSize()
	if threshold := l.vm.GetCollectionThreshold(); threshold != l.threshold {
		liveSize := min(size, threshold/3*2)
		account.claimSize += max(0, max(l.threshold, liveSize)-startSize)
		l.settleClaims(liveSize)
		account.claimSize = size - liveSize
		return
	}
	if account.claimSize += size - startSize; account.claimSize < 0 {
		account.size.Store(max(0, account.size.Load()+int64(account.claimSize)))
		account.claimSize = 0
	}
	if size+size/2 < l.threshold {
		l.setThreshold(size)
	}
}

// closeAccount follows the recordGrowth for freeing the account's instances.
func (l *heapLedger) closeAccount(account *heapAccount) {
	delete(l.accounts, account)
	l.abandonedSize += int(account.size.Load()) + account.claimSize
	if l.abandonedSize > l.vm.GetHeapSize()/4 {
		l.vm.CollectCycles()
		l.settleClaims(l.vm.GetHeapSize())
	}
}

// settleClaims follows a collection that left liveSize.
func (l *heapLedger) settleClaims(liveSize int) {
	var totalSize, totalClaim float64
	for account := range l.accounts {
		totalSize, totalClaim = totalSize+float64(account.size.Load()), totalClaim+float64(account.claimSize)
	}
	roomsSize := float64(max(0, liveSize-l.baseSize))
	sizeFactor := min(1, roomsSize/max(totalSize, 1))
	claimFactor := min(1, max(0, roomsSize-totalSize)/max(totalClaim, 1))
	for account := range l.accounts {
		account.size.Store(int64(float64(account.size.Load())*sizeFactor + float64(account.claimSize)*claimFactor))
		account.claimSize = 0
	}
	l.abandonedSize = 0
	l.setThreshold(liveSize)
}
