package diagnosis

// Obstacle names the rule that postpones or refuses the removal of a node, despite evidence against it. It completes
// "NODE stays in service, because". The zero value says that no rule does.
type Obstacle string

const (
	obstacleStoreContact   Obstacle = "the controller misses most stores"
	obstacleHostContact    Obstacle = "the controller misses most hosts, and no gateway misses this one"
	obstacleRerouting      Obstacle = "nodes are reaching the controller through relays"
	obstacleNoTarget       Obstacle = "no other host could take its rooms"
	obstacleLateness       Obstacle = "recent delays lengthen its timeout"
	obstacleSlowHost       Obstacle = "it is slow or lossy, and no gateway misses it"
	obstacleSurge          Obstacle = "the hosts' output has surged"
	obstacleOverload       Obstacle = "the cluster is or was recently overloaded"
	obstacleBacklog        Obstacle = "a surge or an overload explains queues"
	obstacleTakeover       Obstacle = "a large takeover explains queues"
	obstacleMassJoin       Obstacle = "a mass join explains queues"
	obstacleShortEvidence  Obstacle = "the evidence has not lasted long enough"
	obstacleNoWitness      Obstacle = "no healthy gateway waits for it"
	obstacleFewWitnesses   Obstacle = "it looks healthy, and under a quarter of the gateways wait for it"
	obstacleCommonCause    Obstacle = "gateways wait for too many hosts"
	obstacleWidespreadCuts Obstacle = "many hosts are cut off or have recently left service"
	obstacleBudget         Obstacle = "too many hosts have recently left service"
	obstacleCapacity       Obstacle = "the other hosts would be over 90% busy"
)

// verdict is the result of one rule for evictions. The zero value says that the rule has no evidence.
type verdict struct {
	isDue    bool
	obstacle Obstacle
}

// decideVerdict returns a verdict that names obstacle unless isDue.
func decideVerdict(isDue bool, obstacle Obstacle) verdict {
	if isDue {
		return verdict{isDue: true}
	}
	return verdict{obstacle: obstacle}
}
