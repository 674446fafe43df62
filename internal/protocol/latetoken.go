package protocol

// TokenTimeoutHeader is set in [Request.Header] if the gateway stopped waiting for a token message,
// and admitted the socket as anonymous. Nothing has verified a token that the socket sends later.
const TokenTimeoutHeader = "Roomd-Token-Timeout"
