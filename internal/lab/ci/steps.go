package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/lab/planted"
	"kestrel.example/kestrel/internal/protocol/release"
)

// These do not follow the number of cores, or giving a step fewer cores would ease it.
const (
	simSeeds        = 400 // at the newest level, at which every new cluster is founded
	finalisedSeeds  = 80  // from the level before, which is raised amid the faults
	olderSeeds      = 80  // at the least level that each seed's nodes need, as in a cluster that is not yet finalised
	waitsSeeds      = 12  // at the newest level, and at the least
	chaosPerSecond  = 3200
	faultsPerSecond = 8000
	fuzzInputs      = 20000
)

// loadCores are enough for the fixed rates of payments. A smaller machine says that it could not run those jobs.
const loadCores = 4

// These are the cores that a job has to itself, when it judges waits by the clock.
const (
	timedCores, independentCores  = 8, 5
	stallsCores, coresPerCluster  = 12, 3
	accidentsCores, coresPerScene = 6, 2
)

// loadedPackages have long tests that keep up a rate of payments.
var loadedPackages = []string{"internal/lab/attack", "internal/lab/bench", "internal/lab/chaos"}

// patientSteps are worth running on idle time alone, though a few of their tests have real deadlines.
var patientSteps = []string{"tests", "planted"}

// parts names subtests that each get a job, because their test would take too long as one.
// One more job runs whatever is not named here.
var parts = map[string][]string{
	"TestTwoSecondsHoldInTheMiddleOfAMove": {"two-sites", "one-process", "hand-over"},
}

// apart names the tests of the step "stalls" that have no slack for other clusters on their cores, and so are timed jobs of their own.
var apart = []string{"TestABurstEvictsNobody"}

// A planner makes jobs.
type planner struct {
	machine
	scratch string // for the programs
	seed    string
	record  bool
	only    []string // the tests that were asked for, if any were
	scope   scope
	failed  failures // if not nil, only these are wanted
	bugs    []planted.Bug
	builds  map[string]*job
	// firstFuzzer compiles the standard library as fuzzing needs it, so the other fuzzers' builds wait for it.
	firstFuzzer *job
}

func (p *planner) jobs(tests []test) (jobs []*job) {
	if p.only == nil {
		jobs = slices.Concat(p.sourceChecks(), p.labRuns(), p.outsideChecks(), p.plantedBugs())
	}
	type group struct {
		use
		dir   string
		alone string // the test that has the group to itself, if one does
	}
	var groups []group
	names := map[group][]string{}
	for _, t := range tests {
		if p.only != nil && !slices.Contains(p.only, t.name) {
			continue
		}
		for _, u := range t.uses {
			g := group{use: u, dir: t.dir}
			if u.step == "tests" && p.scope == nil {
				g.dir = "..."
			} else if u.step == "stalls" && slices.Contains(apart, t.name) {
				g.alone = t.name
			}
			if names[g] == nil {
				groups = append(groups, g)
			}
			names[g] = append(names[g], t.name)
		}
	}
	for _, g := range groups {
		switch g.step {
		case "tests":
			jobs = append(jobs, p.quickTests(g.dir))
		case "race", "stalls", "accidents": // these are short, or run in parallel by themselves
			jobs = append(jobs, p.testJob(g.use, g.dir, g.alone, "^("+strings.Join(names[g], "|")+")$"))
		default:
			for _, name := range names[g] {
				jobs = append(jobs, p.partsOf(g.use, g.dir, name)...)
			}
		}
	}
	return jobs
}

// quickTests is the README's command, if dir is "...".
func (p *planner) quickTests(dir string) *job {
	j := &job{step: "tests", name: "go test ./" + dir, reach: p.scope.of(dir), lane: live, after: p.packages(false), loud: dir == "..."}
	j.command = []string{"go", "test", "-count", "1", "-p", fmt.Sprint(len(p.cpus)/8 + 1), "./" + dir}
	if p.only != nil {
		j.command = append(j.command, "-run", "^("+strings.Join(p.only, "|")+")$")
	}
	return j
}

func (p *planner) partsOf(u use, dir, name string) (jobs []*job) {
	whole := "^" + name + "$"
	rest := p.testJob(u, dir, name, whole)
	if words := parts[name]; words != nil {
		for _, part := range words {
			jobs = append(jobs, p.testJob(u, dir, name+"/"+part, whole+"/^("+part+")$"))
		}
		rest.command = append(rest.command, "-test.skip", whole+"/^("+strings.Join(words, "|")+")$")
	}
	return append(jobs, rest)
}

