package client

import "github.com/coder/websocket"

// getCompressionMode never uses context takeover, which gateways decline.
func (o *Options) getCompressionMode() websocket.CompressionMode {
	if o.DisableCompression {
		return websocket.CompressionDisabled
	}
	return websocket.CompressionNoContextTakeover
}
