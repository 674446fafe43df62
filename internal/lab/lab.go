// Package lab holds the tools that test and measure roomd: the load generator,
// the history checker, the fault injector and the simulator. No package of the
// product imports them, so applications do not link them.
package lab

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli"
	"github.com/mabrook-studio/roomd/internal/lab/benchcli"
	"github.com/mabrook-studio/roomd/internal/lab/chaos"
)

// Main is [roomd.Main] with the commands bench, check and chaos.
func Main(types ...*roomd.Type) {
	cli.Main(roomd.NewApplication, types, benchcli.NewBenchCommand(), benchcli.NewCheckCommand(), chaos.NewCommand())
}
