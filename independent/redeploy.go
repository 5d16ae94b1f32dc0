package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// unpackOverEverything unpacks the first bundles over the live directories of all five sites, as a second run of an
// installer would. That adds the file "founding" to each, and takes nothing away.
func (s diskSpoiler) unpackOverEverything() (err error) {
	s.spell("the first bundles unpacked over every directory, and every node restarted", 0, func(context.Context) {
		err = s.cluster.onDisks(sites, `cp -a "$1.bundle/." "$1"`)
		sleep(s.ctx, 4*time.Second)
		s.cluster.killNow(s.cluster.at(sites))()
		settling := s.untilSettling()
		s.cluster.record.claimed(settling, "with %s, payments went on: %v", s.last, settling)
	})
	return err
}

// outnumber puts old directories at three sites, which could make a majority among themselves. The other two keep
// their data, and may restart and be slow to answer. Nothing may be decided. The three then get their disks back.
func (s diskSpoiler) outnumber(how restoring, othersRestart bool) func() error {
	return func() (err error) {
		old := shuffled(s.rng, sites)[:3]
		others := except(sites, old)
		s.spell(fmt.Sprintf("sites %s %s; sites %s restart behind late links: %v", old, how.name, others, othersRestart), 0, func(context.Context) {
			for _, site := range old {
				defer s.cluster.record.harm(string(site))()
			}
			err = how.backUp(s.cluster, old)
			// Payments write nothing to the map, so only a change makes its backup old.
			_, refusal := (&operator{cluster: s.cluster}).operate("credential", "issue", "auditor", fmt.Sprint("auditor-", int64(now()/second)))
			err = errors.Join(err, refusal)
			s.untilSettling()
			stopped := s.cluster.replicas(old)
			if othersRestart {
				stopped = s.cluster.replicas(sites)
				defer s.cluster.impair(late, others, old)()
			}
			restart := s.cluster.killNow(stopped)
			err = errors.Join(err, s.cluster.onDisks(old, `mv "$1" "$1.true" && mkdir "$1" && `+how.script))
			restart()
			s.cluster.during(majorityLost, "only sites "+others+" have their data", func() {
				s.load.running.Go(s.load.askAgain)
				sleep(s.ctx, 10*time.Second)
			})
			restart = s.cluster.killNow(s.cluster.replicas(old))
			err = errors.Join(err, s.cluster.onDisks(old, `rm -r "$1" && mv "$1.true" "$1"`))
			restart()
			s.untilSettling()
		})
		return err
	}
}

// remount starts some sites without their disks mounted, so that they rebuild themselves in the empty mount points.
// Payments are then confirmed that need them. The disks come back untouched, beside sites that never saw those payments.
func (s diskSpoiler) remount(count int) func() error {
	return func() (err error) {
		order := shuffled(s.rng, sites)
		bare, absent, holders := order[:count], order[count:3], order[3:]
		s.spell(fmt.Sprintf("sites %s run without their disks, which come back after sites %s were away", bare, absent), 0, func(context.Context) {
			for _, site := range bare {
				defer s.cluster.record.harm(string(site))()
			}
			s.cluster.kill(s.cluster.at(absent[1:]))
			restart := s.cluster.killNow(s.cluster.replicas(bare))
			err = s.cluster.onDisks(bare, `mv "$1" "$1.true" && mkdir -m 700 "$1"`)
			restart()
			err = errors.Join(err, s.cluster.await(recoveryLimit, func(st *status) bool { return st.ready(s.cluster.replicas(bare)) }))
			s.cluster.kill(s.cluster.at(absent[:1]))
			s.untilSettling()
			s.cluster.kill(s.cluster.at(bare + holders))
			err = errors.Join(err, s.cluster.onDisks(bare, `rm -r "$1" && mv "$1.true" "$1"`))
			s.cluster.start(s.cluster.at(bare + absent))
			s.cluster.during(majorityLost, fmt.Sprintf("only sites %s and the first disks of %s are up", absent, bare), func() {
				s.load.running.Go(s.load.askAgain)
				sleep(s.ctx, 8*time.Second)
			})
			s.cluster.start(s.cluster.at(holders))
			err = errors.Join(err, s.cluster.awaitHealth())
		})
		return err
	}
}

// vouch is what an operator tries when a site will not vote. Its directories are visibly not whole, so the command may refuse.
func (s diskSpoiler) vouch(site string) {
	members := s.cluster.replicas(site)
	defer s.cluster.killNow(members)()
	for _, m := range members {
		said, err := s.cluster.vouchForDirectory(m, "--cluster", filepath.Join(m.home, m.name+".toml"))
		if err != nil {
			said = []byte(lastLine(err.Error()))
		}
		s.cluster.record.claimed(!crash.MatchString(fmt.Sprint(err)), "vouching for %s said: %s", m.name, strings.TrimSpace(string(said)))
	}
}

func lastLine(text string) string {
	text = strings.TrimSpace(text)
	return text[strings.LastIndex(text, "\n")+1:]
}
