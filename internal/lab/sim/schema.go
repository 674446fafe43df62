package sim

import (
	"github.com/mabrook-studio/roomd/internal/lab/schemaroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// schemaLedger checks the schema of one room:
//
//   - A host commits only to a room whose schema it reads, and never gives it a higher one than its own.
//   - Only a canary host lowers the schema.
//   - While the regular hosts cannot read the room, no host releases it. An abort could not find it.
type schemaLedger struct {
	// schemas has the room's schema after each acknowledged commit.
	schemas map[uint64]uint32
}

// observeSchema follows the success of a command from host.
func (l *ledger) observeSchema(command *protocol.Command, result *protocol.Result, host *machine) {
	if host == nil || host.schemaOptions == nil || l.room.Type() != schemaroom.TypeName {
		return
	}
	if l.schemas == nil {
		l.schemas = map[uint64]uint32{}
	}
	switch hostSchema := host.schemaOptions.Schema; command.Operation {
	case protocol.OpAcquire:
		l.schemas[result.Header.CommitSeq] = result.Header.Metadata.Schema
	case protocol.OpCommit:
		previous, isKnown := l.schemas[command.CommitSeq-1]
		schema := previous
		if command.Batch.Metadata != nil {
			schema, isKnown = command.Batch.Metadata.Schema, true
		}
		if max(previous, schema) > hostSchema || schema < previous && !host.isCanary {
			l.sim.recordViolation("%s: %s, with schema %d, took the room from schema %d to %d", l.room, host.name, hostSchema, previous, schema)
		}
		if isKnown {
			l.schemas[command.CommitSeq] = schema
		}
	case protocol.OpRelease:
		if schema := l.schemas[command.CommitSeq]; schema > l.sim.cluster.getRegularSchema() {
			l.sim.recordViolation("%s: %s released the room with schema %d, which no regular host reads", l.room, host.name, schema)
		}
	}
}

func (c *cluster) getRegularSchema() (schema uint32) {
	for _, m := range c.machines {
		if m.schemaOptions != nil && !m.isCanary {
			schema = max(schema, m.schemaOptions.Schema)
		}
	}
	return schema
}
