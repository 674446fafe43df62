package yjs_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// copyState is the truth about a copy, in the history that the cluster continues.
type copyState string

const (
	copyLost    copyState = "" // A replica knows nothing of later copies.
	copyCurrent copyState = "current"
	copyEnded   copyState = "ended"
	copyForeign copyState = "foreign"
)

type modelCopy struct {
	content update.Update
	path    string
	cluster protocol.ClusterID
	// isLegacy says that the document began below format 6, and hasLegacyEnd that it first ended there too.
	isLegacy, hasLegacyEnd bool
}

// shardState is what a replica stores of one room, together with the states of the copies at that time.
type shardState struct {
	keys      *btree.Map[string, string]
	exists    bool
	epoch     protocol.Epoch
	history   protocol.RoomHistory
	tombstone *protocol.Tombstone
	remnant   *protocol.Provenance
	time      time.Time
	states    map[int]copyState
	// deletionCounts has the number of deletions of each path in the history that the shard continues.
	deletionCounts map[string]int
}

// orderingModel runs the real document, and the rules of the stores for fences, tombstones and remnants.
type orderingModel struct {
	shardState
	host            *documentHost
	paths           []string
	copies          []modelCopy
	replica, backup shardState
	recoveryCount   uint32
	// hasLostDeletion has the paths of which a recovery has lost a deletion.
	hasLostDeletion map[string]bool
	// actions are those of the current cluster.
	actions []string
}

func (s shardState) clone() shardState {
	s.keys, s.states, s.deletionCounts = s.keys.Copy(), maps.Clone(s.states), maps.Clone(s.deletionCounts)
	return s
}

func newShardState(now time.Time) shardState {
	return shardState{
		keys: new(btree.Map[string, string]), tombstone: new(protocol.Tombstone), time: now, states: map[int]copyState{}, deletionCounts: map[string]int{},
	}
}

// runInRoom calls work under a new epoch of the room, which it creates if necessary.
func (m *orderingModel) runInRoom(path string, work func(*documentHost)) {
	if !m.exists {
		m.exists, m.epoch = true, m.tombstone.Epoch
		m.history = protocol.RoomHistory{LostPeriods: m.history.LostPeriods, Provenance: m.tombstone.BuildProvenance(m.remnant)}
	}
	host, cluster := m.host, m.host.History.Cluster
	host.path, host.Store.Keys, host.Epoch, host.History = path, *m.keys.Copy(), m.epoch, new(m.history)
	host.History.Cluster = cluster
	host.CrashRoom()
	work(host)
	host.runEvent(protocol.Event{Kind: protocol.EventClose, Code: 1000})
	m.keys, m.epoch, m.history = host.Store.Keys.Copy(), host.Epoch, *host.History
}

func (m *orderingModel) endCopies(pathPrefix string) {
	for _, path := range m.paths {
		if strings.HasPrefix(path, pathPrefix) {
			m.deletionCounts[path]++
		}
	}
	for index, localCopy := range m.copies {
		if strings.HasPrefix(localCopy.path, pathPrefix) {
			m.states[index] = copyEnded
			m.copies[index].hasLegacyEnd = localCopy.hasLegacyEnd || m.host.Format < protocol.Format6
		}
	}
}

func (m *orderingModel) addCopy(path string, content update.Update) {
	m.runInRoom(path, func(host *documentHost) { content = host.requireCloseCode(0, content, "a new client was refused") })
	isLegacy := m.host.Format < protocol.Format6
	for index, earlier := range m.copies {
		isLegacy = isLegacy || earlier.isLegacy && earlier.path == path && m.states[index] == copyCurrent
	}
	m.states[len(m.copies)] = copyCurrent
	m.copies = append(m.copies, modelCopy{content: content, path: path, cluster: m.host.History.Cluster, isLegacy: isLegacy})
}

func (m *orderingModel) pruneRoom() {
	record := m.history.GetRootRecord()
	for _, key := range m.keys.Keys() {
		if !app.IsVisitKey([]byte(key)) {
			return
		}
		if value, _ := m.keys.Get(key); app.IsDeletionKey([]byte(key)) {
			var stored protocol.LifetimeRecord
			require.NoError(m.host.t, wire.Decode([]byte(value), &stored))
			record = record.MergePruned(stored, key == app.DeletionKeyPrefix)
		}
	}
	if remnant := m.tombstone.SelectRemnant(&m.history, record); m.exists && (remnant == nil || m.host.Format >= protocol.Format6) {
		m.tombstone = m.tombstone.ApplyPrune(&protocol.Command{Remnant: remnant}, &protocol.RoomHeader{Epoch: m.epoch})
		m.exists, m.remnant, m.keys = false, remnant, new(btree.Map[string, string])
	}
}

