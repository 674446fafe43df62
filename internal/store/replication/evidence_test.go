package replication

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// evidenceRun has the production trackers of the store a and its peer b, and one production witness.
// Beside them it keeps what each memory should prove, in the terms of the restart model.
type evidenceRun struct {
	random   *rand.Rand
	peer     *continuity.Tracker
	witness  *witness.Witness
	machines [2]evidenceMachine
	// disk and oldDisk are the ends of the logs of the last two processes.
	disk, oldDisk protocol.LogMark
	isForced      bool
}

type evidenceMachine struct {
	memory continuity.Buffer
	mark   protocol.LogMark
	// These say that the memory's tokens should be valid.
	hasPeerToken, hasWitnessToken bool
}

// outageEvent happens while the store is stopped.
type outageEvent string

const (
	noEvent        outageEvent = "none"
	peerRestart    outageEvent = "peer restart"
	witnessRestart outageEvent = "witness restart"
	forcedRecovery outageEvent = "forced recovery"
)

// evidenceStep is one process of the store.
type evidenceStep struct {
	precedingEvent outageEvent
	machineIndex   int
	usesOldDisk    bool
	// becomesVerified says that the process recovers, with or without proof, before it ends.
	becomesVerified bool
}

func listEvidenceSteps() (steps []evidenceStep) {
	for _, event := range []outageEvent{noEvent, peerRestart, witnessRestart, forcedRecovery} {
		for machineIndex := range 2 {
			for _, usesOldDisk := range []bool{false, true} {
				steps = append(steps, evidenceStep{event, machineIndex, usesOldDisk, false}, evidenceStep{event, machineIndex, usesOldDisk, true})
			}
		}
	}
	return steps
}

func TestEverySequenceOfThreeRestartsHasProofExactlyAsInTheModel(t *testing.T) {
	t.Parallel()
	steps, proofCount := listEvidenceSteps(), 0
	for _, first := range steps {
		for _, second := range steps {
			for _, third := range steps {
				run := evidenceRun{random: rand.New(rand.NewPCG(1, 1))}
				run.applyEvent(peerRestart)
				run.applyEvent(witnessRestart)
				sequence := []evidenceStep{{precedingEvent: noEvent, becomesVerified: true}, first, second, third}
				for index, step := range sequence {
					hasProof, expected := run.runProcess(step)
					if hasProof != expected {
						t.Fatalf("hasProof=%v after %+v", hasProof, sequence[:index+1])
					}
					if hasProof {
						proofCount++
					}
				}
			}
		}
	}
	require.Positive(t, proofCount)
}

func (e *evidenceRun) openTracker(memory continuity.Memory, disk protocol.LogMark) *continuity.Tracker {
	return continuity.Open(memory, disk, e.random.Uint64(), witnessAddresses[:1], e.random, slog.New(slog.DiscardHandler))
}

func (e *evidenceRun) applyEvent(event outageEvent) {
	switch event {
	case noEvent:
	case peerRestart:
		e.peer = e.openTracker(nil, protocol.LogMark{})
		e.machines[0].hasPeerToken, e.machines[1].hasPeerToken = false, false
	case witnessRestart:
		e.witness = witness.New(e.random)
		e.machines[0].hasWitnessToken, e.machines[1].hasWitnessToken = false, false
	case forcedRecovery:
		e.witness.Attest("survivor", protocol.DiskHistory{Generations: protocol.Generations{1}})
		e.isForced = true
	}
}

func (e *evidenceRun) runProcess(step evidenceStep) (hasProof, expected bool) {
	e.applyEvent(step.precedingEvent)
	disk := e.disk
	if step.usesOldDisk {
		disk = e.oldDisk
	}
	machine, other := &e.machines[step.machineIndex], &e.machines[1-step.machineIndex]
	other.hasPeerToken, other.hasWitnessToken = false, false
	if disk != machine.mark {
		machine.hasPeerToken, machine.hasWitnessToken = false, false
	}
	expected = machine.hasPeerToken && machine.hasWitnessToken && !e.isForced

	tracker := e.openTracker(&machine.memory, disk)
	machine.mark = protocol.LogMark{Lineage: tracker.GetLineage(), Sequence: disk.Sequence + 1}
	tracker.RecordSync(machine.mark.Sequence)
	e.oldDisk, e.disk = e.disk, machine.mark

	r := newModelState(withProductionRules, 0).collectReports(0, 1<<1)
	report := r.reports["b"]
	report.Query.Lineage = tracker.GetLineage()
	e.peer.FillReport("a", report)
	tracker.OnAttestation(witnessAddresses[0], new(e.witness.Attest("a", tracker.GetHistory())))
	if step.becomesVerified && !e.isForced {
		tracker.OnHeartbeat("b", &protocol.PeerHeartbeat{Session: report.Session, LineageToken: report.LineageToken})
		tracker.RecordVerified([]continuity.Replica{{ID: r.self.ID, Members: r.initial.Replicas}})
		machine.hasPeerToken, machine.hasWitnessToken = true, true
	}
	return r.evaluateProof(tracker) == proofComplete, expected // the tokens that it has just recorded must not count
}
