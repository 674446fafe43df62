package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/spf13/cobra"

	"github.com/mabrook-studio/roomd/internal/gateway/auth"
)

// tokenSettings holds the flags of "token". Those that a gateway has too share its
// names, so that one configuration file serves both.
type tokenSettings struct {
	secretPaths []string
	claims      auth.Claims
	audience    string
	lifetime    time.Duration
}

func newTokenCommand() *cobra.Command {
	s := tokenSettings{lifetime: time.Hour}
	command := &cobra.Command{
		Use:   "token",
		Short: "Print a client token that is signed with a shared secret",
		Args:  requireArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token, err := s.issueToken()
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), token)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&s.secretPaths, "jwt-secret-file", nil, "`file` with the secret; of several, or of a directory, the first (required)")
	flags.StringArrayVar((*[]string)(&s.claims.Rooms), "room", nil, "grant the room `TYPE/ID`; repeatable")
	flags.StringArrayVar((*[]string)(&s.claims.RoomPrefixes), "room-prefix", nil, "grant every room that starts with `prefix`, such as TYPE/; repeatable")
	flags.StringVar(&s.claims.Subject, "subject", "", "`ID` of the user, as the claim \"sub\"")
	flags.Var(newDurationValue(&s.lifetime), "expires-in", "time for which the token opens sockets")
	flags.StringVar(&s.claims.Issuer, "jwt-issuer", "", "`value` of the claim \"iss\"")
	flags.StringVar(&s.audience, "jwt-audience", "", "`value` of the claim \"aud\"")
	return command
}

func (s *tokenSettings) issueToken() (string, error) {
	grants := slices.Concat(s.claims.Rooms, s.claims.RoomPrefixes)
	if len(s.secretPaths) == 0 || len(grants) == 0 {
		return "", newUsageError("--jwt-secret-file, and --room or --room-prefix, are required")
	}
	for _, grant := range grants {
		if strings.Count(grant, "/") != 1 {
			return "", newUsageError("invalid value %q: expected TYPE/ID for --room, and TYPE/ with any start of an ID for --room-prefix", grant)
		}
	}
	secret, err := auth.ReadSecret(s.secretPaths[0])
	if err != nil {
		return "", fmt.Errorf("--jwt-secret-file: %w", err)
	}
	if s.audience != "" {
		s.claims.Audience = jwt.ClaimStrings{s.audience}
	}
	now := time.Now()
	s.claims.IssuedAt, s.claims.ExpiresAt = jwt.NewNumericDate(now), jwt.NewNumericDate(now.Add(s.lifetime))
	return auth.IssueToken(s.claims, secret)
}
