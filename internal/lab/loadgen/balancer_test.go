package loadgen

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

func TestBalancerAvoidsUnreadyGateways(t *testing.T) {
	for _, hasRoomAffinity := range []bool{false, true} {
		world, a, b := simenv.NewWorld(1), &url.URL{Host: "a"}, &url.URL{Host: "b"}
		g := &Generator{config: Config{HasRoomAffinity: hasRoomAffinity}, gateways: []*url.URL{a, b}, origin: world.Now()}
		w := &worker{generator: g, loop: world.NewProcess("clients"), balancer: newBalancer(g)}
		countSelectedGateways := func() int {
			isSelected := map[*url.URL]bool{}
			for index := range 100 {
				isSelected[w.selectGateway(fmt.Sprint(index))] = true
			}
			return len(isSelected)
		}

		assert.False(t, w.recordDialFailure(a, "another 503"))
		assert.Equal(t, 2, countSelectedGateways())

		assert.True(t, w.recordDialFailure(a, reasonUnready))
		assert.Equal(t, 1, countSelectedGateways())
		assert.Same(t, b, w.selectGateway("room"))

		world.RunFor(unreadyDuration)
		assert.Equal(t, 2, countSelectedGateways())

		assert.True(t, w.recordDialFailure(a, reasonUnready))
		assert.False(t, w.recordDialFailure(b, reasonUnready), "no gateway is ready")
		assert.Equal(t, 2, countSelectedGateways())
	}
}
