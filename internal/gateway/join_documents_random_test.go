package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// FuzzSharedConnections checks that no order of messages, closes and stalls makes a gateway panic or retain anything.
func FuzzSharedConnections(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := startDocumentCluster(t, Config{MaxSockets: []int{0, 8}[random.IntN(2)], ReassemblyLimit: []int{0, 8 << 20}[random.IntN(2)]})
		tokens := []string{"", "invalid", signClaims(t, nil), signClaims(t, jwt.MapClaims{"exp": time.Now().Unix() - 25})}
		clients := make([]*client, 2)
		for range 300 {
			index := random.IntN(len(clients))
			if clients[index] == nil || clients[index].isClosed() {
				clients[index] = c.openDocuments(0, random.IntN(4) == 0)
			}
			if random.IntN(4) == 0 {
				c.runRandomHostAction(random)
			} else if !runRandomProviderAction(clients[index], random, tokens) {
				clients[index] = nil
			}
			c.RunFor([]time.Duration{0, 0, 0, 100 * time.Microsecond, time.Millisecond, 20 * time.Millisecond, time.Second}[random.IntN(7)])
		}
		c.documentHost.isHolding = false
		for _, a := range c.documentHost.attachments {
			a.commitEvents()
		}
	})
}

func drawContent(random *rand.Rand) string {
	return strings.Repeat("x", []int{0, 10, 10, 3000, 100_000, 1_500_000}[random.IntN(6)])
}

func runRandomProviderAction(c *client, random *rand.Rand, tokens []string) (isUsable bool) {
	name, token := fmt.Sprint(random.IntN(4)), tokens[random.IntN(len(tokens))]
	switch choice := random.IntN(40); {
	case !c.isOpen:
		return false
	case choice < 10:
		c.sendHandshake(name, token)
	case choice < 13:
		c.sendProviderMessage(name, hocuspocus.TypeToken, token)
	case choice < 16:
		c.sendProviderMessage(name, closeNotice)
	case choice < 34:
		c.sendProviderMessage(name, []hocuspocus.Type{syncUpdate, syncUpdate, syncStep1, syncStep2, stateless}[random.IntN(5)], drawContent(random))
	case choice < 38:
		c.Conn().SetReadPaused(choice == 34)
	case choice == 38:
		c.Close(protocol.CloseNormal, "")
		return false
	default:
		c.Conn().Abort()
		return false
	}
	return true
}

func (c documentCluster) runRandomHostAction(random *rand.Rand) {
	h := c.documentHost
	if h.isHolding = random.IntN(3) == 0; len(h.attachments) == 0 {
		return
	}
	a := h.attachments[max(0, len(h.attachments)-1-random.IntN(4))]
	if len(a.events) == 0 {
		return
	}
	switch socket := a.getSocket(len(a.events) - 1); random.IntN(4) {
	case 0:
		code := []protocol.CloseCode{protocol.CloseNormal, protocol.CloseTryAgainLater, 4410}[random.IntN(3)]
		a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: socket, Code: code})
	case 1:
		a.sendBlob(socket, []byte(strings.Repeat("x", 300_000)))
	default:
		a.commitEvents(newSend(socket, strings.Repeat("x", []int{10, 100_000}[random.IntN(2)])))
	}
}
