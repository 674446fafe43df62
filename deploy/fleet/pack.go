package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// lineLimits are the numbers of lines for each message of a log that "pack" tries, in order.
var lineLimits = []int{10_000, 1000, 300, 100, 30, 10, 2}

// messagePattern matches the message of a log line in text or JSON format.
var messagePattern = regexp.MustCompile(`msg(=|":)("[^"]*"|\S+)`)

func (l *launcher) newPackCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "pack ARCHIVE", Args: cobra.ExactArgs(1),
		Short: `Write a .tar.xz file with the logs and all that "report" needs from the output directory`,
	}
	sizeText := command.Flags().String("max-size", "250KiB", "`size` limit of ARCHIVE, which is met by sampling the most frequent log messages")
	command.RunE = func(_ *cobra.Command, args []string) error {
		maxSize, err := humanize.ParseBytes(*sizeText)
		if err != nil {
			return fmt.Errorf("--max-size is %q; expected a size such as 250KiB", *sizeText)
		}
		t, err := l.readTimetable()
		if err != nil {
			return err
		}
		directory, err := os.MkdirTemp("", "fleet-pack-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if err := os.CopyFS(directory, os.DirFS(l.outputDirectory)); err != nil {
			return fmt.Errorf("copy %s: %w", l.outputDirectory, err)
		}
		for _, d := range t.Loads {
			if err := l.compactResults(t, d, filepath.Join(directory, d.Name)); err != nil {
				return fmt.Errorf("load %s: %w", d.Name, err)
			}
		}
		return l.writeArchive(command.OutOrStdout(), args[0], directory, maxSize)
	}
	return command
}

// compactResults replaces the results of d in directory by their sum, with latencies by phase instead of by interval.
func (l *launcher) compactResults(t *timetable, d load, directory string) error {
	pattern := filepath.Join(directory, roleGenerator+"-*"+resultExtension)
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		return nil
	}
	mergedPath := filepath.Join(directory, formatMachineID(l.machineIndex)+resultExtension)
	// An error that comes with a result is a violation, which the result retains.
	result, err := l.mergeResults(io.Discard, pattern, mergedPath)
	if result == nil {
		return err
	}
	for _, p := range t.listLoadPhases(d, result) {
		result.CompactIntervals(p.timelineStart, p.timelineEnd)
	}
	failures := []error{replaceJSONField(mergedPath, "load", result)}
	for _, path := range paths {
		failures = append(failures, os.Remove(path))
	}
	return errors.Join(failures...)
}

func replaceJSONField(path, name string, value any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(content, &fields); err != nil {
		return err
	}
	if fields[name], err = json.Marshal(value); err != nil {
		return err
	}
	if content, err = json.Marshal(fields); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// writeArchive compresses directory, a copy of the output directory, with ever shorter logs until it fits in maxSize.
// If it never fits, writeArchive writes the smallest archive and returns an error.
func (l *launcher) writeArchive(w io.Writer, path, directory string, maxSize uint64) error {
	var size uint64
	for _, lineLimit := range lineLimits {
		if err := l.copySampledLogs(directory, lineLimit); err != nil {
			return err
		}
		if output, err := exec.Command("tar", "-cJf", path, "-C", directory, ".").CombinedOutput(); err != nil {
			return fmt.Errorf("tar: %w: %s", err, output)
		}
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if size = uint64(info.Size()); size <= maxSize {
			fmt.Fprintf(w, "%s, at most %d lines per log message\n", humanize.IBytes(size), lineLimit)
			return nil
		}
	}
	return fmt.Errorf("%s has %d bytes with the shortest logs; --max-size is %d", path, size, maxSize)
}

func (l *launcher) copySampledLogs(directory string, lineLimit int) error {
	source := os.DirFS(l.outputDirectory)
	return fs.WalkDir(source, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".log" {
			return err
		}
		content, err := fs.ReadFile(source, path)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(directory, path), sampleLog(content, lineLimit), 0o644)
	})
}

// sampleLog keeps at most lineLimit evenly spaced lines of each message, from its first one on.
// Rare messages therefore stay complete, as do lines without a message, such as a stack trace.
func sampleLog(content []byte, lineLimit int) (sampled []byte) {
	totalCounts := map[string]int{}
	for line := range bytes.Lines(content) {
		totalCounts[string(messagePattern.Find(line))]++
	}
	seenCounts := map[string]int{}
	var omittedCount int
	for line := range bytes.Lines(content) {
		message := string(messagePattern.Find(line))
		stride := (totalCounts[message] + lineLimit - 1) / lineLimit
		if message == "" || seenCounts[message]%stride == 0 {
			sampled = append(sampled, line...)
		} else {
			omittedCount++
		}
		seenCounts[message]++
	}
	if omittedCount > 0 {
		sampled = fmt.Appendf(sampled, "fleet pack omitted %d lines of the messages that occurred more than %d times.\n", omittedCount, lineLimit)
	}
	return sampled
}
