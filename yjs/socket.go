package yjs

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// maxSessionIDSize is well above the 11 characters that Hocuspocus draws.
const maxSessionIDSize = 64

// maxViewerUpdateSize bounds the operations of a viewer that are decoded, which can only show that its copy is stale.
const maxViewerUpdateSize = 1 << 20

// hocuspocusScopes names each Access in a message.Authenticated.
var hocuspocusScopes = map[Access]string{ReadOnly: "readonly", ReadWrite: "read-write"}

// OnOpen implements [roomd.Handler].
func (d *document) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	access, reason, err := d.authorizeRequest(object, request)
	if err != nil {
		return err
	}
	c := client{Socket: socket, access: min(access, ReadWrite), isTokenLate: request.Header.Get(protocol.TokenTimeoutHeader) != ""}
	if access == NoAccess {
		return refuseOpen(request, reason)
	}
	if d.pendingRevocations[c.Subject()] {
		return errRevocationPending
	}
	if isFromBrowser(request) {
		c.requirement = requiresPageVector
	}
	return errors.Join(c.setPhase(phaseOpen), c.tagWithSubject(object))
}

// refuseOpen rolls the turn back, with what the ancestors' OnChildOpen did.
// It also sends a denial if the gateway has recognized a Hocuspocus provider in the socket's first messages.
func refuseOpen(request *roomd.Request, reason error) error {
	refusal := roomd.Refuse(CloseForbidden, reason.Error())
	address, err := url.PathUnescape(request.Header.Get(protocol.MessageAddressHeader))
	if address == "" || err != nil {
		return refusal
	}
	prefix := message.Prefix(lib0.AppendBytes(nil, address))
	return &app.RefusalWithFrameError{Frame: prefix.Encode(message.PermissionDenied, []byte(reason.Error())), Cause: refusal}
}

// OnChildOpen implements [roomd.Handler].
func (*document) OnChildOpen(roomd.Object, string, *roomd.Request) error {
	return roomd.Refuse(CloseMalformed, "yjs: the name of a document must not contain a slash")
}

// OnFrame implements [roomd.Handler].
func (d *document) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	c, err := loadClient(socket)
	if err == nil && c.phase == phaseOpen && !c.hasSentToken {
		c.framing, c.prefix, err = detectFraming(object, frame.Data)
	}
	if err == nil {
		err = d.handleMessage(object, c, frame.Data)
	}
	return assignCloseCode(err)
}

// assignCloseCode converts the errors that have a close code of this package.
func assignCloseCode(err error) error {
	switch {
	case errors.Is(err, ErrMalformed):
		return roomd.Refuse(CloseMalformed, err.Error())
	case isTemporaryRefusal(err):
		return &roomd.CloseError{Code: roomd.CloseTryAgainLater, Reason: err.Error()}
	case errors.Is(err, roomd.ErrLimitExceeded):
		return &roomd.CloseError{Code: CloseTooLarge, Reason: err.Error()}
	}
	return err
}

// OnClose implements [roomd.Handler].
func (d *document) OnClose(object roomd.Object, socket roomd.Socket, status roomd.CloseStatus) error {
	if err := d.departures.recordClose(object, socket); err != nil {
		return err
	}
	delete(d.viewerQueries, socket.ID())
	c, err := loadClient(socket)
	if err == nil && (c.phase == phaseOpen || c.requirement == requiresSyncStep2) {
		err = d.closeEarlyUpdates(object, c, status)
	} else if err == nil && c.resync == resyncRequested {
		err = refuseUnansweredClose(c, status)
	}
	if err == nil && status.Reason == recountReason {
		err = d.recordRecount(object, socket)
	}
	if err != nil || isUnloaded(object) {
		return err
	}
	return d.announceDeparture(object, c)
}

