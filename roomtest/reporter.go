package roomtest

import (
	"context"
	"fmt"
	"io"
	"os"
)

// reporter is the part of [testing.TB] that a [Room] uses.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Output() io.Writer
	Context() context.Context
}

// panicReporter is the reporter outside a test.
type panicReporter struct{}

func (panicReporter) Helper() {}
func (panicReporter) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
func (panicReporter) Output() io.Writer        { return os.Stderr }
func (panicReporter) Context() context.Context { return context.Background() }
