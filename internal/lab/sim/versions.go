package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/lab/probe/proberoom"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// versionCount is the number of rooms with schema 0, and of new copies.
	versionCount = 12
	// largeEntrySize gives a copy several parts.
	largeEntrySize   = 64 << 10
	oldVersionPrefix = "versioned/old-"
)

// versionClient restores children from rooms that are receiving a copy or being migrated at that moment. It verifies
// that no handler sees a part of the entries, that only a source without a whole copy is missing, and that each restore ends.
type versionClient struct {
	sim  *simulation
	loop env.Loop
	// schema is that of the hosts that start from now on.
	schema uint32
	// acknowledged has the sources of the restores that have committed, and hasResult those whose result a handler has seen.
	acknowledged []string
	hasResult    map[string]bool
	successCount int
	defect       error
}

// storeOldVersions writes rooms with schema 0, and then restarts the hosts with schema 1. It reports whether that has succeeded.
func (c *versionClient) storeOldVersions() bool {
	c.loop, c.hasResult = c.sim.world.NewProcess("versions"), map[string]bool{}
	storedCount := 0
	for index := range versionCount {
		c.sendCommand(fmt.Sprint(oldVersionPrefix, index), proberoom.VersionedCommand{EntrySize: 1}, func() { storedCount++ })
	}
	c.sendCommand("versioned/template", proberoom.VersionedCommand{EntrySize: largeEntrySize}, func() { storedCount++ })
	if !c.sim.waitUntil("the old versions are stored", func() bool { return storedCount > versionCount }) {
		return false
	}
	c.schema = 1
	for _, host := range c.sim.cluster.listMachines(protocol.RoleHost) {
		host.killProcess()
		host.startProcess()
	}
	return c.sim.waitUntil("the hosts have the new schema", c.sim.cluster.isHealthy)
}

// sendCommand calls done, which may be nil, if the request succeeds.
func (c *versionClient) sendCommand(room string, command proberoom.VersionedCommand, done func()) {
	body, _ := json.Marshal(command) // Its fields always encode.
	probe.RequestJSON(c.loop, c.sim.cluster.listAddresses(protocol.RoleGateway), http.MethodPost, "/rooms/"+room, body, func(_ struct{}, err error) {
		if err == nil && done != nil {
			done()
		}
	})
}

func (c *versionClient) isReady() bool { return true }

func (c *versionClient) beginLoad() {
	for index := range versionCount {
		c.loop.AfterFunc(faultPhaseDuration*time.Duration(index)/(2*versionCount), func() {
			copyAddress, oldAddress := fmt.Sprint("versioned/copy-", index), fmt.Sprint(oldVersionPrefix, index)
			c.sendCommand("versioned/template", proberoom.VersionedCommand{CopyAddress: copyAddress}, func() { c.restoreChildSoon(copyAddress) })
			if index%2 == 0 { // The others have not begun their migration.
				c.sendCommand(oldAddress, proberoom.VersionedCommand{}, nil)
			}
			c.restoreChildSoon(oldAddress)
		})
	}
}

func (c *versionClient) restoreChildSoon(sourceRoom string) {
	source := sourceRoom + "/" + proberoom.VersionedChild
	c.loop.AfterFunc(time.Duration(c.loop.Rand().Int64N(int64(4*c.sim.cluster.shape.networkLatency.Max))), func() {
		c.sendCommand(fmt.Sprint("versioned/restored-", c.loop.Rand().IntN(4)), proberoom.VersionedCommand{RestoreAddress: source}, func() {
			c.acknowledged = append(c.acknowledged, source)
		})
	})
}

// ReportDefect implements [proberoom.VersionedObserver].
func (c *versionClient) ReportDefect(defect error) { c.defect = cmp.Or(c.defect, defect) }

// ReportResult implements [proberoom.VersionedObserver].
func (c *versionClient) ReportResult(result roomd.CopyResult) {
	c.hasResult[result.Address] = true
	mayBeMissing := result.IsRestore && !strings.HasPrefix(result.Address, oldVersionPrefix)
	switch {
	case result.Err == nil:
		c.successCount++
	case !mayBeMissing || !errors.Is(result.Err, roomd.ErrNotFound):
		c.ReportDefect(fmt.Errorf("the copy with the address %s has failed: %w", result.Address, result.Err))
	}
}

func (c *versionClient) isDone() bool {
	return !slices.ContainsFunc(c.acknowledged, func(source string) bool { return !c.hasResult[source] })
}

func (c *versionClient) verifyHistory() error {
	c.sim.versionCopyCount = c.successCount
	return c.defect
}
