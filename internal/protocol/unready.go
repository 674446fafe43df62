package protocol

// UnreadyHeader, with any value in a gateway's 503, says that the gateway also fails its readiness check.
// It refuses all upgrades for now, so a load balancer or client may try another gateway at once.
const UnreadyHeader = "Roomd-Unready"
