package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

// printer writes a command's result to standard output and its progress to standard error.
type printer struct {
	command      *cobra.Command
	isJSON       bool
	lastProgress string
}

func addOutputFlags(command *cobra.Command) *printer {
	p := &printer{command: command}
	command.Flags().BoolVar(&p.isJSON, "json", false, "print the result as JSON")
	return p
}

// printResult prints result as JSON, or else the table that writeText writes.
func (p *printer) printResult(result any, writeText func(io.Writer)) error {
	if p.isJSON {
		encoder := json.NewEncoder(p.command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	return printTable(p.command.OutOrStdout(), writeText)
}

// printTable aligns the rows that writeText writes.
func printTable(output io.Writer, writeText func(io.Writer)) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printSummary prints result as JSON, or else one line of text.
func (p *printer) printSummary(result any, format string, args ...any) error {
	return p.printResult(result, func(w io.Writer) { writeRow(w, fmt.Sprintf(format, args...)) })
}

// printProgress prints a line unless it repeats the previous one.
func (p *printer) printProgress(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); line != p.lastProgress {
		p.lastProgress = line
		fmt.Fprintln(p.command.ErrOrStderr(), line)
	}
}

func writeRow(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = formatCell(cell)
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}

// formatCell quotes text that a terminal or the table would interpret, since clients choose room names.
func formatCell(cell any) string {
	text := fmt.Sprint(cell)
	switch {
	case text == "":
		return "-"
	case strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }):
		return strconv.Quote(text)
	}
	return text
}