// testJob runs those tests of a package that match a pattern. Its timeout only ends a test that hangs.
func (p *planner) testJob(u use, dir, name, pattern string) *job {
	flags := []string{"test", "-c", "-vet=off", "-tags=" + u.tags, fmt.Sprint("-race=", u.race)}
	var j *job
	if u.step == "fuzz" {
		j = p.withProgram(dir, p.firstFuzzer, append(flags, "-fuzz=.")...)
		p.firstFuzzer = cmp.Or(p.firstFuzzer, j.after)
	} else {
		j = p.withProgram(dir, p.packages(u.race), flags...)
	}
	j.step, j.name, j.dir, j.lane, j.judge = u.step, strings.TrimSpace(dir+" "+name), dir, live, mustPass
	j.reach = p.scope.of(dir)
	j.command = append(j.command, "-test.v", "-test.paniconexit0", "-test.timeout", "30m", "-test.run", pattern)
	switch u.step {
	case "simulated":
		j.lane = computing
	case "findings":
		if j.judge = mustFail; slices.Contains(simulatedPackages, dir) {
			j.lane = computing
		}
	case "fuzz": // in the live lane, since a worker that is starved is taken for hung
		j.yields = true
		j.command = append(j.command, "-test.fuzz", pattern, "-test.parallel", "4", "-test.fuzztime", fmt.Sprint(fuzzInputs, "x"),
			"-test.fuzzminimizetime", "100x", "-test.fuzzcachedir", filepath.Join(p.scratch, "fuzz", dir))
	case "long":
		if slices.Contains(loadedPackages, dir) {
			j.lane = loaded
		}
	case "recorded":
		j.lane, j.lacks = loaded, p.lacksCores(loadCores)
	case "timed":
		j.lane, j.cores, j.lacks = quiet, timedCores, p.lacksCores(loadCores)
	case "privileged":
		j.command, j.lacks = append([]string{"unshare", "--mount"}, j.command...), p.lacksRoot()
	case "accidents":
		scenes := len(p.cpus) / 6
		if strings.HasSuffix(u.tags, ",timed") {
			j.name, j.lane, j.cores, scenes = dir+",timed", quiet, accidentsCores, min(len(p.cpus), accidentsCores)/coresPerScene
		}
		j.command, j.lacks = append(j.command, "-test.parallel", fmt.Sprint(max(scenes, 1))), p.lacksRoot()
	case "stalls":
		j.command = append(j.command, "-test.parallel", fmt.Sprint(max(min(len(p.cpus), stallsCores)/coresPerCluster, 1)))
		j.lane, j.cores, j.lacks = quiet, stallsCores, cmp.Or(p.lacksRoot(), p.lacksCores(loadCores))
		if slices.Contains(apart, name) {
			j.cores = timedCores
		}
	}
	return j
}

// regenerate works on a copy, since other jobs are reading the files.
const regenerate = `set -eo pipefail; mkdir "$1"
git ls-files -z --cached --others --exclude-standard | tar -c --null -T - | tar -x -C "$1"
cd "$1"; git init -q; git add -A; go generate ./...; git add -N .
git --no-pager diff --stat --exit-code || { echo "these files are stale: commit what go generate ./... writes"; exit 1; }`

func (p *planner) sourceChecks() []*job {
	lint := func(name, script string) *job {
		return &job{step: "lint", name: name, after: p.packages(false), command: []string{"bash", "-ec", script}}
	}
	return []*job{
		{step: "generated", name: "go generate", command: []string{"bash", "-c", regenerate, "-", filepath.Join(p.scratch, "copy")}},
		lint("gofmt", `files=$(gofmt -l .); [[ -z $files ]] || { echo "run gofmt -w on: $files"; exit 1; }`),
		lint("vet", "go vet -tags "+allTags+" ./..."),
		lint("staticcheck", "go tool -modfile=tools/go.mod staticcheck -tags "+allTags+" ./..."),
		lint("macOS", "GOOS=darwin GOARCH=arm64 go build ./..."),
		lint("Windows", "GOOS=windows go build ./money ./client ./wallet ./examples/..."),
		lint("arm64", "GOOS=linux GOARCH=arm64 go build ./money"),
	}
}

func (p *planner) labRuns() []*job {
	lab := func(step, arguments string, values ...any) *job {
		j := p.lab(step, step, strings.Fields(fmt.Sprintf(arguments, values...)+" --seed "+p.seed)...)
		j.reach = p.scope.of("cmd/kestrel-lab", "internal/lab/sim", "internal/lab/chaos")
		return j
	}
	older := func(j *job) *job { j.name = "older levels"; return j }

	finalised := lab("sim", "sim --level %d --finalise --seeds %d --json", release.Newest-1, finalisedSeeds)
	finalised.name = "finalised amid faults"

	chaos := lab("chaos", "chaos --rate %d --duration 60s --json", chaosPerSecond)
	chaos.lane, chaos.lacks = loaded, p.lacksCores(loadCores)

	// The step "faults" checks the longest wait under each fault on real processes, where "waits" checks it in the simulator.
	// It is off by default because the system misses even two seconds on a thin link in about every other run.
	// Name it after any change to failover, and take onRequest off once that miss is mended. See journal/ci.md.
	faults := lab("faults", "faults --rate %d --duration 30s", faultsPerSecond)
	faults.lane, faults.cores, faults.lacks, faults.onRequest = quiet, float64(len(p.cpus)), p.lacksCores(loadCores), true

	return []*job{
		lab("sim", "sim --level %d --seeds %d --json", release.Newest, simSeeds),
		older(lab("sim", "sim --seeds %d --json", olderSeeds)),
		finalised,
		lab("waits", "sim --level %d --fault each --whole --seeds %d --json", release.Newest, waitsSeeds),
		older(lab("waits", "sim --fault each --whole --seeds %d --json", waitsSeeds)),
		chaos, faults,
	}
}

