package cli

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
	"github.com/mabrook-studio/roomd/internal/gateway"
	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/link/credentials"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const keyFlagNames = "--jwt-secret-file, --jwt-public-key-file or --jwks-url"

// clientAccessSettings holds the flags that decide who can use a gateway, and over which transport.
type clientAccessSettings struct {
	certificatePath, keyPath    string
	secretPaths, publicKeyPaths []string
	jwksURL                     string
	origins, proxies            []string
	closesExpiredSockets        bool
	policy                      auth.Policy
}

func (s *clientAccessSettings) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&s.certificatePath, "tls-cert-file", "", "PEM `file` with the certificate chain for clients; reloaded when it changes")
	flags.StringVar(&s.keyPath, "tls-key-file", "", "PEM `file` with the key of --tls-cert-file")
	flags.StringSliceVar(&s.secretPaths, "jwt-secret-file", nil, "verify tokens with the shared secret in any of these `files` or directories; reloaded when they change")
	flags.StringSliceVar(&s.publicKeyPaths, "jwt-public-key-file", nil, "verify tokens with the PEM public key in any of these `files` or directories; reloaded when they change")
	flags.StringVar(&s.jwksURL, "jwks-url", "", "verify tokens with the JSON Web Key Set at this `URL`")
	flags.StringVar(&s.policy.Issuer, "jwt-issuer", "", "`value` that a token must have as \"iss\"")
	flags.StringVar(&s.policy.Audience, "jwt-audience", "", "`value` that a token must have in \"aud\"")
	flags.BoolVar(&s.policy.AllowsAnonymous, "allow-anonymous", false, "admit clients without a token to every room")
	flags.BoolVar(&s.closesExpiredSockets, "close-expired-sockets", true,
		"close a socket when its token expires, even if its client cannot be asked for a new one")
	flags.StringSliceVar(&s.origins, "allowed-origins", nil,
		"`origins` of the pages that may connect, such as https://*.example.com (default any if a token is required, else the gateway's own and loopback)")
	flags.StringSliceVar(&s.proxies, "trusted-proxies", nil, "`addresses` or CIDR ranges of the load balancers that send a PROXY protocol header")
	command.MarkFlagsMutuallyExclusive("jwt-secret-file", "jwt-public-key-file", "jwks-url")
}

// completeConfig validates the settings and applies them to config.
func (s *clientAccessSettings) completeConfig(ctx context.Context, watcher *filewatch.Watcher, config *gateway.Config) (err error) {
	if err := s.loadKeys(ctx, watcher, config); err != nil {
		return err
	}
	if err := s.resolveOrigins(config.ListenAddress); err != nil {
		return err
	}
	config.Authorize, config.KeepExpiredSockets = s.policy.Authorize, !s.closesExpiredSockets
	if config.TrustedProxies, err = parseTrustedProxies(s.proxies); err != nil {
		return err
	}
	return s.loadCertificate(watcher, config)
}

func (s *clientAccessSettings) loadKeys(ctx context.Context, watcher *filewatch.Watcher, config *gateway.Config) (err error) {
	policy, flagName := &s.policy, ""
	switch {
	case len(s.secretPaths) > 0:
		flagName = "jwt-secret-file"
		policy.FindKey, err = auth.WatchSecrets(watcher, s.secretPaths)
	case len(s.publicKeyPaths) > 0:
		flagName = "jwt-public-key-file"
		policy.FindKey, err = auth.WatchPublicKeys(watcher, s.publicKeyPaths)
	case s.jwksURL != "":
		flagName = "jwks-url"
		policy.FindKey, err = auth.FetchKeySet(ctx, s.jwksURL, config.Logger)
	case policy.Issuer != "" || policy.Audience != "":
		return newUsageError("--jwt-issuer and --jwt-audience need %s", keyFlagNames)
	case !policy.AllowsAnonymous: // Even a loopback address can be behind a reverse proxy.
		return newUsageError("authenticate clients with %s, or pass --allow-anonymous", keyFlagNames)
	}
	if err != nil {
		return fmt.Errorf("--%s: %w", flagName, err)
	}
	if policy.FindKey != nil && policy.AllowsAnonymous {
		config.Logger.Warn("--allow-anonymous makes tokens optional, so only the application can keep a client out of a room")
	}
	return nil
}

func (s *clientAccessSettings) resolveOrigins(listenAddress string) error {
	origins := &s.policy.Origins
	for _, text := range s.origins {
		pattern, err := auth.ParseOriginPattern(text)
		if err != nil {
			return newUsageError("--allowed-origins: %w", err)
		}
		origins.Patterns = append(origins.Patterns, pattern)
	}
	requiresToken := s.policy.FindKey != nil && !s.policy.AllowsAnonymous
	origins.ChecksHost = !requiresToken && isLoopback(listenAddress) && len(s.proxies) == 0
	switch {
	case len(s.origins) > 0:
	case requiresToken:
		// A browser does not add a token by itself, so a foreign page has none.
		origins.Patterns = []string{auth.AnyOrigin}
	default:
		origins.AllowsLoopback, origins.AllowsSameHost = true, !isLoopback(listenAddress)
	}
	return nil
}

func (s *clientAccessSettings) loadCertificate(watcher *filewatch.Watcher, config *gateway.Config) (err error) {
	switch {
	case (s.certificatePath == "") != (s.keyPath == ""):
		return newUsageError("--tls-cert-file is %q and --tls-key-file is %q; expected both or neither", s.certificatePath, s.keyPath)
	case s.certificatePath != "":
		if config.TLS, err = credentials.WatchServer(watcher, s.certificatePath, s.keyPath, config.Logger); err != nil {
			return fmt.Errorf("--tls-cert-file: %w", err)
		}
	case !isLoopback(config.ListenAddress):
		config.Logger.Warn("client connections are not encrypted; set --tls-cert-file unless a load balancer terminates TLS")
	}
	return nil
}

func parseTrustedProxies(texts []string) (prefixes []netip.Prefix, _ error) {
	for _, text := range texts {
		text = strings.TrimSpace(text)
		prefix, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			prefix, err = address.Prefix(address.BitLen())
		}
		if err != nil {
			return nil, newUsageError("--trusted-proxies: invalid value %q: expected an IP address, or a range such as 10.0.0.0/8", text)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// hasClientAccessSettings reports whether a gateway with args, in this environment, has a key or can have remote clients.
// It also holds for invalid settings, which that gateway reports itself.
func hasClientAccessSettings(root *cobra.Command, args []string) bool {
	command, _, err := root.Find([]string{string(protocol.RoleGateway)})
	if err != nil || command.ParseFlags(args) != nil || applySettings(command) != nil {
		return true
	}
	isSet := func(name string) bool {
		flag := command.Flag(name)
		return flag.Value.String() != flag.DefValue
	}
	listen := command.Flag("listen") // Only args can replace the address that "dev" passes.
	return command.Flag("allow-anonymous").Changed || isOnCommandLine(listen) && !isLoopback(listen.Value.String()) ||
		slices.ContainsFunc([]string{"jwt-secret-file", "jwt-public-key-file", "jwks-url", "trusted-proxies"}, isSet)
}
