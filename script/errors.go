package script

import (
	"cmp"
	"errors"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// errorCodes has the values of ErrorCode in server/src/index.ts.
var errorCodes = []struct {
	err  error
	code string
}{
	{roomd.ErrLimitExceeded, "LimitExceeded"},
	{roomd.ErrStaleHandle, "StaleHandle"},
	{roomd.ErrNotFound, "NotFound"},
	{roomd.ErrSocketClosed, "SocketClosed"},
	{roomd.ErrTaskInterrupted, "TaskInterrupted"},
	{roomd.ErrMessageRejected, "MessageRejected"},
	{roomd.ErrMessageUnconfirmed, "MessageUnconfirmed"},
	{roomd.ErrMessagesUnavailable, "MessagesUnavailable"},
	{roomd.ErrTargetExists, "TargetExists"},
	{roomd.ErrCopyUnconfirmed, "CopyUnconfirmed"},
}

func findErrorCode(err error) string {
	for _, entry := range errorCodes {
		if errors.Is(err, entry.err) {
			return entry.code
		}
	}
	return ""
}

func addErrorCode(err error) error {
	if code := findErrorCode(err); code != "" {
		return quickjs.AddCode(err, code)
	}
	return err
}

// describeError returns the ErrorFields of prelude/dispatch.ts.
func describeError(err error) any {
	if err == nil {
		return nil
	}
	return []any{err.Error(), findErrorCode(err)}
}

// convertError turns a thrown CloseError into that of Go, and gives any other exception the positions of the source files.
func (p *program) convertError(err error) error {
	exception, isException := errors.AsType[*quickjs.Exception](err)
	if !isException {
		return err
	}
	if exception.Details == nil {
		exception.Stack = p.sources.mapStack(exception.Stack)
		return exception
	}
	readError := quickjs.ReadResult(nil, func(quickjs.Args) {
		code, reason, isRefusal := exception.Details.GetInt(0), string(exception.Details.GetBytes(1)), exception.Details.GetBool(2)
		if err = (&roomd.CloseError{Code: code, Reason: reason}); isRefusal {
			err = roomd.Refuse(code, reason)
		}
	})
	return cmp.Or(readError, err)
}
