package main

import (
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"
)

// A reach says how directly some changes bear on a job. When time is short, the nearer jobs run first.
type reach int

const (
	near      reach = iota // it tests a package that has changed or was named, or it reads all the source
	far                    // it tests a package that imports a changed one, or a whole cluster
	untouched              // it is left out
)

// A scope gives the reach of each package, and of each changed file. A nil scope has everything near.
type scope map[string]reach

// of returns the nearest reach among some paths from the root of the repository.
func (s scope) of(paths ...string) reach {
	if s == nil {
		return near
	}
	nearest := untouched
	for _, p := range paths {
		if r, found := s[p]; found {
			nearest = min(nearest, r)
		}
	}
	return nearest
}

// imports has each package's folder, and the folders of all that it or its tests are built from.
type imports map[string][]string

func readImports() (imports, error) {
	const module = "kestrel.example/kestrel"
	lines, err := linesOf("go", "list", "-e", "-test", "-tags", allTags, "-f", "{{.ImportPath}} {{.Deps}}", "./...")
	all := imports{}
	for _, line := range lines {
		var folders []string
		for word := range strings.FieldsSeq(line) {
			if rest, ours := strings.CutPrefix(strings.Trim(word, "[]"), module); ours {
				folders = append(folders, path.Clean("./"+strings.TrimSuffix(strings.TrimSuffix(rest, ".test"), "_test")))
			}
		}
		all[folders[0]] = append(all[folders[0]], folders...)
	}
	return all, err
}

// named returns the scope of some patterns, such as ./wallet and ./internal/shard/...
func (all imports) named(patterns []string) (scope, error) {
	s := scope{}
	for _, pattern := range patterns {
		dir, below := strings.CutSuffix(path.Clean(pattern), "...")
		matched := false
		for folder := range all {
			if folder == dir || below && strings.HasPrefix(folder+"/", dir) {
				s[folder], matched = near, true
			}
		}
		if !matched {
			return nil, fmt.Errorf("%s matches no package", pattern)
		}
	}
	return s, nil
}

// touchedBy returns the scope of some changed files. A file belongs to the nearest package above it.
func (all imports) touchedBy(files []string) scope {
	s := scope{}
	var shared []string // the packages whose importers may notice
	for _, file := range files {
		dir := path.Dir(file)
		for all[dir] == nil && dir != "." {
			dir = path.Dir(dir)
		}
		s[file], s[dir] = near, near
		if dir == path.Dir(file) && !strings.HasSuffix(file, "_test.go") {
			shared = append(shared, dir)
		}
	}
	for folder, sources := range all {
		if slices.Contains(files, "go.mod") || slices.ContainsFunc(shared, func(dir string) bool { return slices.Contains(sources, dir) }) {
			s[folder] = min(s.of(folder), far)
		}
	}
	return s
}

// changedSince lists what differs between the working tree and the last commit that it shares with another.
func changedSince(commit string) ([]string, error) {
	changed, err := linesOf("git", "diff", "--name-only", "--no-renames", "--merge-base", commit, "--")
	if err != nil {
		return nil, err
	}
	added, err := linesOf("git", "ls-files", "--others", "--exclude-standard")
	return append(changed, added...), err
}

func linesOf(command ...string) ([]string, error) {
	var complaint strings.Builder
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", strings.Join(command[:2], " "), err, &complaint)
	}
	return strings.FieldsFunc(string(output), func(r rune) bool { return r == '\n' }), nil
}