// outsideChecks are the plans of the independent checker that once lost coins.
func (p *planner) outsideChecks() (jobs []*job) {
	for _, plan := range []string{"overwritten", "resynced", "spare,unseen"} {
		j := p.withProgram("independent", p.packages(false), "build")
		j.step, j.name, j.loud = "independent", plan, true
		j.reach = p.scope.of("independent", "cmd/kestrel")
		j.command = append(j.command, "--duration", "2m", "--rate", "150", "--seed", p.seed, "--plan", plan)
		j.lane, j.cores, j.lacks = quiet, independentCores, cmp.Or(p.lacksRoot(), p.lacksCores(loadCores))
		jobs = append(jobs, j)
	}
	return jobs
}

// plantedBugs leaves the bugs that are caught on a simulated clock to the idle cores. Some tests of the others have real deadlines.
func (p *planner) plantedBugs() []*job {
	seeds := p.lab("planted", "bugs in simulations", "planted", "--timeout", "25m", "--workers", fmt.Sprint(len(p.cpus)/4+1), fmt.Sprint("--remember=", p.record))
	tests := p.lab("planted", "other bugs", "planted", "--timeout", "25m", "--workers", fmt.Sprint(len(p.cpus)/10+1))
	vector := p.lab("planted", "bugs in vector code", "planted", "--timeout", "25m", "--workers", "1")
	tests.lane, tests.loud, seeds.loud = live, false, false
	vector.loud, vector.lacks = false, p.lacksVectorUnit()
	isLive := func(t planted.Test) bool { return !slices.Contains(simulatedPackages, filepath.Clean(t.Package)) }
	all, chosen := map[*job]float64{}, map[*job]float64{}
	for _, bug := range p.bugs {
		j := tests
		if bug.NeedsVectorUnit() {
			j = vector
		} else if bug.Simulated || bug.Unaided || !slices.ContainsFunc(bug.CaughtBy, isLive) {
			j = seeds
		}
		if all[j]++; p.scope.of(bug.Paths()...) == near && p.failed.includeBug(j, bug.Name) {
			j.command = append(j.command, bug.Name)
			chosen[j]++
		}
	}
	if p.scope != nil || p.failed != nil { // a few bugs may need a search among the seeds, whatever their share
		seeds.cores = float64(len(p.cpus) / 2)
	}
	jobs := []*job{seeds, tests, vector}
	for _, j := range jobs {
		if chosen[j] == 0 { // with no names, the command would plant them all
			j.reach = untouched
		} else if chosen[j] < all[j] {
			j.share = chosen[j] / all[j]
		}
	}
	return jobs
}

func (p *planner) lab(step, name string, arguments ...string) *job {
	j := p.withProgram("cmd/kestrel-lab", p.packages(false), "build")
	j.step, j.name, j.loud, j.command = step, name, true, append(j.command, arguments...)
	return j
}

// withProgram begins a job that runs what the go command makes of a package. That is built once for all its jobs.
func (p *planner) withProgram(dir string, after *job, arguments ...string) *job {
	name := dir + " " + strings.Join(arguments, " ")
	program := filepath.Join(p.scratch, strings.NewReplacer(" ", "", "=", "-", ",", "-").Replace(name), filepath.Base(dir)+"."+arguments[0])
	return &job{
		command: []string{program},
		after:   p.build(name, after, slices.Concat([]string{"go"}, arguments, []string{"-ldflags=-w", "-o", program, "./" + dir})),
	}
}

// packages compiles what the programs share, so that builds which run side by side do not each compile it.
func (p *planner) packages(race bool) *job {
	flag := fmt.Sprint("-race=", race)
	j := p.build("all packages "+flag, nil, []string{"go", "build", flag, "./...", "testing", "net/http/httptest", "pgregory.net/rapid"})
	j.cores = float64(len(p.cpus) / 2)
	return j
}

func (p *planner) build(name string, after *job, command []string) *job {
	if p.builds == nil {
		p.builds = map[string]*job{}
	}
	if p.builds[name] == nil {
		p.builds[name] = &job{step: "build", name: name, after: after, command: command}
	}
	return p.builds[name]
}
