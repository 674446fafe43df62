package script

import (
	"errors"
	"iter"
	goruntime "runtime"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// maxListBytes ends one batch of a storage listing.
const maxListBytes = 1 << 20

type args = quickjs.Args

// bindHandle returns a function whose first argument is the handle of a T. run gets the others, and may be suspended for a load.
func bindHandle[T any](r *runtime, run func(T, args) (any, error)) quickjs.Function {
	return func(a args) (result any, err error) {
		target, err := resolveHandle[T](r, a.GetInt(0))
		if err == nil {
			defer r.room.recoverAbort(&err)
			result, err = run(target, a[1:])
		}
		return result, addErrorCode(err)
	}
}

// recoverAbort turns the panic with which the engine ends a turn, as when the room moves during a load, into an exception.
// The script's finally blocks then run, so the runtime stays usable for its other rooms. The turn fails even if the script catches it.
func (m *room) recoverAbort(err *error) {
	cause := recover()
	if cause == nil {
		return
	}
	abortError, isError := cause.(error)
	if _, isBug := cause.(goruntime.Error); isBug || !isError || quickjs.IsArgumentError(abortError) {
		panic(cause)
	}
	*err, m.abortError = abortError, abortError
}

// listRoomFunctions returns the methods of the API, as prelude/native.ts declares them.
func (r *runtime) listRoomFunctions() map[string]quickjs.Function {
	functions := map[string]quickjs.Function{}
	for _, group := range []map[string]func(roomd.Object, args) (any, error){r.listObjectMethods(), storageMethods} {
		for name, method := range group {
			functions[name] = bindHandle(r, method)
		}
	}
	for name, method := range socketMethods {
		functions[name] = bindHandle(r, method)
	}
	return functions
}

// addResult returns the handle of target, or nil if it was not found.
func addResult[T any](r *runtime, target T, err error) (any, error) {
	if errors.Is(err, roomd.ErrNotFound) {
		return nil, nil //nolint:nilnil // nil is undefined.
	} else if err != nil {
		return nil, err
	}
	return r.addHandle(target), nil
}

func (r *runtime) listObjectMethods() map[string]func(roomd.Object, args) (any, error) {
	return map[string]func(roomd.Object, args) (any, error){
		"describeObject": func(o roomd.Object, _ args) (any, error) {
			return []any{o.RoomID(), o.Name(), o.Path(), o.TypeName(), int(o.Now().UnixMilli()), int(o.Epoch())}, nil
		},
		"measureRoomSize": func(o roomd.Object, _ args) (any, error) {
			size, err := o.MeasureRoomSize()
			return int(size), err
		},
		"checkRoomSpace": func(o roomd.Object, a args) (any, error) { return nil, o.CheckRoomSpace(a.GetInt(0), a.GetNumber(1)) },
		"getChild": func(o roomd.Object, a args) (any, error) {
			if isLegacyTimerChild(o, a.GetString(0)) {
				return nil, nil //nolint:nilnil // nil is undefined.
			}
			child, err := o.GetChild(a.GetString(0))
			return addResult(r, child, err)
		},
		"ensureChild": func(o roomd.Object, a args) (any, error) {
			child, err := o.EnsureChild(a.GetString(0), a.GetString(1))
			return r.addHandle(child), err
		},
		"getInstance": r.getInstance,
		"getParent": func(o roomd.Object, _ args) (any, error) {
			parent, err := o.GetParent()
			return addResult(r, parent, err)
		},
		"listChildren": func(o roomd.Object, a args) (any, error) {
			return collectBatch(o.ListChildren(readRange(a)), a.GetInt(4), func(name string) ([]any, int) {
				if isLegacyTimerChild(o, name) {
					return nil, 0
				}
				return []any{name}, len(name)
			})
		},
		"abort":        func(o roomd.Object, _ args) (any, error) { return nil, o.Abort() },
		"deleteObject": func(o roomd.Object, _ args) (any, error) { return nil, o.Delete() },
		"discardChild": func(o roomd.Object, a args) (any, error) { return nil, o.DiscardChild(a.GetString(0)) },
		"setAlarm":     func(o roomd.Object, a args) (any, error) { return nil, o.SetAlarm(time.UnixMilli(int64(a.GetInt(0)))) },
		"setCleanupAlarm": func(o roomd.Object, a args) (any, error) {
			return nil, o.SetCleanupAlarm(time.UnixMilli(int64(a.GetInt(0))))
		},
		"getAlarm": func(o roomd.Object, _ args) (any, error) {
			dueTime, err := o.GetAlarm()
			if dueTime.IsZero() {
				return nil, err
			}
			return int(dueTime.UnixMilli()), err
		},
		"deleteAlarm": func(o roomd.Object, _ args) (any, error) { return nil, o.DeleteAlarm() },
		"getSocket": func(o roomd.Object, a args) (any, error) {
			socket, err := o.GetSocket(a.GetString(0))
			return addResult(r, socket, err)
		},
		"listSockets":          func(o roomd.Object, a args) (any, error) { return r.addSockets(o.ListSockets(a.GetString(0))) },
		"listSocketsOfSubject": func(o roomd.Object, a args) (any, error) { return r.addSockets(o.ListSocketsOfSubject(a.GetString(0))) },
		"broadcast": func(o roomd.Object, a args) (_ any, err error) {
			recipients := roomd.Recipients{Tags: a.GetStrings(2)}
			if a.Get(1) != nil {
				if recipients.Except, err = resolveHandle[roomd.Socket](r, a.GetInt(1)); err != nil {
					return nil, err
				}
			}
			return nil, o.BroadcastTo(recipients, readFrame(a, 0))
		},
		"startTask": func(o roomd.Object, a args) (any, error) {
			id, err := o.StartTask(a.GetString(0), a.GetBytes(1))
			return int(id), err
		},
		"sendMessage": func(o roomd.Object, a args) (any, error) { return nil, o.SendMessage(a.GetString(0), a.GetBytes(1)) },
		"copyTo":      func(o roomd.Object, a args) (any, error) { return nil, o.CopyTo(a.GetString(0)) },
		"restoreFrom": func(o roomd.Object, a args) (any, error) { return nil, o.RestoreFrom(a.GetString(0)) },
	}
}

func (r *runtime) addSockets(sockets iter.Seq2[roomd.Socket, error]) (any, error) {
	var handles []any
	for socket, err := range sockets {
		if err != nil {
			return nil, err
		}
		handles = append(handles, r.addHandle(socket))
	}
	return handles, nil
}

// getInstance returns the ID of an object's instance.
func (r *runtime) getInstance(object roomd.Object, _ args) (any, error) {
	if r.scope.handler == nil {
		return nil, errors.New("a migration cannot use instances")
	}
	h, err := findHandler(object)
	if err != nil {
		return nil, err
	}
	return h.instanceID, nil
}

// readRange omits the limit, which bounds a batch.
func readRange(a args) roomd.Range {
	return roomd.Range{Prefix: a.GetString(0), Start: a.GetString(1), End: a.GetString(2), Reverse: a.GetBool(3)}
}

// collectBatch returns the fields of up to maxCount elements, which are fewer only at the end or after maxListBytes.
func collectBatch[T any](elements iter.Seq2[T, error], maxCount int, convert func(T) (fields []any, size int)) (any, error) {
	var batch []any
	count, totalSize := 0, 0
	for element, err := range elements {
		if err != nil {
			return nil, err
		}
		fields, size := convert(element)
		if fields == nil {
			continue
		}
		batch, count, totalSize = append(batch, fields...), count+1, totalSize+size
		if count >= maxCount || totalSize >= maxListBytes {
			return []any{batch, true}, nil
		}
	}
	return []any{batch, false}, nil
}

// convertValue returns nil for a missing value.
func convertValue(value []byte, isText bool) any {
	if value == nil {
		return nil
	}
	return convertFrame(roomd.Frame{Data: value, Binary: !isText})
}

var storageMethods = map[string]func(roomd.Object, args) (any, error){
	"get": func(o roomd.Object, a args) (any, error) {
		value, err := o.Storage().Get(a.GetString(0))
		return convertValue(value, a.GetBool(1)), err
	},
	"put":         func(o roomd.Object, a args) (any, error) { return nil, o.Storage().Put(a.GetString(0), a.GetBytes(1)) },
	"deleteKey":   func(o roomd.Object, a args) (any, error) { return nil, o.Storage().Delete(a.GetString(0)) },
	"deleteRange": func(o roomd.Object, a args) (any, error) { return nil, o.Storage().DeleteRange(readRange(a)) },
	"listEntries": func(o roomd.Object, a args) (any, error) {
		isBinary := !a.GetBool(5)
		return collectBatch(o.Storage().List(readRange(a)), a.GetInt(4), func(entry roomd.Entry) ([]any, int) {
			return []any{entry.Key, convertFrame(roomd.Frame{Data: entry.Value, Binary: isBinary})}, len(entry.Key) + len(entry.Value)
		})
	},
}

var socketMethods = map[string]func(roomd.Socket, args) (any, error){
	"describeSocket": func(s roomd.Socket, _ args) (any, error) { return []any{s.ID(), s.Subject(), s.MayHavePresence()}, nil },
	"send":           func(s roomd.Socket, a args) (any, error) { return nil, s.Send(readFrame(a, 0)) },
	"closeSocket":    func(s roomd.Socket, a args) (any, error) { return nil, s.Close(a.GetInt(0), string(a.GetBytes(1))) },
	"getAttachment": func(s roomd.Socket, a args) (any, error) {
		data, err := s.GetAttachment()
		return convertFrame(roomd.Frame{Data: data, Binary: !a.GetBool(0)}), err
	},
	"setAttachment": func(s roomd.Socket, a args) (any, error) { return nil, s.SetAttachment(a.GetBytes(0)) },
	"getTags": func(s roomd.Socket, _ args) (any, error) {
		tags, err := s.GetTags()
		converted := make([]any, len(tags))
		for index, tag := range tags {
			converted[index] = tag
		}
		return converted, err
	},
	"setTags":     func(s roomd.Socket, a args) (any, error) { return nil, s.SetTags(a.GetStrings(0)...) },
	"setPresence": func(s roomd.Socket, a args) (any, error) { return nil, s.SetPresence(readFrame(a, 0)) },
	"relayPresence": func(s roomd.Socket, a args) (any, error) {
		return nil, s.RelayPresence(roomd.PresenceRelay{
			Match: readPattern(a, 0), JSONPrefix: a.GetStrings(1), EndsWithJSON: a.GetBool(2), Discard: readPattern(a, 3),
			Tag: a.GetString(4), Echo: a.GetBool(5), Initial: readOptionalFrame(a, 6),
		})
	},
}

func readPattern(a args, index int) (pattern roomd.FramePattern) {
	elements := a.GetArray(index)
	for position := range elements {
		pattern = append(pattern, string(elements.GetBytes(position)))
	}
	return pattern
}
