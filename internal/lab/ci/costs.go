package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

const (
	costsFile   = ".ci/costs.txt"
	costsHeader = "# What the larger jobs cost: seconds, core-seconds, and GB in the largest process. `.ci/run --record` writes this.\n" +
		"# It decides only when each job starts, and how many run at once.\n"
)

type cost struct{ seconds, coreSeconds, memoryGB float64 }

// cores is how many a job uses on average.
func (c cost) cores() float64 { return max(c.coreSeconds, 0.1) / max(c.seconds, 1) }

// A job that costs no more than smallCost is left out of the file. Such jobs cost meanSmallCost on average.
var (
	smallCost     = cost{seconds: 10, coreSeconds: 15, memoryGB: 0.5}
	meanSmallCost = cost{seconds: 3.5, coreSeconds: 5, memoryGB: 0.5}
)

// costs are indexed by a job's step and name.
type costs map[string]cost

func (c costs) of(j *job) cost {
	if known, found := c[j.String()]; found {
		return known
	}
	return meanSmallCost
}

func readCosts(path string) (costs, error) {
	text, err := os.ReadFile(path)
	all := costs{}
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(line, "#") {
			continue
		}
		var c cost
		if _, err := fmt.Sscan(line, &c.seconds, &c.coreSeconds, &c.memoryGB); err != nil || len(words) < 4 {
			return nil, fmt.Errorf("%s: want three numbers and a job's name in %q", path, line)
		}
		all[strings.Join(words[3:], " ")] = c
	}
	return all, err
}

// update takes the costs of the jobs that passed. If those are all the jobs that there are, it forgets any others.
// It never lowers the cost of a job that the go command's cache can make cheap.
func (c costs) update(jobs []*job, all bool) {
	if all {
		maps.DeleteFunc(c, func(name string, _ cost) bool {
			return !slices.ContainsFunc(jobs, func(j *job) bool { return j.String() == name })
		})
	}
	for _, j := range jobs {
		spent := j.spent
		if j.lane == computing { // which may have waited for a core
			spent.seconds = min(spent.seconds, spent.coreSeconds)
		}
		switch {
		case j.began.IsZero(), j.err != nil, j.share > 0:
		case slices.Contains([]string{"build", "lint", "generated"}, j.step) && spent.coreSeconds < j.usual.coreSeconds:
		case spent.seconds <= smallCost.seconds && spent.coreSeconds <= smallCost.coreSeconds && spent.memoryGB <= 2*smallCost.memoryGB:
			delete(c, j.String())
		default:
			c[j.String()] = spent
		}
	}
}

func (c costs) write(path string) error {
	text := []byte(costsHeader)
	for _, name := range slices.Sorted(maps.Keys(c)) {
		text = fmt.Appendf(text, "%4.0f %5.0f %4.1f %s\n", c[name].seconds, c[name].coreSeconds, c[name].memoryGB, name)
	}
	return os.WriteFile(path, text, 0o644)
}
