// Package planted shows that the tests can fail, by planting bugs for them to catch.
//
// No planted bug is ever in the source tree or in a binary that ships. Each is a
// patch in the bugs folder, which the go command applies in memory, with -overlay:
//
//	A sentence on what the bug breaks.
//
//	caught by ./internal/lab/story TestName
//
//	in internal/shard/shard.go
//	- text that occurs just once in that file, however it is spaced
//	+ what takes its place, if anything
//
// A bug counts as caught only if every test that it names passes without it and
// fails with it. A build that fails, or a test that hangs, proves nothing.
//
// The line "caught by the simulator" demands the same of several among the
// simulator's first thousand seeds. Any change to the code changes what each seed
// does, so a bug that only one seed caught would soon be missed. The line may go on
// "with" some flags of "kestrel-lab sim", such as "with --fault burst".
//
// The line "found by the simulator unaided" demands that one of its first two thousand
// seeds fails, with no flag to say where to look.
package planted

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	// bugsFolder is relative to the root of the repository, as are all paths here.
	bugsFolder = "internal/lab/planted/bugs"
	bugSuffix  = ".bug"
)

// A Bug is a mistake that someone could make, and the tests that would notice.
type Bug struct {
	Name     string
	Breaks   string
	CaughtBy []Test
	// Simulated says that the simulator must catch it, when run with SimulatorFlags.
	Simulated      bool
	SimulatorFlags []string
	// Unaided says that the simulator must also find it with no flags.
	Unaided bool
	edits   []edit
}

// NeedsVectorUnit reports whether the bug is in vector code, which only a processor with AVX-512 IFMA can run in full.
func (b Bug) NeedsVectorUnit() bool {
	return slices.ContainsFunc(b.edits, func(e edit) bool {
		return slices.Contains([]string{"internal/crypto/ed25519x8", "internal/crypto/p256x8"}, path.Dir(e.file)) ||
			slices.Contains([]string{"money/lanes.go", "money/p256lanes.go"}, e.file)
	})
}

// Paths returns the bug's own file, the packages that it changes, and those whose tests catch it.
func (b Bug) Paths() []string {
	paths := []string{path.Join(bugsFolder, b.Name+bugSuffix)}
	for _, e := range b.edits {
		paths = append(paths, path.Dir(e.file))
	}
	for _, test := range b.CaughtBy {
		paths = append(paths, path.Clean(test.Package))
	}
	return paths
}

// A Test is one test function.
type Test struct{ Package, Name string }

type edit struct{ file, search, replace string }

// Load reads the bugs with the given names, or all of them if none is given.
func Load(repository fs.FS, names ...string) ([]Bug, error) {
	if len(names) == 0 {
		entries, err := fs.ReadDir(repository, bugsFolder)
		if err != nil {
			return nil, fmt.Errorf("%w: run this at the root of the repository", err)
		}
		for _, entry := range entries {
			names = append(names, strings.TrimSuffix(entry.Name(), bugSuffix))
		}
	}
	bugs := make([]Bug, len(names))
	for i, name := range names {
		text, err := fs.ReadFile(repository, path.Join(bugsFolder, name+bugSuffix))
		if err == nil {
			bugs[i], err = parse(name, string(text))
		}
		if err != nil {
			return nil, fmt.Errorf("bug %s: %w", name, err)
		}
	}
	return bugs, nil
}

func parse(name, text string) (Bug, error) {
	paragraphs := strings.Split(strings.TrimSpace(text), "\n\n")
	if len(paragraphs) < 3 {
		return Bug{}, errors.New("it needs a sentence, its tests and an edit, with blank lines between them")
	}
	bug := Bug{Name: name, Breaks: strings.ReplaceAll(paragraphs[0], "\n", " ")}
	for line := range strings.Lines(paragraphs[1]) {
		if catcher, flags, _ := strings.Cut(strings.TrimSpace(line), " with "); catcher == "caught by the simulator" {
			bug.Simulated, bug.SimulatorFlags = true, strings.Fields(flags)
			continue
		}
		if strings.TrimSpace(line) == "found by the simulator unaided" {
			bug.Unaided = true
			continue
		}
		var test Test
		if _, err := fmt.Sscanf(line, "caught by %s %s", &test.Package, &test.Name); err != nil {
			return Bug{}, fmt.Errorf("%q should read: caught by PACKAGE TEST", line)
		}
		bug.CaughtBy = append(bug.CaughtBy, test)
	}
	for _, paragraph := range paragraphs[2:] {
		e, err := parseEdit(paragraph)
		if err != nil {
			return Bug{}, err
		}
		bug.edits = append(bug.edits, e)
	}
	return bug, nil
}

func parseEdit(paragraph string) (e edit, err error) {
	for line := range strings.Lines(paragraph) {
		switch mark, rest, _ := strings.Cut(line, " "); mark {
		case "in":
			e.file = strings.TrimSpace(rest)
		case "-":
			e.search += rest
		case "+":
			e.replace += rest
		default:
			return e, fmt.Errorf("%q should begin with in, - or +", line)
		}
	}
	if e.file == "" || strings.TrimSpace(e.search) == "" {
		return e, fmt.Errorf("%q needs a file, and some text to replace", paragraph)
	}
	return e, nil
}

// patch returns the files that the bug changes, as it leaves them.
func (b *Bug) patch(repository fs.FS) (map[string]string, error) {
	files := map[string]string{}
	for _, e := range b.edits {
		if _, edited := files[e.file]; !edited {
			source, err := fs.ReadFile(repository, e.file)
			if err != nil {
				return nil, err
			}
			files[e.file] = string(source)
		}
		words := strings.Fields(e.search)
		search, err := regexp.Compile(strings.ReplaceAll(regexp.QuoteMeta(strings.Join(words, " ")), " ", `\s+`))
		if err != nil {
			return nil, err
		}
		if n := len(search.FindAllStringIndex(files[e.file], -1)); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times: make %s/%s%s fit the code again", e.file, e.search, n, bugsFolder, b.Name, bugSuffix)
		}
		files[e.file] = search.ReplaceAllLiteralString(files[e.file], e.replace)
	}
	return files, nil
}
