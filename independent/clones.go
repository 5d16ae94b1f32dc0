package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"
)

// cloneOffset is how far above its original's ports a clone listens.
const cloneOffset = 250

// clonesMachine stands for the site of the machine on which clones run, whose memory is its own.
const clonesMachine = 'x'

// runClone copies a replica's files, and runs the copy beside it until ctx ends. The clone can reach the replica's peers.
func (l *local) runClone(ctx context.Context, m *member) (led bool, _ error) {
	home, err := os.MkdirTemp(l.dir, "clone-") // a node does not start from a directory in which it runs already
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(home)
	file := filepath.Join(home, "cluster.toml")
	resume := l.pauseNow([]*member{m})
	time.Sleep(100 * time.Millisecond) // a write that is under way ends
	_, copyErr := command(l.ctx, "sh", "-c", `mkdir "$1/nodes" && cp "$2/ca.pem" "$1" && cp -a "$3" "$1/nodes"`, "sh", home, m.home, filepath.Dir(m.disk()))
	resume()
	clone := m.private()
	clone.PeerPort, clone.AdminPort = clone.PeerPort+cloneOffset, clone.AdminPort+cloneOffset
	view, viewErr := os.ReadFile(filepath.Join(m.home, m.name+".toml"))
	logs, logErr := os.OpenFile(filepath.Join(l.out, m.name+".clone.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	text := strings.Replace(string(view), m.private().line(), clone.line(), 1)
	if err := errors.Join(copyErr, viewErr, logErr, os.WriteFile(file, []byte(text), 0o644)); err != nil {
		return false, err
	}
	defer logs.Close()
	cmd := exec.CommandContext(ctx, m.program, "node", "--cluster", file, "--name", m.name)
	cmd.Stderr, cmd.Env = logs, append(os.Environ(), "GOMAXPROCS=2", l.onMachine(clonesMachine))
	if err := cmd.Start(); err != nil {
		return false, err
	}
	_ = cmd.Wait() // it may refuse to run, and is otherwise killed
	written, err := os.ReadFile(logs.Name())
	if !strings.Contains(string(written), "node started") {
		err = errors.Join(err, fmt.Errorf("the clone of %s never started, so it tested nothing: %s", m.name, written))
	}
	return leading.Match(written), err
}

// cloneSite runs clones of one site's replicas, by its place among those that lead most. No group may have two leaders,
// and there may be only as many elections as a routine return to the preferred site takes.
// Two other sites are then lost, so that every majority needs the originals.
func (s diskSpoiler) cloneSite(place int) func() error {
	return func() error {
		order := s.ranked()
		site := order[place : place+1]
		members := s.payingReplicas(site)
		errs := make([]error, len(members))
		s.spell("clones of the replicas of site "+site+" run beside them", 4*s.hold, func(ctx context.Context) {
			defer s.cluster.record.harm(site)()
			var all sync.WaitGroup
			for i, m := range members {
				all.Go(func() {
					var led bool
					if led, errs[i] = s.cluster.runClone(ctx, m); led {
						s.cluster.record.claimed(false, "the clone of %s came to lead", m.name)
					}
				})
			}
			sleep(ctx, s.hold) // the pause for the copy may cost a leader
			before, elected := s.load.confirmed.Load(), 0
			nodeLogs(s.cluster.out).follow(ctx, s.payingReplicas(sites), leading, func(*member) { elected++ })
			confirmed := s.load.confirmed.Load() - before
			all.Wait()
			terms, shared := nodeLogs(s.cluster.out).sharedTerms(s.cluster.groups())
			s.cluster.record.claimed(confirmed > 0 && elected <= len(s.cluster.groups()) && terms > 0 && shared == 0,
				"while %s, %d payments were confirmed and %d leaders elected; %d of %d terms had two leaders", s.last, confirmed, elected, shared, terms)
		})
		if err := errors.Join(errors.Join(errs...), s.recover()); err != nil {
			return err
		}
		s.withoutSites(shuffled(s.rng, except(sites, site))[:2])
		return nil
	}
}

var ledTerm = regexp.MustCompile(`"msg":"leading".*"term":(\d+)`)

// sharedTerms counts the terms in which the groups have had a leader, and the times that a second replica or clone led in one.
func (dir nodeLogs) sharedTerms(groups []string) (terms, shared int) {
	for _, group := range groups {
		led := map[string]bool{}
		eachFile(string(dir), group+"-*.log", func(_ string, text []byte) error {
			for _, match := range ledTerm.FindAllSubmatch(text, -1) {
				if led[string(match[1])] {
					shared++
				}
				led[string(match[1])] = true
			}
			return nil
		})
		terms += len(led)
	}
	return terms, shared
}

// loseThreeDisks gives three sites' replicas of one role empty disks, and leaves all five running. Nothing may be decided.
// The lost disks are then found again, so that the run can end.
func (s diskSpoiler) loseThreeDisks(role string, effect int) func() error {
	return func() (err error) {
		lost := s.ranked()[2:]
		members := s.cluster.of(role, lost)
		onEach := func(script string) {
			defer s.cluster.killNow(members)()
			for _, m := range members {
				_, scriptErr := command(s.ctx, "sh", "-c", script, "sh", m.disk())
				err = errors.Join(err, scriptErr)
			}
		}
		s.spell(fmt.Sprintf("every %s's disk lost at sites %s", role, lost), 0, func(context.Context) {
			for _, site := range lost {
				defer s.cluster.record.harm(string(site))()
			}
			onEach(`mv "$1" "$1.lost" && mkdir -m 700 "$1"`)
			s.cluster.during(effect, "the "+role+"s have two disks left", func() {
				sleep(s.ctx, 2*s.hold)
				s.cluster.killNow(s.cluster.of(role, except(sites, lost)))()
				sleep(s.ctx, s.hold)
			})
			onEach(`rm -r "$1" && mv "$1.lost" "$1"`)
			s.untilSettling()
		})
		return err
	}
}