func (m *orderingModel) recoverFrom(replica shardState) {
	for path, count := range m.deletionCounts {
		m.hasLostDeletion[path] = m.hasLostDeletion[path] || count > replica.deletionCounts[path]
	}
	m.shardState = replica.clone()
	m.recoveryCount++
	now := m.host.Now
	fence := protocol.NewShardFence(protocol.ForcedRecovery{Shard: 1, Number: m.recoveryCount}, m.host.Format, now, time.Time{})
	m.tombstone = fence.FenceTombstone(m.tombstone)
	if fence.ClockEpoch == 0 {
		period := protocol.LostPeriod{StartTime: replica.time.UnixMilli(), EndTime: now.UnixMilli(), EpochPrefix: fence.Number}
		m.history.LostPeriods = append(slices.Clip(m.history.LostPeriods), period)
	}
	if m.exists {
		m.runInRoom("", func(host *documentHost) {
			host.editHeader(func(header *protocol.RoomHeader) { *header = fence.FenceHeader(*header) })
		})
	}
}

func (m *orderingModel) restoreBackup() {
	clockEpoch := protocol.NewClockEpoch(m.host.Now)
	if m.host.Format >= protocol.Format6 {
		m.tombstone = m.tombstone.ApplyRaise(&protocol.Command{NextEpoch: clockEpoch})
	}
	switch {
	case m.backup.keys.Len() > 0:
		m.runInRoom("", func(host *documentHost) { host.restoreKeys(m.backup.keys.Copy(), m.backup.epoch) })
		m.endCopies("")
	case m.host.Format < protocol.Format6:
	case !m.exists: // The backup returns the deletions that a recovery has lost.
		for index, state := range m.backup.states {
			if state == copyEnded && m.states[index] == copyLost {
				m.states[index] = copyEnded
			}
		}
	case m.epoch.IsCounted():
		m.runInRoom("", func(host *documentHost) {
			host.editHeader(func(header *protocol.RoomHeader) {
				header.ApplyCommand(&protocol.Command{Operation: protocol.OpRestore, NextEpoch: clockEpoch})
			})
		})
	}
}

func (m *orderingModel) replaceCluster(random *rand.Rand) {
	m.shardState, m.actions, m.recoveryCount = newShardState(m.host.Now), nil, 0
	clear(m.hasLostDeletion)
	m.host.Format = protocol.LatestFormat
	m.host.History = &protocol.RoomHistory{Cluster: protocol.NewClusterID(1, random.Uint32(), m.host.Format)}
	for index := range m.copies {
		m.states[index] = copyForeign
	}
	m.replica = m.clone()
}

var modelActions = []string{
	"edit", "edit", "visit", "sync", "delete", "delete", "delete root", "delete command", "prune", "prune", "prune",
	"replicate", "recover", "recover without loss", "back up", "restore", "upgrade", "replace cluster",
}

func (m *orderingModel) runAction(action, path string, random *rand.Rand) {
	m.host.Now = m.host.Now.Add(time.Minute)
	m.time, m.actions = m.host.Now, append(m.actions, action)
	switch action {
	case "edit":
		m.addCopy(path, decodeUpdate(m.host.t, encodeInsertion(uint64(1+len(m.copies)), 0, "a")))
	case "visit":
		m.addCopy(path, update.Update{})
	case "sync":
		if len(m.copies) > 0 {
			localCopy := m.copies[random.IntN(len(m.copies))]
			m.runInRoom(localCopy.path, func(host *documentHost) { host.syncCopy(localCopy.content) })
		}
	case "delete", "delete root":
		parent := map[string]string{"delete": strings.TrimSuffix(path, "/body")}[action]
		m.runInRoom(parent, deletionMethods["request"])
		m.endCopies(parent)
	case "delete command":
		if m.exists {
			m.runInRoom("", deletionMethods["command"])
			m.endCopies("")
		}
	case "prune":
		m.pruneRoom()
	case "replicate":
		m.replica = m.clone()
	case "recover":
		m.recoverFrom(m.replica)
	case "recover without loss":
		m.recoverFrom(m.shardState)
	case "back up":
		m.backup = m.clone()
	case "restore":
		m.restoreBackup()
	case "upgrade":
		m.host.Format = protocol.LatestFormat
	case "replace cluster":
		m.replaceCluster(random)
	}
}

