package cli

import (
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func newDrainCommand() *cobra.Command {
	return newAdminCommand("drain HOST", "Move every room off a host, and give it no new ones", runDrain).Command
}

func runDrain(c *adminCommand, args []string) error {
	var progress admin.DrainProgress
	request := admin.DrainRequest{Host: protocol.NodeID(args[0])}
	err := pollUntilComplete(func() (_ bool, err error) {
		progress, err = callMethod(c, admin.Drain, request)
		request = progress.BuildNextRequest()
		switch {
		case err != nil || progress.IsComplete:
		case progress.WaitReason != "":
			c.printProgress("Waiting: %s", progress.WaitReason)
		default:
			c.printProgress("Rooms left on %s: %d", progress.Host, progress.RoomCount)
		}
		return progress.IsComplete, err
	})
	if err != nil {
		return err
	}
	return c.printSummary(progress, "%s is drained.", progress.Host)
}

func newUndrainCommand() *cobra.Command {
	return newAdminCommand("undrain NODE", "Cancel the drain of a host or the decommissioning of a store", func(c *adminCommand, args []string) error {
		request := admin.NodeRequest{Node: protocol.NodeID(args[0])}
		if _, err := callMethod(c, admin.Undrain, request); err != nil {
			return err
		}
		return c.printSummary(request, "%s accepts new work.", request.Node)
	}).Command
}
