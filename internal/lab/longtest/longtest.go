// Package longtest marks the tests that "go test ./..." omits, so that each package finishes within
// Go's timeout of 10 minutes on two CPUs. The Makefile and CI run them all.
package longtest

import (
	"os"
	"testing"
)

const variable = "ROOMD_LONG_TESTS"

// IsEnabled reports whether the environment variable ROOMD_LONG_TESTS is set.
func IsEnabled() bool { return os.Getenv(variable) != "" }

// SkipUnlessEnabled skips t unless the environment variable ROOMD_LONG_TESTS is set.
func SkipUnlessEnabled(t testing.TB) {
	t.Helper()
	if !IsEnabled() {
		t.Skipf("a long test runs only if %s is set, as in \"make test\"", variable)
	}
}
