package engine

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// NewEntryDecoder implements [app.Inspector].
func (a application) NewEntryDecoder(roomType string) app.EntryDecoder {
	return &entryDecoder{definition: a[roomType], pathsByPrefix: map[string]string{}}
}

// entryDecoder relies on the order of keys: an object's record precedes its other keys, and those precede its children.
type entryDecoder struct {
	definition    *rootType // nil if the application lacks the room's type
	pathsByPrefix map[string]string
	objectPrefix  string
}

func (d *entryDecoder) DecodeEntry(entry protocol.Entry) (any, error) {
	key := string(entry.Key)
	switch {
	case key == roomKey:
		var record roomRecord
		if err := wire.Decode(entry.Value, &record); err != nil || record.layoutVersion != layoutVersion {
			return nil, fmt.Errorf("the room does not have layout version %d", layoutVersion)
		}
		if record.isInstallingCopy {
			return nil, errors.New("the room is installing a copy, so its keys are incomplete; repeat the command")
		}
	case strings.HasPrefix(key, socketPrefix):
		var record socketRecord
		err := wire.Decode(entry.Value, &record)
		return app.StoredSocket{
			Gateway: protocol.Incarnation(decodeUint64(key[len(socketPrefix):])),
			Subject: record.subject, Tags: record.tags, HasSession: record.sessionKey != "",
		}, err
	case strings.HasPrefix(key, app.PendingMessageKeyPrefix):
		var record pendingRecord
		err := wire.Decode(entry.Value, &record)
		return app.StoredMessage{
			Receiver: record.Receiver, ReceiverPath: record.ReceiverPath,
			Size: len(record.Data), SendTime: time.UnixMilli(record.SendTime).UTC(),
		}, err
	case key == app.RootRecordKey, d.objectPrefix != "" && strings.HasPrefix(key, rootPrefix): // Without a root, they are a staged copy.
		return d.decodeObjectEntry(key, entry.Value)
	}
	return nil, nil
}

func (d *entryDecoder) decodeObjectEntry(key string, value []byte) (any, error) {
	if name, isData := strings.CutPrefix(key, d.objectPrefix+dataInfix); isData {
		return app.StoredKey{Object: d.pathsByPrefix[d.objectPrefix], Key: []byte(name), Value: value}, nil
	}
	if strings.HasPrefix(key, d.objectPrefix+childNameInfix) || strings.HasPrefix(key, d.objectPrefix+tagInfix) {
		return nil, nil
	}
	var record objectRecord
	err := wire.Decode(value, &record)
	d.objectPrefix = strings.TrimSuffix(key, objectRecordInfix)
	d.pathsByPrefix[d.objectPrefix] = strings.TrimSuffix(d.pathsByPrefix[record.parentPrefix], "/") + "/" + record.name
	if record.cleanupStartTime == 0 {
		return d.findErasureCheck(record.typeName), err
	}
	return app.StoredCleanup{
		Object:    d.pathsByPrefix[d.objectPrefix],
		StartTime: time.UnixMilli(record.cleanupStartTime),
		DueTime:   time.UnixMilli(record.alarmTime),
	}, err
}

// findErasureCheck returns the [app.ErasureCheck] of the current object, or nil if its type has none.
func (d *entryDecoder) findErasureCheck(typeName string) any {
	if d.definition == nil {
		return nil
	}
	definition := d.definition.childTypes[typeName]
	if d.objectPrefix == rootPrefix {
		definition = d.definition.Type
	}
	if definition == nil || definition.HasDeletedData == nil {
		return nil
	}
	return app.ErasureCheck{Object: d.pathsByPrefix[d.objectPrefix], HasDeletedData: func(keys []app.StoredKey) (bool, error) {
		entries := make([]Entry, len(keys))
		for index, key := range keys {
			entries[index] = Entry{Key: string(key.Key), Value: key.Value}
		}
		return definition.HasDeletedData(entries)
	}}
}
