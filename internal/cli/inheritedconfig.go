package cli

import (
	"encoding/base64"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

const (
	// contentAnnotation holds, on the flag --config, what was read from its file.
	contentAnnotation = "content"
	// A child process inherits that content in Base64, in the variables configVariablePrefix0, 1 and so on.
	configVariablePrefix = "_ROOMD_CONFIG_"
	// maxConfigVariableSize is below Linux's limit of 128 KiB per variable.
	maxConfigVariableSize = 64 << 10
)

// listConfigVariables returns the environment from which takeInheritedConfig gets the configuration file of command.
func listConfigVariables(command *cobra.Command) (variables []string) {
	for _, content := range command.Flag(configFlag).Annotations[contentAnnotation] {
		encoded := base64.StdEncoding.EncodeToString([]byte(content))
		for offset := 0; offset <= len(encoded); offset += maxConfigVariableSize {
			part := encoded[offset:min(offset+maxConfigVariableSize, len(encoded))]
			variables = append(variables, fmt.Sprint(configVariablePrefix, len(variables), "=", part))
		}
	}
	return variables
}

// takeInheritedConfig removes the variables, so that the processes which application code starts read their own files.
func takeInheritedConfig() (content string, isInherited bool, err error) {
	var encoded strings.Builder
	for index := 0; ; index++ {
		name := fmt.Sprint(configVariablePrefix, index)
		part, exists := os.LookupEnv(name)
		if !exists {
			decoded, err := base64.StdEncoding.DecodeString(encoded.String())
			return string(decoded), index > 0, err
		}
		encoded.WriteString(part)
		if err := os.Unsetenv(name); err != nil {
			return "", true, err
		}
	}
}
