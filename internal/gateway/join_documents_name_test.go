package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestMessageWithAnInvalidNameReachesNoOtherDocument(t *testing.T) {
	for _, size := range []int{0, hocuspocus.MaxAddressSize + 1, 5 * hocuspocus.MaxAddressSize} {
		c := startDocumentCluster(t, Config{})
		client := c.openDocuments(2, false)
		client.sendProviderMessage(strings.Repeat("x", size), hocuspocus.TypeToken, "")
		client.sendProviderMessage("1", syncUpdate, "edit")
		c.RunFor(time.Second)
		expected := []string{encodeProviderMessage("1", syncUpdate, "edit")}
		assert.Equal(t, expected, c.findAttachment(1).describeEvents()[2:], "name of %d bytes", size)

		client.Close(protocol.CloseNormal, "")
		c.expectClose(client, protocol.CloseTryAgainLater, "may not have committed")
	}
}

func TestMessageWithAnEmptyNameDoesNotReachTheOnlyDocument(t *testing.T) {
	if knownissue.ExpectFailure(t, `the room got a message of another provider`) {
		return
	}
	c := startDocumentCluster(t, Config{})
	client := c.openDocuments(1, false)
	client.sendProviderMessage("", hocuspocus.TypeToken, "")
	c.RunFor(time.Second)
	assert.Empty(t, c.findAttachment(0).describeEvents()[2:], "the room got a message of another provider")
}
