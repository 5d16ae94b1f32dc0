package planted

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// likelyFile lists the seeds that have caught each bug, the latest first. They are tried first. That spares the search while they
// still do, and shortens it afterwards, since a seed keeps its topology and its mix of faults when the code changes.
// They count only as any other seed would, so a stale list costs time and nothing else.
const likelyFile = "internal/lab/planted/seeds.txt"

const maxLikelySeeds = 20

// unaided follows a bug's name, for the seeds that found it with no flags.
const unaided = "/unaided"

type likelySeeds map[string][]uint64

func readLikelySeeds(root string) (likelySeeds, error) {
	text, err := os.ReadFile(filepath.Join(root, likelyFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	likely := likelySeeds{}
	for line := range strings.Lines(string(text)) {
		name, seeds, _ := strings.Cut(line, " ")
		for word := range strings.FieldsSeq(seeds) {
			seed, err := strconv.ParseUint(word, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", likelyFile, err)
			}
			likely[name] = append(likely[name], seed)
		}
	}
	return likely, nil
}

// Remember writes down the seeds that caught some bugs, for later trials to try first.
func (t Trial) Remember(findings []Finding) error {
	likely, err := readLikelySeeds(t.Root)
	if err != nil {
		return err
	}
	for _, f := range findings {
		for name, caught := range map[string][]uint64{f.Name: f.FailedSeeds, f.Name + unaided: f.UnaidedSeeds} {
			seeds := distinct(slices.Concat(caught, likely[name]))
			likely[name] = seeds[:min(len(seeds), maxLikelySeeds)]
		}
	}
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(likely)) {
		_, err := os.Stat(filepath.Join(t.Root, bugsFolder, strings.TrimSuffix(name, unaided)+bugSuffix))
		if err == nil && len(likely[name]) > 0 {
			text = fmt.Appendln(text, name, strings.Trim(fmt.Sprint(likely[name]), "[]"))
		}
	}
	return os.WriteFile(filepath.Join(t.Root, likelyFile), text, 0o644)
}
