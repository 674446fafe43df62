package yjs

import (
	"bytes"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// jobTimeout is how long the turn of a frame or a request waits for a background job. It is well below the default turn timeout.
const jobTimeout = 2 * time.Second

// decoding is the frame of a socket whose update is being decoded. That frame is unhandled meanwhile.
type decoding struct {
	socketID string
	job      *background.Job[decodingResult]
}

type decodingResult struct {
	changes update.Update
	err     error
}

// decodeSyncMessage returns the update in a SyncStep2 or an Update message, or [app.ErrContinueFrame] if that needs another turn.
func (d *document) decodeSyncMessage(object roomd.Object, c client, messageType message.Type, payload []byte) (update.Update, error) {
	if d.decoding.socketID != c.ID() {
		job, err := d.startDecoding(object, messageType, payload)
		if err != nil {
			return update.Update{}, err
		}
		d.decoding = decoding{socketID: c.ID(), job: job}
	}
	result, isDone := d.decoding.job.Wait(jobTimeout)
	if !isDone {
		return update.Update{}, app.ErrContinueFrame
	}
	d.decoding = decoding{}
	return result.changes, result.err
}

func (d *document) startDecoding(object roomd.Object, messageType message.Type, payload []byte) (job *background.Job[decodingResult], err error) {
	var content update.Update
	isHandshake := messageType == message.SyncStep2 && len(payload) <= MaxMessageSize
	if isHandshake {
		if content, err = d.readContent(object); err != nil {
			return nil, err
		}
	}
	if len(payload) > background.MaxInlineSize {
		payload = bytes.Clone(payload) // A frame's data expires with its turn.
	}
	return background.Start(len(payload), func() (result decodingResult) {
		if isHandshake {
			result.changes, result.err = wrapDecodingError(update.DecodeMissing(payload, content))
		} else {
			result.changes, result.err = decodeUpdate(payload, MaxMessageSize)
		}
		if result.err == nil {
			result.changes, result.err = d.options.checkValues(result.changes, content.Deletions)
		}
		return result
	}), nil
}

// decodeImport decodes the update of a caller that has only the current turn. One above MaxApplySize may be a copy that adds little.
func (d *document) decodeImport(data []byte) (update.Update, error) {
	decode := func() (result decodingResult) {
		if result.changes, result.err = decodeUpdate(data, MaxMessageSize); result.err == nil {
			result.changes, result.err = d.options.checkValues(result.changes, nil)
		}
		return result
	}
	if len(data) <= MaxApplySize || len(data) > MaxMessageSize {
		result := decode()
		return result.changes, result.err
	}
	data = bytes.Clone(data) // The job can outlast the caller's turn.
	result, isDone := background.Start(len(data), decode).Wait(jobTimeout)
	if !isDone {
		result.err = fmt.Errorf("%w: update has %d bytes, and decoding one above %d may take %v", roomd.ErrLimitExceeded, len(data), MaxApplySize, jobTimeout)
	}
	return result.changes, result.err
}
