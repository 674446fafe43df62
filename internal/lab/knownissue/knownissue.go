// Package knownissue marks the test of an open bug as an expected failure.
// Each such bug also has one entry: in README.md if it loses data, gives a wrong answer or weakens security,
// and otherwise in docs/known-issues.md.
//
// A marked test begins with the marker, and the fix of the bug removes only the marker and the entry:
//
//	if knownissue.ExpectFailure(t, `socket closed with 1013`) {
//		return
//	}
//
// The marker runs the test in a child process, where it returns false, so the test may use any fixture, and may panic.
// It accepts any further failure of that test. If the bug shows in one figure, use a [Range], which keeps the other checks.
package knownissue

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// childVariable is set in the environment of the child process that runs the body of a marked test.
const childVariable = "ROOMD_RUN_KNOWN_ISSUE"

var errPassed = errors.New("the test passed; if its bug is fixed, remove the marker and its known-issues entry")

// ExpectFailure fails t unless the test fails with output that matches the regular expression pattern.
// The test must return at once if the result is true.
func ExpectFailure(t *testing.T, pattern string) bool {
	t.Helper()
	return expectFailure(t, pattern, nil)
}

// ExpectIntermittentFailure is ExpectFailure for a failure that depends on timing, so the test may also pass.
func ExpectIntermittentFailure(t *testing.T, pattern string) bool {
	t.Helper()
	return expectFailure(t, pattern, errPassed)
}

func expectFailure(t *testing.T, pattern string, allowedError error) bool {
	t.Helper()
	if os.Getenv(childVariable) != "" {
		return false
	}
	if err := checkFailure(t, t.Name(), pattern); err != nil && !errors.Is(err, allowedError) {
		t.Error(err)
	}
	return true
}

// checkFailure runs the test testName in a child process, and returns nil if it fails with output that matches pattern.
func checkFailure(t *testing.T, testName, pattern string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	filter := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), executable, "-test.run="+filter)
	if deadline, ok := t.Deadline(); ok { // The child times out first, so that its goroutine dump is reported.
		command.Args = append(command.Args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	switch {
	case err == nil:
		return errPassed
	case !regexp.MustCompile(pattern).Match(output):
		return fmt.Errorf("the test failed (%w), but its output does not match %q:\n%s", err, pattern, output)
	}
	t.Logf("the test failed as expected, with %q", pattern)
	return nil
}
