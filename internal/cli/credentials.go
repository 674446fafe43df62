package cli

import (
	"crypto/tls"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
)

const defaultCredentialsValidity = 10 * 365 * 24 * time.Hour

func newCredentialsCommand() *cobra.Command {
	validity := defaultCredentialsValidity
	command := &cobra.Command{
		Use:   "credentials DIRECTORY",
		Short: "Create the credentials that authenticate and encrypt links",
		Args:  requireArgs,
		RunE: func(command *cobra.Command, args []string) error {
			if err := credentials.Create(args[0], validity); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created credentials in %s, valid until %s.\n"+
				"Copy the directory to every node and pass it as --credentials-dir. It gives full access to the cluster.\n",
				args[0], time.Now().Add(validity).Format(time.DateOnly))
			return nil
		},
	}
	command.Flags().Var(newDurationValue(&validity), "validity", "time until the certificates expire")
	return command
}

func addCredentialsFlag(flags *pflag.FlagSet, directory *string) {
	flags.StringVar(directory, "credentials-dir", "", "`directory` made by the credentials command; required off loopback, and reloaded when it changes")
}

// watchLinkTLS returns nil, for plaintext links, only if every one of addresses is on loopback.
func watchLinkTLS(watcher *filewatch.Watcher, directory string, addresses []string) (func() *tls.Config, error) {
	if directory != "" {
		getConfig, err := credentials.Watch(watcher, directory)
		if err != nil {
			return nil, fmt.Errorf("--credentials-dir: %w", err)
		}
		return getConfig, nil
	}
	for _, address := range addresses {
		if !isLoopback(address) {
			return nil, newUsageError("%s is not a loopback address, so --credentials-dir is required; the credentials command creates one", address)
		}
	}
	return nil, nil
}
