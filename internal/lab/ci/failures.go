package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// failuresFile lists what has failed in the latest whole run, from the moment of each failure.
// Its first line is the seed, which .ci/run reads: a repair changes the tree, and must still meet the seed that failed.
const failuresFile = ".ci/failed.txt"

// missedBug matches a line in which "kestrel-lab planted" says that a bug was not caught.
var missedBug = regexp.MustCompile(`(?m)^(\S+) +FAILED\b`)

// missedBugs returns none if the job failed before it tried any.
func (j *job) missedBugs() (names []string) {
	if j.step == "planted" {
		for _, match := range missedBug.FindAllStringSubmatch(j.output, -1) {
			names = append(names, match[1])
		}
	}
	return names
}

// failures has the name of each job that failed, with the planted bugs that it missed.
type failures map[string][]string

func (f failures) write(path, seed string) error {
	text := seed + "\n"
	for name, bugs := range f {
		text += strings.Join(append([]string{name}, bugs...), "\t") + "\n"
	}
	return os.WriteFile(path, []byte(text), 0o644)
}

func readFailures(path string) (failures, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("no whole run has left a list of failures: %w", err)
	}
	f := failures{}
	_, lines, _ := strings.Cut(string(text), "\n")
	for line := range strings.Lines(lines) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		f[fields[0]] = fields[1:]
	}
	return f, nil
}

// include reports whether a job failed. With no list, every job is included.
func (f failures) include(j *job) bool {
	_, failed := f[j.String()]
	return failed || f == nil
}

func (f failures) includeBug(j *job, bug string) bool {
	missed := f[j.String()]
	return len(missed) == 0 || slices.Contains(missed, bug)
}
