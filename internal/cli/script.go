package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/host"
)

const (
	scriptFlag = "script"
	// devBundleName is the file in dev's data directory that its hosts run. It has the last script that loaded.
	devBundleName = "script.js"
)

// ScriptEngine has the functions of package script, which only some binaries link.
type ScriptEngine struct {
	Bundle func(path string) (code string, err error)
	Watch  func(path string, onBuild func(code string, err error)) (stop func(), err error)
	Load   func(code string, turnTimeout time.Duration) (app.Application, error)
}

// Scripts is nil unless the binary can run scripts.
var Scripts *ScriptEngine

// scriptFile is the state of --script.
type scriptFile struct{ path, code string }

func (s *scriptFile) addFlag(command *cobra.Command) {
	if Scripts != nil {
		command.Flags().StringVar(&s.path, scriptFlag, "", "TypeScript or JavaScript `file` whose default export has the room types")
	}
}

// loadScript gives JavaScript less time than the host gives a turn, so an endless loop fails its turn without isolating the room.
func loadScript(code string, turnTimeout time.Duration) (app.Application, error) {
	return Scripts.Load(code, turnTimeout*2/5)
}

// bundleScript returns code that has loaded without an error.
func bundleScript(path string, turnTimeout time.Duration) (code string, application app.Application, err error) {
	if code, err = Scripts.Bundle(path); err == nil {
		application, err = loadScript(code, turnTimeout)
	}
	if err != nil {
		return "", nil, fmt.Errorf("%s: %w", path, err)
	}
	return code, application, nil
}

// loadIntoHost replaces the host's application. A child process reads the code from its standard
// input, because a deploy may have changed the files since the host started.
func (s *scriptFile) loadIntoHost(config *host.Config, childName string) (err error) {
	switch {
	case s.path == "" || childName == monitorName:
	case childName == "":
		s.code, config.Application, err = bundleScript(s.path, config.TurnTimeout)
	default:
		var code []byte
		if code, err = io.ReadAll(os.Stdin); err == nil {
			config.Application, err = loadScript(string(code), config.TurnTimeout)
		}
	}
	return err
}

// openCode returns the standard input of a child process.
func (s *scriptFile) openCode() io.Reader {
	if s.path == "" {
		return nil
	}
	return strings.NewReader(s.code)
}

// extendBuildID returns the ID of the executable's build together with this script.
func (s *scriptFile) extendBuildID(build string) string {
	if s.path == "" {
		return build
	}
	return formatBuildID(xxhash.Sum64String(build + s.code))
}

// loadDevScript returns the flags with which dev's hosts run the script.
func (c *devCommand) loadDevScript() (hostFlags []string, err error) {
	if c.script.path == "" {
		return nil, nil
	}
	if c.script.code, c.application, err = bundleScript(c.script.path, host.DefaultConfig().TurnTimeout); err != nil {
		return nil, err
	}
	path, err := filepath.Abs(filepath.Join(c.config.DataDirectory, devBundleName))
	c.config.PrepareDirectory = func() error { return c.writeDevBundle(c.script.code) }
	return []string{"--" + scriptFlag, path}, err
}

func (c *devCommand) writeDevBundle(code string) error {
	return renameio.WriteFile(filepath.Join(c.config.DataDirectory, devBundleName), []byte(code), 0o600)
}

// watchDevScript deploys each version of the script that loads, until stop is called. A build waits for the previous deploy.
func (c *devCommand) watchDevScript(ctx context.Context, cluster *devcluster.Cluster) (stop func(), err error) {
	if c.script.path == "" {
		return func() {}, nil
	}
	// A host fails to drain if the new script lacks the type or the schema of one of its rooms.
	deployment := devcluster.Deployment{OnFailedExit: func(err error) { fmt.Fprintf(c.ErrOrStderr(), "%v\n", err) }}
	if c.config.HostCount == 1 {
		deployment.SpareCount = 1
	}
	return Scripts.Watch(c.script.path, func(code string, err error) {
		if err == nil && code == c.script.code {
			return
		}
		if err == nil {
			_, err = loadScript(code, host.DefaultConfig().TurnTimeout)
		}
		if err != nil {
			fmt.Fprintf(c.ErrOrStderr(), "\n%v\n\nThe previous version of %s keeps running.\n", err, c.script.path)
			return
		}
		if err = c.writeDevBundle(code); err == nil {
			err = cluster.DeployHosts(ctx, deployment)
		}
		if err == nil {
			c.script.code = code
			fmt.Fprintf(c.OutOrStdout(), "Deployed %s.\n", c.script.path)
		} else if ctx.Err() == nil {
			c.script.code = ""
			fmt.Fprintf(c.ErrOrStderr(), "The deploy of %s failed: %v\n", c.script.path, err)
		}
	})
}

func newBundleCommand() *cobra.Command {
	return &cobra.Command{
		Use: "bundle SCRIPT FILE", Short: "Check a script, and write it with its imports to one file for --script", Args: requireArgs,
		RunE: func(command *cobra.Command, args []string) error {
			if extension := filepath.Ext(args[1]); extension != ".js" && extension != ".cjs" {
				return newUsageError("invalid FILE %q: expected a name that ends with .js", args[1])
			}
			input, _ := os.Stat(args[0])
			if output, err := os.Stat(args[1]); err == nil && os.SameFile(input, output) {
				return newUsageError("FILE %q is SCRIPT itself", args[1])
			}
			code, _, err := bundleScript(args[0], host.DefaultConfig().TurnTimeout)
			if err != nil {
				return err
			}
			return renameio.WriteFile(args[1], []byte(code), 0o644)
		},
	}
}
