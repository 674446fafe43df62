package yjs

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Access is what a client may do with a document.
type Access uint8

const (
	// NoAccess refuses the client.
	NoAccess Access = iota
	// ReadOnly clients get the document and share awareness. Their updates are ignored.
	ReadOnly
	// ReadWrite clients can also edit and delete the document.
	ReadWrite
	// Admin clients can also call [RevokeSubject] over HTTP.
	Admin
)

// ErrUpgradeUnfinished is the error of [RevokeSubject] while a host that ignores revocations can still join the cluster.
var ErrUpgradeUnfinished = errors.New("yjs: revocations need stored format 3, which starts 10 minutes after the last node is upgraded")

var (
	errForbidden      = errors.New(`yjs: access denied by the token's "role", or by Options.Authorize`)
	errRevoked        = errors.New(`yjs: access was revoked; expected a token whose "iat" is after the revocation`)
	errInvalidSubject = fmt.Errorf("yjs: subject must have 1 to %d bytes", roomd.MaxTagSize)
)

var accessByRole = map[string]Access{"viewer": ReadOnly, "editor": ReadWrite, "admin": Admin}

// decodeClaims returns nil for an anonymous client.
func decodeClaims(request *roomd.Request) (claims map[string]json.RawMessage) {
	_ = json.Unmarshal(request.Claims, &claims) // The gateway has validated them.
	return claims
}

// authorizeByRole refuses an unknown role. With ReadOnly, its user would type edits that are never saved.
func authorizeByRole(_ roomd.Object, request *roomd.Request) Access {
	role := "editor"
	if claim, hasRole := decodeClaims(request)["role"]; hasRole {
		role = ""
		_ = json.Unmarshal(claim, &role) // A value that is not a string is an unknown role.
	}
	return accessByRole[role]
}

// authorizeRequest returns the access of a socket or an HTTP request. With NoAccess, reason is for the client.
func (d *document) authorizeRequest(object roomd.Object, request *roomd.Request) (access Access, reason, err error) {
	if isRevoked, err := isTokenRevoked(object, request); isRevoked || err != nil {
		return NoAccess, errRevoked, err
	}
	return d.options.Authorize(object, request), errForbidden, nil
}

// RevokeSubject closes the sockets that subject has on the document of object. Since providers reconnect,
// the document then refuses the subject's tokens, except those whose claim "iat" is in a later second.
// That holds for the document's address, also after a deletion or a restore.
// If the sockets are too many for one turn, the next turns close the rest, whose frames are refused meanwhile.
func RevokeSubject(object roomd.Object, subject string) error {
	if subject == "" || len(subject) > roomd.MaxTagSize {
		return errInvalidSubject
	}
	d, err := roomd.GetInstance[*document](object)
	if err != nil {
		return err
	}
	format, err := object.StoredFormat()
	if err != nil || format < int(protocol.FormatRevocations) {
		return cmp.Or(err, ErrUpgradeUnfinished)
	}
	if err := d.revokeTokens(object, subject, protocol.Format(format)); err != nil {
		return err
	}
	return d.closeRevokedSockets(object, subject)
}

// serveRevocation answers a POST whose query has the parameter "revoke".
func serveRevocation(object roomd.Object, request *roomd.Request, access Access) (roomd.Response, error) {
	subjects := request.Query["revoke"]
	switch {
	case request.Method != http.MethodPost || len(subjects) != 1 || len(request.Body) > 0:
		return newTextResponse(http.StatusBadRequest, `yjs: expected a POST with one parameter "revoke" and no body`), nil
	case access != Admin:
		return newTextResponse(http.StatusForbidden, errForbidden.Error()), nil
	}
	err := RevokeSubject(object, subjects[0])
	switch {
	case errors.Is(err, errInvalidSubject):
		return newTextResponse(http.StatusBadRequest, err.Error()), nil
	case errors.Is(err, ErrUpgradeUnfinished):
		return newTextResponse(http.StatusServiceUnavailable, err.Error()), nil
	}
	return roomd.Response{Status: http.StatusNoContent}, err
}

// tagWithSubject lets an ancestor on a host of release 0.5.0 find the socket, while such a host can still join.
func (c client) tagWithSubject(object roomd.Object) error {
	if c.Subject() == "" || strings.HasPrefix(c.Subject(), app.ReservedTagPrefix) {
		return nil
	}
	if format, err := object.StoredFormat(); err != nil || format >= int(protocol.Format6) {
		return err
	}
	return c.addTag(app.SubjectLookupTag)
}
