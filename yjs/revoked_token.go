package yjs

import (
	"encoding/json"
	"errors"
	"strings"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// The runtime records each revocation, so that it outlives the document's deletion or restore.
// Stored formats 3 to 5 have it in the document's own storage, from where the first load copies it,
// or else whatever removes the document: see [app.DocumentScan].
const (
	// revocationKeyPrefix precedes a subject in those formats. The value is the Unix time of its latest revocation.
	revocationKeyPrefix = app.DocumentRevocationPrefix
	// maxCopiedRevocations bounds the writes of one load. The next load copies further ones.
	maxCopiedRevocations = 50_000
)

func isTokenRevoked(object roomd.Object, request *roomd.Request) (bool, error) {
	if request.Subject == "" {
		return false, nil
	}
	revocationTime, recordError := engine.Object(object).FindRevocationTime(request.Subject)
	value, err := object.Storage().Get(revocationKeyPrefix + request.Subject)
	revocationTime = max(revocationTime, app.DecodeRevocationTime(value))
	if err := errors.Join(recordError, err); err != nil || revocationTime == 0 {
		return false, err
	}
	var issueTime float64
	_ = json.Unmarshal(decodeClaims(request)["iat"], &issueTime) // A token without the claim counts as older.
	return issueTime < float64(revocationTime+1), nil
}

// revokeTokens makes isTokenRevoked true for the tokens that subject has now.
func (d *document) revokeTokens(object roomd.Object, subject string, format protocol.Format) error {
	revocationTime := uint64(object.Now().Unix())
	if _, err := engine.Object(object).RecordRevocation(subject, revocationTime); err != nil || format >= protocol.Format6 {
		return err
	}
	if err := object.Storage().Put(revocationKeyPrefix+subject, lib0.AppendUints(nil, revocationTime)); err != nil {
		return err
	}
	return errors.Join(d.ensureMarker(object), d.marker.saveClient(object)) // adds revocationGuard
}

func hasRevocation(object roomd.Object) (bool, error) {
	for _, err := range object.Storage().List(roomd.Range{Prefix: revocationKeyPrefix, Limit: 1}) {
		return true, err
	}
	return false, nil
}

// copyStoredRevocations gives the runtime the revocations that only the document's storage has.
func copyStoredRevocations(object roomd.Object) error {
	copiedCount := 0
	for entry, err := range object.Storage().List(roomd.Range{Prefix: revocationKeyPrefix}) {
		if err != nil || copiedCount == maxCopiedRevocations {
			return err
		}
		subject := strings.TrimPrefix(entry.Key, revocationKeyPrefix)
		isWritten, err := engine.Object(object).RecordRevocation(subject, app.DecodeRevocationTime(entry.Value))
		if err != nil {
			return err
		}
		if isWritten {
			copiedCount++
		}
	}
	return nil
}