// detectFraming refuses any other Hocuspocus name, which would merge two documents.
func detectFraming(object roomd.Object, data []byte) (framing, message.Prefix, error) {
	switch prefix := message.DetectPrefix(data); {
	case prefix == "":
		return framingYWebsocket, prefix, nil
	case prefix.ParseName() != getDocumentName(object) || len(prefix) > len(prefix.ParseName())+maxSessionIDSize:
		return 0, "", wrapMalformed(fmt.Errorf("a Hocuspocus provider for this URL must have the name %q", getDocumentName(object)))
	case prefix.HasSession():
		return framingSession, prefix, nil
	default:
		return framingHocuspocus, prefix, nil
	}
}

func (d *document) handleMessage(object roomd.Object, c client, data []byte) error {
	if d.pendingRevocations[c.Subject()] {
		return c.denyAccess(CloseForbidden, errRevoked)
	}
	if d.admission != nil && d.admission.authorID == c.ID() {
		return d.continueAdmission(object, c)
	}
	if d.upload != nil && d.upload.authorID == c.ID() {
		return d.continueUpload(object, c)
	}
	messageType, payload, err := c.prefix.Decode(data)
	switch {
	case err != nil:
		return wrapMalformed(err)
	case messageType == message.Token:
		return d.receiveToken(object, c, payload)
	case messageType == message.Close:
		return c.Close(roomd.CloseNormal, "")
	case messageType == message.SyncStep1:
		return d.sendDocument(object, c, payload)
	case messageType == message.Stateless && d.options.OnStateless != nil:
		return d.options.OnStateless(object, c.Socket, c.access, string(payload))
	case messageType == message.SyncStep2, messageType == message.Update:
		return d.receiveUpdate(object, c, messageType, payload)
	case messageType == message.Awareness:
		return d.receiveAwareness(object, c, payload)
	}
	return nil
}

// receiveToken confirms the access that the socket was opened with. A gateway passes later tokens to applyToken.
// One that arrives here has not been verified, as during an upgrade of the cluster, so its client is made to reconnect with it.
func (d *document) receiveToken(object roomd.Object, c client, token []byte) error {
	if (c.hasSentToken || c.isTokenLate) && len(token) > 0 {
		return c.Close(roomd.CloseTryAgainLater, "yjs: reconnect to present the new token")
	}
	c.hasSentToken = true
	if c.phase == phaseOpen {
		if err := d.startEarlyTimeout(object, c); err != nil {
			return err
		}
	}
	return errors.Join(c.saveAttachment(), c.sendScope())
}

// sendDocument answers a state vector with what the client lacks, and asks for what the server lacks.
func (d *document) sendDocument(object roomd.Object, c client, payload []byte) error {
	vector, err := update.DecodeStateVector(payload)
	if err != nil {
		return wrapMalformed(err)
	}
	if result, err := d.orderVector(object, vector); err != nil {
		return err
	} else if result != verdictAccepted {
		return c.refuseCopy(result)
	}
	// An editor gets the marker before its first edit, which it may make offline, or whose reply it may miss.
	if c.access == ReadWrite {
		if err := d.ensureMarker(object); err != nil {
			return err
		}
	}
	if c.phase == phaseOpen {
		if err := d.appendEarlyUpdates(object, c); err != nil {
			return err
		}
		// OnUpdate may have closed c, revoked its subject, or deleted the document.
		if _, err := object.GetSocket(c.ID()); err != nil || d.pendingRevocations[c.Subject()] {
			return app.ErrContinueFrame // The next turn discards or refuses the frame, unless the instance was only aborted.
		}
	}
	// A turn that has waited for the document leaves the answer to the next, because that takes time for each client in its history.
	startTime := time.Now()
	content, err := d.readStoredCopy(object, jobTimeout)
	if errors.Is(err, docstore.ErrNotReady) || err == nil && time.Since(startTime) > jobTimeout/8 {
		return app.ErrContinueFrame
	} else if err != nil {
		return err
	}
	content = d.marker.completeCopy(content)
	missing := d.sender.encodeParts(d.marker.addSubstitute(content.Diff(vector), vector))
	d.vector = content.ComputeStateVector()
	switch {
	case c.awaitsSyncStep2: // The provider counts one answer, however many vectors it has sent, and that is outstanding.
	case c.phase == phaseOpen && c.needsChallenge(object):
		c.awaitsSyncStep2 = true
		c.aheadVector = d.selectAheadEntries(vector)
		c.hadMarker = vector[d.marker.Client] != 0
		c.requirement = d.selectHandshakeRequirement(object, c)
		err = d.sendChallenge(c, content)
	default:
		err = c.requestMissing(content, update.MaxID)
	}
	err = errors.Join(err, d.reportMemorySize(object), c.sendParts(message.SyncStep2, missing))
	if err != nil || c.phase != phaseOpen {
		return err
	}
	return d.joinClient(object, c)
}

