package e2e

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
)

func TestMessageOfARestoredRoomWaitsUntilTheRestoreEnds(t *testing.T) {
	lost, path := startMailboxCluster(t), newBackupPath(t)
	for _, room := range []string{"mailbox/a", "mailbox/b"} {
		lost.sendMessage(room, probe.Message{ID: "saved", Route: []string{room}})
		lost.waitForRecords(room, probe.MessageReceived, "saved")
	}
	lost.runAdmin("backup", path).requireSuccess()
	lost.Stop()

	for lastFlag, expectedIDs := range map[string][]string{"--abort=false": {"saved", "later"}, "--abort": {"later"}} {
		c := startCluster(t, func(config *devcluster.Config) { config.Binary = linkBinary(t, mailboxBinaryName) })
		interrupted := c.startAdmin("restore", path, "--max-rate=1")
		sender, receiver := "mailbox/a", "mailbox/b"
		waitUntil(t, func() error {
			switch output := c.runAdmin("list").requireSuccess(); {
			case strings.Contains(output, receiver):
				sender, receiver = receiver, sender
			case !strings.Contains(output, sender):
				return errors.New("no room has been restored")
			}
			return nil
		})
		c.sendMessage(sender, probe.Message{ID: "later", Route: []string{receiver}})
		interrupted.endWithSignal(syscall.SIGKILL)
		require.True(t, c.getStatus().hasProblem("a restore has not finished"))
		require.Contains(t, c.runAdmin("inspect", sender).requireSuccess(), receiver+": 1, since ")

		c.runAdmin("restore", path, lastFlag).requireSuccess()
		c.waitForRecords(receiver, probe.MessageReceived, expectedIDs...)
		c.waitUntilHealthy()
		c.Stop()
	}
}
