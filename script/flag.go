package script

import (
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/cli"
)

// AddFlag gives the commands dev and host the flag --script, whose types then replace those of [roomd.Main].
// It also adds the command bundle. Call it before Main.
func AddFlag() { cli.Scripts = &cli.ScriptEngine{Bundle: Bundle, Watch: Watch, Load: loadApplication} }

func loadApplication(code string, turnTimeout time.Duration) (app.Application, error) {
	types, err := Load(code, Options{TurnTimeout: turnTimeout})
	if err != nil {
		return nil, err
	}
	return roomd.NewApplication(types...)
}
