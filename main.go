package roomd

import (
	"fmt"
	"os"

	"github.com/mabrook-studio/roomd/internal/cli"
)

// Main runs the roomd command line with the application's room types, and exits
// the process. The resulting binary has every command: dev, the four roles and
// the administration commands.
func Main(types ...*Type) {
	application, err := newApplication(types)
	if err != nil {
		fmt.Fprintln(os.Stderr, "roomd.Main:", err)
		os.Exit(1)
	}
	os.Exit(cli.Run(application, os.Args, os.Stdout, os.Stderr))
}