// joinClient makes a client in phaseOpen a recipient of updates and awareness.
func (d *document) joinClient(object roomd.Object, c client) error {
	if err := errors.Join(c.setPhase(phaseJoined), c.addTag(framingTags[c.framing]), d.sender.findUsedFramings(object)); err != nil {
		return err
	}
	return d.joinAwareness(object, c)
}

func (d *document) receiveUpdate(object roomd.Object, c client, messageType message.Type, payload []byte) error {
	if c.access != ReadWrite && len(payload) > maxViewerUpdateSize && d.hasOwnOperations(c, payload) {
		return c.sendStatus(message.UpdateRejected)
	}
	changes, err := d.decodeSyncMessage(object, c, messageType, payload)
	if err != nil {
		return err
	}
	isChallenged := messageType == message.SyncStep2 && c.awaitsSyncStep2
	matchesChallenge := isChallenged && d.matchesChallenge(c, changes)
	if d.extendsMarker(c, changes) {
		vector := computeEndClocks(changes)
		if d.marker.lacksSubstitute(vector) {
			return c.refuseCopy(verdictUnordered)
		}
		if err := c.sendMessage(message.Update, d.marker.buildSubstitute(vector).Encode()); err != nil {
			return err
		}
	}
	d.marker.removeNamesakeMarkers(&changes)
	changes = d.marker.adoptLostMarkers(object, changes)
	if result, err := d.orderUpdate(object, changes); err != nil {
		return err
	} else if result != verdictAccepted {
		return c.refuseCopy(result)
	}
	d.marker.removeFrom(&changes)
	if isChallenged {
		if isAnswer, err := d.coversAheadVector(object, c, changes); err != nil {
			return err
		} else if !isAnswer || !matchesChallenge {
			return d.storeOrDeferUpdate(object, c, changes, countingExcluded)
		}
	}
	var viewerStatus message.Type
	if c.access != ReadWrite && c.isHocuspocus() { // This can need further turns, so it precedes the change of phase.
		if viewerStatus, err = d.selectViewerStatus(object, c, messageType, changes); err != nil {
			return err
		}
	}
	if messageType == message.SyncStep2 && c.phase != phaseOpen {
		if c.phase == phaseJoined {
			if err := c.startAwarenessRelay(); err != nil {
				return err
			}
		}
		c.phase = phaseSynced
		c.requirement = requiresNothing
		c.awaitsBatch = c.awaitsBatch || c.awaitsSyncStep2 && (len(c.aheadVector) > 0 || len(changes.Deletions) > 0)
		c.awaitsSyncStep2 = false
		if c.resync == resyncRequested {
			c.resync = resyncAnswered
		}
		if err := c.saveAttachment(); err != nil {
			return err
		}
	}
	if c.access != ReadWrite {
		return c.sendViewerStatus(viewerStatus)
	}
	// The acknowledgment of an empty update must wait too, because the state vector may reset the provider's count first.
	if c.phase == phaseOpen && (!changes.IsEmpty() || c.isHocuspocus() && messageType == message.Update) {
		return d.receiveEarlyUpdate(object, c, changes)
	}
	classification, err := d.classifyMessage(object, c, messageType, changes)
	if err != nil {
		return err
	}
	return d.storeOrDeferUpdate(object, c, changes, classification)
}
