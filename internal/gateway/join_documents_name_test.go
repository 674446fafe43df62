package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var invalidNames = []string{
	"",
	strings.Repeat("x", hocuspocus.MaxAddressSize+1),
	strings.Repeat("x", 5*hocuspocus.MaxAddressSize),
	"name\x00" + strings.Repeat("x", hocuspocus.MaxAddressSize),
}

func TestMessageWithAnInvalidNameReachesNoOtherDocument(t *testing.T) {
	for _, name := range invalidNames {
		for _, counts := range [][2]int{{0, 1}, {0, 2}, {1, 1}, {1, 2}, {2, 2}} {
			earlierCount, documentCount := counts[0], counts[1]
			t.Run(fmt.Sprintf("%d bytes after %d of %d documents", len(name), earlierCount, documentCount), func(t *testing.T) {
				c := startDocumentCluster(t, Config{})
				client := c.openDocuments(earlierCount, false)
				client.sendProviderMessage(name, hocuspocus.TypeToken, "")
				c.RunFor(100 * time.Millisecond)
				for index := earlierCount; index < documentCount; index++ {
					client.sendHandshake(fmt.Sprint(index), "")
					client.sendProviderMessage(name, syncUpdate, "foreign edit")
				}
				c.RunFor(5 * time.Second)
				for index := range documentCount {
					client.sendProviderMessage(fmt.Sprint(index), syncUpdate, "edit")
					c.RunFor(time.Second)
					expected := []string{encodeProviderMessage(fmt.Sprint(index), syncUpdate, "edit")}
					assert.Equal(t, expected, c.findAttachment(index).describeEvents()[handshakeEventCount:])
				}

				client.Close(protocol.CloseNormal, "")
				c.expectClose(client, protocol.CloseTryAgainLater, "may not have committed")
			})
		}
	}
}

func TestConnectionWithOnlyAnInvalidNameIsRefused(t *testing.T) {
	for _, name := range invalidNames {
		c := startDocumentCluster(t, Config{})
		client := c.openDocuments(0, false)
		client.sendProviderMessage(name, hocuspocus.TypeToken, "")
		client.sendProviderMessage(name, syncStep1, "")
		c.RunFor(2 * time.Second)
		c.expectClose(client, protocol.ClosePolicyViolation, "expected the room's ID")
	}
}

func TestProviderWithAnInvalidNameGetsACloseNotice(t *testing.T) {
	for _, name := range invalidNames[:2] {
		c := startDocumentCluster(t, Config{})
		client := c.openDocuments(1, false)
		client.sendHandshake(name, "")
		c.RunFor(time.Second)
		assert.Equal(t, []string{encodeProviderMessage(name, closeNotice, "1008: a document's name must have 1 to 1024 bytes")}, client.messages)
	}
}
