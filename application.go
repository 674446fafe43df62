package roomd

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/app"
)

func init() { app.RegisterBuilder(newApplication) }

func newApplication([]*Type) (app.Application, error) {
	return nil, errors.ErrUnsupported
}
