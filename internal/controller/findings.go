package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxListedLinks bounds the lines of a status that are only about links. A fault between two zones affects thousands.
const maxListedLinks = 10

// finding is a problem or a note about one node, or about the path from it to another.
type finding struct {
	// kind is equal in the findings that one example can stand for.
	kind string
	text string
	// machine runs the node, or is empty if that is unknown. peerMachine runs a path's other end.
	machine, peerMachine string
	isPath               bool
}

// newNodeFinding uses format as the kind.
func newNodeFinding(machine, format string, args ...any) finding {
	return finding{kind: format, text: fmt.Sprintf(format, args...), machine: machine}
}

// withPeerMachine returns f as a finding about the path to peerMachine.
func (f finding) withPeerMachine(peerMachine string) finding {
	f.peerMachine = peerMachine
	f.isPath = true
	return f
}

// findingGroup is one line of a status.
type findingGroup struct {
	machine  string
	findings []finding
}

// summarizeFindings returns one line for each machine that findings concern. One slow machine
// degrades all its nodes, and hundreds of other nodes report that they cannot reach them.
// Without namesMachines, each finding has its own line.
func summarizeFindings(findings []finding, namesMachines bool) (lines []string) {
	var linkLineCount int
	for _, group := range groupFindings(findings, namesMachines) {
		if !slices.ContainsFunc(group.findings, func(f finding) bool { return !f.isPath }) {
			if linkLineCount++; linkLineCount > maxListedLinks {
				continue
			}
		}
		lines = append(lines, group.formatLine())
	}
	if linkLineCount > maxListedLinks {
		lines = append(lines, fmt.Sprintf("at least %d further links are degraded", linkLineCount-maxListedLinks))
	}
	return lines
}

// groupFindings attributes a path to the end with more findings about its own nodes,
// and otherwise to the end that more paths share. A finding without a machine stays alone.
func groupFindings(findings []finding, namesMachines bool) (groups []*findingGroup) {
	nodeCounts, pathCounts := map[string]int{}, map[string]int{}
	for _, f := range findings {
		if f.isPath {
			pathCounts[f.machine]++
			pathCounts[f.peerMachine]++
		} else {
			nodeCounts[f.machine]++
		}
	}
	byMachine, isListed := map[string]*findingGroup{}, map[string]bool{}
	for _, f := range findings {
		// A node that cannot reach several machines has the same text for each.
		if isListed[f.text] {
			continue
		}
		isListed[f.text] = true
		machine := f.machine
		if peer := f.peerMachine; peer != "" && cmp.Or(nodeCounts[peer]-nodeCounts[machine], pathCounts[peer]-pathCounts[machine]) > 0 {
			machine = peer
		}
		if !namesMachines || machine == "" || byMachine[machine] == nil {
			byMachine[machine] = &findingGroup{machine: machine}
			groups = append(groups, byMachine[machine])
		}
		byMachine[machine].findings = append(byMachine[machine].findings, f)
	}
	return groups
}

// formatLine quotes the first finding of each kind, and counts the others.
func (g *findingGroup) formatLine() string {
	if len(g.findings) == 1 {
		return g.findings[0].text
	}
	counts := map[string]int{}
	for _, f := range g.findings {
		counts[f.kind]++
	}
	var examples []string
	for _, f := range g.findings {
		switch count := counts[f.kind]; {
		case count == 1:
			examples = append(examples, f.text)
		case count > 1:
			examples = append(examples, fmt.Sprintf("%s (and %d similar)", f.text, count-1))
		}
		delete(counts, f.kind)
	}
	return fmt.Sprintf("machine %q: %s", g.machine, strings.Join(examples, "; "))
}
