package yjs_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// upgradeChild returns a child of rootName from before stored format 5, and a copy that has connected after the upgrade.
func upgradeChild(t *testing.T, rootName string, client uint64) (*documentHost, update.Update) {
	rootType := *projectType
	rootType.Name = rootName
	host := newDocumentHost(t, &rootType, "body")
	host.Format = protocol.FormatRollouts
	localCopy := host.createCopy(client)
	host.Format = protocol.LatestFormat
	host.CrashRoom()
	return host, host.requireCloseCode(0, localCopy)
}

func TestCopyOfAnUpgradedChildIsAcceptedByItsNamesake(t *testing.T) {
	draft, draftCopy := upgradeChild(t, "draft", 7)
	project, projectCopy := upgradeChild(t, "project", 8)
	sharedCopy := project.requireCloseCode(0, project.requireCloseCode(0, draftCopy, "a current copy was refused as stale"))
	require.EqualValues(t, 1, project.fetchCopy().ComputeStateVector()[7])
	projectCopy = project.requireCloseCode(0, projectCopy)
	sharedCopy = draft.requireCloseCode(0, sharedCopy)

	project.Epoch += protocol.RestoreEpochGap
	project.CrashRoom()
	project.requireCloseCode(yjs.CloseStale, projectCopy, "the copy undid a restore")
	project.requireCloseCode(yjs.CloseStale, sharedCopy, "the copy undid a restore")
	draft.sendRequest(http.MethodDelete, nil)
	draft.requireCloseCode(yjs.CloseStale, draftCopy, "the copy undid a deletion")
	draft.requireCloseCode(yjs.CloseStale, sharedCopy, "the copy undid a deletion")
}
