package history

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// parseScript builds a history from steps that semicolons separate. A step is
// "wait DURATION", or a kind followed by a socket number and NAME=VALUE fields.
// "join" is a dial and its snapshot, and "put", "delete" and "append" send an edit.
// A field whose name starts with a dot is a snapshot entry.
func parseScript(t testing.TB, script string) (records []Record) {
	t.Helper()
	var now time.Duration
	for step := range strings.SplitSeq(script, ";") {
		words := strings.Fields(step)
		if words[0] == "wait" {
			delay, err := time.ParseDuration(words[1])
			require.NoError(t, err)
			now += delay
			continue
		}
		now += time.Millisecond
		record := Record{Time: now, Room: "room"}
		if len(words) > 1 {
			record.Socket, _ = strconv.Atoi(words[1])
		}
		switch words[0] {
		case "join":
			records = append(records, Record{Time: now, Room: "room", Socket: record.Socket, Kind: KindDial})
			record.Kind, record.Peer = KindSnapshot, words[1]
		case "put", "delete", "append":
			record.Kind, record.Op = KindSendEdit, Op(words[0])
		case "update":
			record.Kind, record.Op = KindUpdate, OpPut
		default:
			require.NoError(t, record.Kind.UnmarshalText([]byte(words[0])))
		}
		if record.Kind >= KindSnapshot && record.Kind <= KindUpdate {
			record.Epoch = 1
		}
		for _, field := range words[min(2, len(words)):] {
			setField(t, &record, field)
		}
		records = append(records, record)
	}
	return records
}

func setField(t testing.TB, record *Record, field string) {
	name, text, _ := strings.Cut(field, "=")
	number, _ := strconv.ParseUint(text, 10, 64)
	switch name {
	case "id":
		record.ID = number
	case "op":
		record.Op = Op(text)
	case "object":
		record.Object = text
	case "key":
		record.Key = text
	case "value":
		record.Value = Digest(number)
	case "version":
		record.Version = number
	case "epoch":
		record.Epoch = protocol.Epoch(number)
	case "peer":
		record.Peer = text
	case "code":
		record.Code = protocol.CloseCode(number)
	case "size":
		record.Size = int32(number)
	case "detail":
		record.Detail = strings.ReplaceAll(text, "_", " ")
	case "transfer_seconds":
		record.TransferDuration = time.Duration(number) * time.Second
	case "gap_seconds":
		record.MaxTransferGap = time.Duration(number) * time.Second
	case "age_ms":
		record.Age = time.Duration(number) * time.Millisecond
	case "read_delay_ms":
		record.ReadDelay = time.Duration(number) * time.Millisecond
	case "slow":
		record.IsSlowReader = true
	default:
		require.Equal(t, ".", name[:1], "unknown field %q", field)
		if record.Entries == nil {
			record.Entries = map[string]Digest{}
		}
		record.Entries[name[1:]] = Digest(number)
	}
}
