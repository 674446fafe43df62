package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// Both clients send a token only when they are asked. See journal/bugs/token-request-waits-behind-download.md.
func TestClientThatAnswersTokenRequestsKeepsItsSocketAfterADownload(t *testing.T) {
	const downloadSize = 4 << 20
	for _, test := range []struct {
		name                      string
		isProvider, outlastsToken bool
	}{
		{"session of 0.6.0, fast download", false, false},
		{"session of 0.6.0, slow download", false, true},
		{"Hocuspocus provider, fast download", true, false},
		{"Hocuspocus provider, slow download", true, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startDocumentCluster(t, Config{})
			firstToken := signClaims(t, jwt.MapClaims{"exp": time.Now().Add(time.Minute).Unix()})
			var downloader *client
			var a *attachment
			tokenRequest, tokenResponse := "r", "r"+signClaims(t, nil)
			if test.isProvider {
				downloader = c.syncProvider("document/0", firstToken)
				a = c.findAttachment(0)
				tokenRequest = encodeProviderMessage("0", hocuspocus.TypeToken)
				tokenResponse = encodeProviderMessage("0", hocuspocus.TypeToken, signClaims(t, nil))
			} else {
				downloader = c.dialSocket(testRoom+"?roomd_attempt=1&roomd_features=transfer,refresh&token="+firstToken, subprotocol.Name)
				c.RunFor(time.Second)
				a = c.host.getLastAttachment()
			}
			var expectedExpiryCount knownissue.Range[int]
			if test.outlastsToken { // The download takes 102 s, and the gateway accepts the token for 90 s.
				c.Network.SetRouteBandwidth("gateway", "client", simenv.Bandwidth{BytesPerSecond: 40 << 10})
				expectedExpiryCount = knownissue.Range[int]{Min: 1, Max: 1}
			}
			a.sendBlob(a.getSocket(0), make([]byte, downloadSize))

			hasDownloaded := false
			for range 150 {
				c.RunFor(time.Second)
				hasDownloaded = hasDownloaded || slices.ContainsFunc(downloader.messages, func(message string) bool { return len(message) >= downloadSize })
				if slices.Contains(downloader.messages, tokenRequest) && !downloader.isClosed() {
					downloader.Send([]byte(tokenResponse), test.isProvider)
				}
				downloader.messages = nil
			}
			require.True(t, hasDownloaded, "the download is incomplete; the close reason is %q", downloader.reason)
			expiryCount := 0
			if downloader.isClosed() {
				assert.Equal(t, []any{closeTokenExpired.code, closeTokenExpired.reason}, []any{downloader.code, downloader.reason})
				expiryCount++
			}
			expectedExpiryCount.CheckValue(t, "closes with an expired token", expiryCount)
		})
	}
}
