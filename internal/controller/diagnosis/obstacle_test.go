package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestObstacleNamesTheRuleThatKeepsAHost(t *testing.T) {
	for expected, injectFault := range map[Obstacle]func(*trackedFleet){
		"":                    func(*trackedFleet) {},
		obstacleShortEvidence: func(f *trackedFleet) { reportLag(f.gateways, f.hosts[:1]) },
		obstacleFewWitnesses:  func(f *trackedFleet) { reportLag(f.gateways[:minWitnessMachines], f.hosts[:1]) },
		obstacleCommonCause:   func(f *trackedFleet) { reportLag(f.gateways, f.hosts[:10]) },
		obstacleBudget: func(f *trackedFleet) {
			f.runFor(time.Second)
			for index := 1; index <= 8; index++ {
				f.RecordEviction(&f.hosts[index], ReasonStall)
			}
			assert.Equal(t, obstacleBudget, f.FindDegradationObstacle(protocol.RoleHost))
			f.stallHosts(f.hosts[:1])
		},
	} {
		f := &trackedFleet{fleet: newFleet(24)}
		injectFault(f)
		f.Observe(f.nodes, TickInterval)
		reason, obstacle := f.JudgeNode(&f.hosts[0], &Observer{HostTimeout: DefaultHostTimeout})
		assert.Empty(t, reason, expected)
		assert.Equal(t, expected, obstacle)
	}
}
