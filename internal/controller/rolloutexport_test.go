package controller

import (
	"testing"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// StartRolloutOfRoomTypes returns the error of a rollout between builds that announce the given types.
// It is exported for tests that import the root package, which depends on this one.
func StartRolloutOfRoomTypes(t *testing.T, regularTypes, canaryTypes []protocol.RoomType) error {
	c := startCluster(t, 1, 0)
	c.startBuild("regular", "old", false, regularTypes...)
	c.startBuild("canary", "new", true, canaryTypes...)
	_, err := callMethod(c, admin.StartRollout, tenPercent)
	return err
}