// listAllowedCodes states the rule. 4409 is always safe, and is allowed only after the actions that can remove the evidence.
func (m *orderingModel) listAllowedCodes(index int) []int {
	cluster := m.host.History.Cluster
	hasRestored := slices.Contains(m.actions, "restore")
	switch m.states[index] {
	case copyCurrent:
		return []int{0}
	case copyEnded:
		// An older marker names no cluster, so it needs a record. Format 5 has none of a child, and pruning drops
		// those of children and of format 5.
		localCopy, hasPruned := m.copies[index], slices.Contains(m.actions, "prune")
		isChild := localCopy.path != ""
		mayLackRecord := localCopy.hasLegacyEnd && (isChild || hasPruned) || localCopy.isLegacy && isChild && hasPruned
		if localCopy.cluster == cluster && m.recoveryCount == 0 && !hasRestored && !mayLackRecord {
			return []int{yjs.CloseStale}
		}
		return []int{yjs.CloseStale, yjs.CloseUnordered}
	case copyLost:
		if !cluster.PredatesFormat6() && !hasRestored && !slices.Contains(m.actions, "prune") && !m.hasLostDeletion[m.copies[index].path] {
			return []int{0}
		}
		return []int{0, yjs.CloseUnordered}
	case copyForeign:
	}
	return []int{yjs.CloseUnordered}
}

// checkCopies connects with each copy, and undoes the effects.
func (m *orderingModel) checkCopies(message ...any) {
	for index, localCopy := range m.copies {
		saved := m.clone()
		m.runInRoom(localCopy.path, func(host *documentHost) {
			_, closeCode := host.syncCopy(localCopy.content)
			require.Contains(host.t, m.listAllowedCodes(index), closeCode, "copy %d is %q after %q", index, m.states[index], message)
		})
		m.shardState = saved
	}
}

func newOrderingModel(t *testing.T, rootType *roomd.Type, format protocol.Format) *orderingModel {
	host := newDocumentHost(t, rootType, "")
	host.Format, host.History = format, &protocol.RoomHistory{Cluster: protocol.NewClusterID(1, 0, format)}
	m := &orderingModel{shardState: newShardState(host.Now), host: host, paths: []string{""}, hasLostDeletion: map[string]bool{}}
	if rootType == treeType {
		m.paths = []string{"a/body", "a/body", "b/body"}
	}
	m.replica, m.backup = m.clone(), m.clone()
	return m
}

func TestCopiesAreOrderedInRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		format := []protocol.Format{protocol.FormatEpochPrefixes, protocol.LatestFormat}[seed/2%2]
		m := newOrderingModel(t, []*roomd.Type{documentType, treeType}[seed%2], format)
		steps := []string{"format " + string(rune('0'+format))}
		for index := range 12 {
			action, path := modelActions[random.IntN(len(modelActions))], m.paths[random.IntN(len(m.paths))]
			if index == 0 {
				action = "edit"
			}
			steps = append(steps, strings.TrimSpace(action+" "+path))
			m.runAction(action, path, random)
			m.checkCopies(strings.Join(steps, ", "))
		}
	}
}

// These histories once broke the rule, and are too long for the random ones to find reliably.
func TestCopiesAreOrderedInRecordedHistories(t *testing.T) {
	for _, history := range []string{
		"edit, recover, upgrade, sync, delete, prune",
		"upgrade, edit, delete, prune, back up, replace cluster, recover without loss, restore",
		"edit, replace cluster, sync, prune",
		"edit, upgrade, delete, prune",
		"edit, upgrade, delete command, prune",
		"upgrade, edit, replace cluster, sync, prune, delete root, prune",
		"upgrade, edit, delete, prune, back up, recover, restore",
	} {
		for _, rootType := range []*roomd.Type{documentType, treeType} {
			t.Run(rootType.Name+"/"+history, func(t *testing.T) {
				m, random := newOrderingModel(t, rootType, protocol.FormatEpochPrefixes), rand.New(rand.NewPCG(0, 0))
				for action := range strings.SplitSeq(history, ", ") {
					m.runAction(action, m.paths[0], random)
					m.checkCopies(action)
				}
			})
		}
	}
}
