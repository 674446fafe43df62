// Command roomd is the roomd runtime with the whiteboard and Yjs documents as its room types, or those of a script.
package main

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/lab"
	"github.com/mabrook-studio/roomd/internal/lab/chaos"
	"github.com/mabrook-studio/roomd/internal/lab/costlyroom"
	"github.com/mabrook-studio/roomd/internal/lab/probe/proberoom"
	"github.com/mabrook-studio/roomd/script"
	"github.com/mabrook-studio/roomd/yjs"
)

func main() {
	types := []*roomd.Type{whiteboard.Type, yjs.NewType(yjs.Options{})}
	if chaos.IsProbeRequested() {
		types = append(types, proberoom.Type, proberoom.MailboxType, proberoom.CopyableType)
	}
	if costlyroom.IsRequested() {
		types = append(types, costlyroom.NewType(costlyroom.Spin))
	}
	script.AddFlag()
	lab.Main(types...)
}
