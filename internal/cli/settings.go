package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	configFlag        = "config"
	environmentPrefix = "ROOMD_"
	// sourceAnnotation marks a flag whose value did not come from the command line.
	sourceAnnotation = "source"
	// unsharedAnnotation marks a flag whose name has another meaning in other commands.
	// It reads neither the environment nor the top level of the configuration file.
	unsharedAnnotation = "unshared"
	// exclusiveAnnotation is the key under which Cobra lists a flag's mutually exclusive groups.
	exclusiveAnnotation = "cobra_annotation_mutually_exclusive"
)

// expectedValues describes each flag type whose parser's own error does not.
var expectedValues = map[string]string{
	"bool":     "true or false",
	"duration": "a duration with a unit, such as 500ms, 10s or 1h30m",
	"float64":  "a number",
	"int":      "an integer",
	"uint32":   "an integer from 0 to 4294967295",
}

// applySettings gives each flag that the command line omits its value from the
// environment, or else from the configuration file.
func applySettings(command *cobra.Command) error {
	flags := command.Flags()
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed && isSetting(flag) && isShared(flag) {
			failures = append(failures, setFlag(flags, flag, variable, value))
		}
	})
	if err := errors.Join(failures...); err != nil {
		return err
	}
	if path := getConfigPath(command); path != "" {
		return applyConfigFile(command, path)
	}
	return nil
}

// validateFlagGroups checks the mutually exclusive flags. One that is set to false or to the
// empty string conflicts with none, so that it can override a source of lower precedence.
func validateFlagGroups(command *cobra.Command) error {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value := flag.Value.String(); value == "" || value == "false" && flag.Value.Type() == "bool" {
			delete(flag.Annotations, exclusiveAnnotation)
		}
	})
	return command.ValidateFlagGroups()
}

func getConfigPath(command *cobra.Command) string { return command.Flag(configFlag).Value.String() }

// isSetting excludes --help and --version.
func isSetting(flag *pflag.Flag) bool { return flag.Annotations[cobra.FlagSetByCobraAnnotation] == nil }

func isShared(flag *pflag.Flag) bool { return flag.Annotations[unsharedAnnotation] == nil }

func isOnCommandLine(flag *pflag.Flag) bool {
	return flag.Changed && flag.Annotations[sourceAnnotation] == nil
}

// setFlag parses value into flag. source names the value's origin in an error.
func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, source, value string) error {
	if err := flags.Set(flag.Name, value); err != nil {
		return describeInvalidValue(source, flag, value, errors.Unwrap(err))
	}
	return flags.SetAnnotation(flag.Name, sourceAnnotation, []string{source})
}

// describeFlagError words an error of the command line like those of the other sources.
func describeFlagError(_ *cobra.Command, err error) error {
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok {
		return describeInvalidValue("--"+invalid.GetFlag().Name, invalid.GetFlag(), invalid.GetValue(), invalid.Unwrap())
	}
	return err
}

func describeInvalidValue(source string, flag *pflag.Flag, value string, cause error) error {
	if expected, ok := expectedValues[flag.Value.Type()]; ok && !errors.Is(cause, strconv.ErrRange) && !errors.Is(cause, errNegative) {
		cause = errors.New("expected " + expected)
	}
	return fmt.Errorf("%s: invalid value %q: %w", source, value, cause)
}

func writeSettings(w io.Writer, flags *pflag.FlagSet) {
	writeRow(w, "SETTING", "VALUE", "SOURCE")
	flags.VisitAll(func(flag *pflag.Flag) {
		switch {
		case !isSetting(flag):
		case !flag.Changed:
			writeRow(w, flag.Name, flag.Value, "default")
		case isOnCommandLine(flag):
			writeRow(w, flag.Name, flag.Value, "command line")
		default:
			writeRow(w, flag.Name, flag.Value, flag.Annotations[sourceAnnotation][0])
		}
	})
}
