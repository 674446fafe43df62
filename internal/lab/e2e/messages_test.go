package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const mailboxBinaryName = "roomd-mailbox"

func startMailboxCluster(t *testing.T) *testCluster {
	t.Parallel()
	return startCluster(t, func(config *devcluster.Config) { config.Binary = linkBinary(t, mailboxBinaryName) })
}

func (c *testCluster) callMailbox(method, room string, command probe.MessageCommand) (log []probe.MessageRecord, err error) {
	body, _ := json.Marshal(command)
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.getMailboxURL(room), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := probeHTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s has status %d", method, room, response.StatusCode)
	}
	return log, json.NewDecoder(response.Body).Decode(&log)
}

func (c *testCluster) getMailboxURL(room string) string {
	return "http://" + c.GetManifest().ListNodes(protocol.RoleGateway)[0].Address + "/rooms/" + room
}

// sendMessage repeats its request until the log shows the message, because a request can fail just after a restore.
func (c *testCluster) sendMessage(room string, message probe.Message) {
	waitUntil(c.t, func() error {
		log, err := c.callMailbox(http.MethodGet, room, probe.MessageCommand{})
		if err == nil && !slices.Contains(log, probe.MessageRecord{Kind: probe.MessageSent, Peer: message.Route[0], ID: message.ID}) {
			_, err = c.callMailbox(http.MethodPost, room, probe.MessageCommand{Messages: []probe.Message{message}})
		}
		return err
	})
}

// waitForRecords waits until the records of kind in the log of room have expectedIDs.
func (c *testCluster) waitForRecords(room string, kind probe.MessageRecordKind, expectedIDs ...string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		log, err := c.callMailbox(http.MethodGet, room, probe.MessageCommand{})
		var ids []string
		for _, record := range log {
			if record.Kind == kind {
				ids = append(ids, record.ID)
			}
		}
		if err == nil && !slices.Equal(ids, expectedIDs) {
			err = fmt.Errorf("%s has %s %q, expected %q", room, kind, ids, expectedIDs)
		}
		return err
	})
}

// exchangeMessage sends a message from mailbox/a, and waits until mailbox/b has expectedIDs and nothing is pending.
func (c *testCluster) exchangeMessage(id string, expectedIDs ...string) {
	c.t.Helper()
	c.sendMessage("mailbox/a", probe.Message{ID: id, Route: []string{"mailbox/b"}})
	c.waitForRecords("mailbox/b", probe.MessageReceived, expectedIDs...)
	waitUntil(c.t, func() error {
		if output := c.runAdmin("inspect", "mailbox/a").requireSuccess(); strings.Contains(output, "pending_messages") {
			return errors.New(output)
		}
		return nil
	})
}

func TestLaterMessagesArriveAfterARestoreOrDeletionOfEitherRoom(t *testing.T) {
	c := startMailboxCluster(t)
	c.exchangeMessage("1", "1")
	backupPath := newBackupPath(t)
	c.runAdmin("backup", backupPath).requireSuccess()
	c.exchangeMessage("2", "1", "2")

	// The sender's counter falls behind the receipt.
	c.runAdmin("import", "mailbox/a", backupPath, "--overwrite").requireSuccess()
	c.exchangeMessage("3", "1", "2", "3")
	c.runAdmin("delete", "mailbox/a").requireSuccess()
	c.exchangeMessage("4", "1", "2", "3", "4")

	c.runAdmin("import", "mailbox/b", backupPath, "--overwrite").requireSuccess()
	c.exchangeMessage("5", "1", "5")
	c.runAdmin("delete", "mailbox/b").requireSuccess()
	c.exchangeMessage("6", "6")
}

func TestRestoredMessageIsNotRepeatedAndACopySendsNone(t *testing.T) {
	c := startMailboxCluster(t)
	c.runAdmin("isolate", "mailbox/a").requireSuccess()
	c.runAdmin("isolate", "mailbox/b").requireSuccess()
	// The first message keeps the second pending for minutes.
	c.sendMessage("mailbox/a", probe.Message{ID: "1", Route: []string{"mailbox/b/child"}, FailureCount: 100})
	c.sendMessage("mailbox/a", probe.Message{ID: "2", Route: []string{"mailbox/b"}})
	require.Contains(t, c.runAdmin("inspect", "mailbox/a").requireSuccess(), "mailbox/b/child: 2, since ")
	var inspection struct {
		PendingMessages struct{ Count int } `json:"pending_messages"`
	}
	c.queryAdmin(&inspection, "inspect", "mailbox/a")
	require.Equal(t, 2, inspection.PendingMessages.Count)
	exportPath := newBackupPath(t)
	c.runAdmin("export", "mailbox/a", exportPath).requireSuccess()

	// The deletion discards both messages, so the third passes them, as if they had been settled.
	c.runAdmin("delete", "mailbox/a").requireSuccess()
	c.exchangeMessage("3", "3")
	c.runAdmin("import", "mailbox/a", exportPath, "--overwrite").requireSuccess()
	c.exchangeMessage("4", "3", "4")
	c.waitForRecords("mailbox/a", probe.MessageUnconfirmed, "1", "2")

	c.runAdmin("import", "mailbox/copy", exportPath).requireSuccess()
	c.sendMessage("mailbox/copy", probe.Message{ID: "5", Route: []string{"mailbox/b"}})
	c.waitForRecords("mailbox/b", probe.MessageReceived, "3", "4", "5")
	c.waitForRecords("mailbox/copy", probe.MessageUnconfirmed)
}

// The recovered replica lacks the second message in both rooms, so the third has the same number.
func TestLaterMessagesArriveAfterAForcedRecovery(t *testing.T) {
	c := startMailboxCluster(t)
	c.exchangeMessage("1", "1")
	c.waitUntilHealthy()
	require.NoError(t, c.StopNode(newContext(t), "store-2"))
	c.waitForNodeState("store-2", "down")
	c.exchangeMessage("2", "1", "2")
	require.NoError(t, c.KillNode("store-0"))
	require.NoError(t, c.KillNode("store-1"))
	launchNodes(c, "store-2")
	c.waitForStatus(func(status clusterStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return shard.Leader != "" }) && status.hasProblem("store-2: ")
	})
	c.runAdmin("force-recover", "all", "--accept-data-loss").requireSuccess()
	c.exchangeMessage("3", "1", "3")
}
