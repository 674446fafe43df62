package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// configEntry is one key of the configuration file.
type configEntry struct {
	// name is the key, spelled as a flag.
	name string
	// source is the file, line and key, for errors.
	source string
	value  *yaml.Node
}

// applyConfigFile sets the flags of command that have no value yet. A top-level
// key applies to every command that has the flag. A mapping under a command's
// name applies to that command and its subcommands, and takes precedence.
func applyConfigFile(command *cobra.Command, path string) error {
	content, err := readConfigFile(command, path)
	if err != nil {
		return fmt.Errorf("--%s: %w", configFlag, err)
	}
	entries, err := parseConfigFile(path, content)
	if err != nil {
		return err
	}
	commands := command.Root().Commands()
	var specific, shared []configEntry
	for _, entry := range entries {
		index := slices.IndexFunc(commands, func(c *cobra.Command) bool { return c.Name() == entry.name })
		if index < 0 {
			shared = append(shared, entry)
			continue
		}
		section, err := listEntries(path, entry.value)
		if err != nil {
			return err
		}
		sectionCommands := slices.Concat(commands[index:index+1], commands[index].Commands())
		if err := checkKeys(section, sectionCommands...); err != nil {
			return err
		}
		if slices.Contains(sectionCommands, command) {
			specific = section
		}
	}
	if err := checkKeys(shared, commands...); err != nil {
		return err
	}
	shared = slices.DeleteFunc(shared, func(entry configEntry) bool {
		flag := command.Flags().Lookup(entry.name)
		return flag != nil && !isShared(flag)
	})
	for _, entry := range slices.Concat(specific, shared) {
		if err := entry.applyTo(command.Flags()); err != nil {
			return err
		}
	}
	return nil
}

// readConfigFile gives a host's child process the content with which that host started, whatever the file holds now.
func readConfigFile(command *cobra.Command, path string) (string, error) {
	if content, isInherited, err := takeInheritedConfig(); isInherited {
		return content, err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return string(content), command.Flags().SetAnnotation(configFlag, contentAnnotation, []string{string(content)})
}

func parseConfigFile(path, content string) ([]configEntry, error) {
	decoder := yaml.NewDecoder(strings.NewReader(content))
	var document, next yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := decoder.Decode(&next); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: content follows the first YAML document; expected a single document", path)
	}
	return listEntries(path, document.Content[0])
}

func listEntries(path string, mapping *yaml.Node) ([]configEntry, error) {
	if mapping.Kind != yaml.MappingNode && !isNull(mapping) {
		return nil, fmt.Errorf(`%s:%d: expected "key: value" pairs`, path, mapping.Line)
	}
	var entries []configEntry
	lines := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key := pair[0]
		entry := configEntry{
			name:   strings.ReplaceAll(key.Value, "_", "-"),
			source: fmt.Sprintf("%s:%d: %s", path, key.Line, key.Value),
			value:  resolveAlias(pair[1]),
		}
		if line, ok := lines[entry.name]; ok {
			return nil, fmt.Errorf("%s: duplicate of the key on line %d", entry.source, line)
		}
		lines[entry.name] = key.Line
		entries = append(entries, entry)
	}
	return entries, nil
}

// checkKeys requires each entry to name a flag of at least one of commands.
func checkKeys(entries []configEntry, commands ...*cobra.Command) error {
	for _, entry := range entries {
		if !slices.ContainsFunc(commands, func(c *cobra.Command) bool { return c.LocalFlags().Lookup(entry.name) != nil }) {
			return fmt.Errorf("%s: unknown key; expected the name of a flag that --help lists", entry.source)
		}
	}
	return nil
}

func (e configEntry) applyTo(flags *pflag.FlagSet) error {
	flag := flags.Lookup(e.name)
	if flag == nil || flag.Changed {
		return nil
	}
	values := []*yaml.Node{e.value}
	if _, isList := flag.Value.(pflag.SliceValue); isList && e.value.Kind == yaml.SequenceNode {
		values = e.value.Content
	}
	if len(values) == 0 {
		return fmt.Errorf("%s: the list is empty; expected at least one value", e.source)
	}
	for _, value := range values {
		value = resolveAlias(value)
		if value.Kind != yaml.ScalarNode || isNull(value) {
			return fmt.Errorf("%s: expected a single value, found YAML type %s", e.source, strings.TrimPrefix(value.ShortTag(), "!!"))
		}
		if err := setFlag(flags, flag, e.source, value.Value); err != nil {
			return err
		}
	}
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }
