package main

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/build/constraint"
	"go/doc"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// allTags are the build tags that put a test in a step. CONTRIBUTING.md explains them.
const allTags = "long,tooling,timed,privileged,stalls,findings"

// innerTag marks the tests that a long test of package nextlevel runs, inside the release that it builds.
const innerTag = "nextlevel"

// simulatedPackages have a simulated clock, so a busy machine cannot fail their tests. A simulated world runs one
// goroutine at a time, so the race detector can find nothing in it, and takes 16 times as long.
// Only racedWorlds, which runs several worlds at once, has the detector.
var simulatedPackages = []string{"internal/replica", "internal/lab/model", "internal/lab/scale", "internal/lab/sim", "internal/lab/story"}

const racedWorlds = "TestWorldsShareNothing"

// A test is a test function, with every way in which CI runs it.
type test struct {
	dir, name string
	uses      []use
}

// A use is a step, and how that step builds a test.
type use struct {
	step, tags string
	race       bool
}

var testName = regexp.MustCompile(`^(Test|Fuzz)([^a-z]|$)`)

// findTests reads the source, and compiles nothing. A test that no step would run is an error.
func findTests(root string) (tests []test, err error) {
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != root && (entry.Name() == "testdata" || strings.ContainsAny(entry.Name()[:1], "._")):
			return filepath.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		if err != nil {
			return err
		}
		builds := func(tags string) bool {
			context := build.Default
			context.BuildTags = strings.Split(tags, ",")
			matches, _ := context.MatchFile(filepath.Split(path)) // it has just been parsed
			return matches
		}
		dir, err := filepath.Rel(root, filepath.Dir(path))
		for _, name := range testsIn(file) {
			t := test{dir: dir, name: name}
			if t.uses = t.classify(builds); t.uses != nil {
				tests = append(tests, t)
			} else if !builds(innerTag) && !isForSomeSystems(file, path) {
				return fmt.Errorf("no step runs %s: give %s one of the build tags in CONTRIBUTING.md", name, path)
			}
		}
		return err
	})
	return tests, err
}

var systemName = regexp.MustCompile(`linux|darwin|windows|unix|amd64|arm64`)

func isForSomeSystems(file *ast.File, path string) bool {
	return systemName.MatchString(filepath.Base(path)) || slices.ContainsFunc(file.Comments, func(c *ast.CommentGroup) bool {
		return constraint.IsGoBuild(c.List[0].Text) && systemName.MatchString(c.List[0].Text)
	})
}

func testsIn(file *ast.File) (names []string) {
	for _, declaration := range file.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv == nil && f.Name.Name != "TestMain" && testName.MatchString(f.Name.Name) {
			names = append(names, f.Name.Name)
		}
	}
	for _, example := range doc.Examples(file) {
		if example.Output != "" || example.EmptyOutput {
			names = append(names, "Example"+example.Name)
		}
	}
	return names
}

// classify returns a test's uses, given which lists of tags build its file.
func (t test) classify(builds func(tags string) bool) (uses []use) {
	const usual = "long,tooling"
	if builds("") {
		uses = append(uses, use{step: "tests"})
	}
	if strings.HasPrefix(t.name, "Fuzz") && builds(usual) {
		uses = append(uses, use{"fuzz", usual, false})
	}
	simulated := slices.Contains(simulatedPackages, t.dir)
	switch {
	case simulated && builds(""), builds("") && !builds("race"):
		return uses
	case simulated && builds(usual):
		return append(uses, use{"simulated", usual, t.name == racedWorlds})
	case builds(""):
		return append(uses, use{"race", usual, true})
	case builds("race") && t.dir == "internal/lab/chaos":
		return append(uses, use{"recorded", usual, true})
	case builds("race"):
		return append(uses, use{"long", usual, true})
	case builds(usual):
		if builds("tooling") {
			uses = append(uses, use{"race", usual, builds("tooling,race")})
		}
		if builds("long") || !builds("tooling") {
			uses = append(uses, use{"long", usual, false})
		}
		return uses
	}
	for _, tag := range []string{"timed", "findings", "privileged", "stalls", "stalls,timed"} {
		if tags := usual + "," + tag; builds(tags) {
			step, _, _ := strings.Cut(tag, ",")
			if step == "stalls" && t.dir != "internal/lab/stalls" {
				step = "accidents"
			}
			return []use{{step, tags, builds(tag+",race") && !builds(tag)}}
		}
	}
	return nil
}
