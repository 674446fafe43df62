package roomd

import (
	"flag"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/cli"
	"github.com/mabrook-studio/roomd/internal/engine"
)

// Main runs the roomd command line with the application's room types, and exits
// the process. The resulting binary has dev, the four roles and the
// administration commands.
func Main(types ...*Type) { cli.Main(NewApplication, types) }

// NewApplication validates root types, and returns them in the form that a host runs.
// It serves the packages of roomd, such as roomtest. An application calls [Main] instead.
func NewApplication(types ...*Type) (app.Application, error) {
	return engine.NewApplication(convertTypes(types, map[*Type]*engine.Type{}))
}

// Flags returns the set in which an application defines its own flags, before it calls [Main].
// The commands host and dev accept them, also from the environment and the configuration
// file. They are parsed before any room runs.
func Flags() *flag.FlagSet { return cli.ApplicationFlags }
