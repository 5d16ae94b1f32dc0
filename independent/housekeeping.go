package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"
)

// A housekeeper makes the steps in which ordinary tools, or a power cut, meet the files in and beside the data directories.
type housekeeper struct{ *stage }

func (s housekeeper) steps() []func() error {
	return []func() error{
		s.whileRunning("touched, and given its owner and modes again", `touch -c "$1"/*; chown -R "$(id -u)" "$1"; chmod -R go-rwx "$1"`),
		s.whileRunning("backed up as hard links", `rm -rf "$1.links"; cp -al "$1" "$1.links"`),
		s.whileRunning("given times in the past", `touch -c -d 2001-01-01 "$1"/* "$1"`),
		s.inAPowerCut("the records of first starts emptied", `truncate -c -s 0 founder-*`),
		s.inAPowerCut("the copy of the map cut short", `truncate -c -s 1000 map.json`),
		s.inAPowerCut("the copy of the map and the records of first starts removed", `rm -f map.json founder-*`),
	}
}

// whileRunning does to every running replica's directory what changes no byte. No node may stop, or take itself for a copy.
func (s housekeeper) whileRunning(what, script string) func() error {
	return func() (err error) {
		s.spell("every running directory "+what+", and then a power cut", s.hold, func(ctx context.Context) {
			for sleep(ctx, 500*time.Millisecond) {
				err = errors.Join(err, s.cluster.onDisks(sites, script+"; true")) // the marks are renamed under the tools
			}
			s.reviveEnded()
			s.cluster.killNow(s.cluster.at(sites))()
			settling := s.untilSettling()
			s.cluster.record.claimed(settling, "with %s, payments went on: %v", s.last, settling)
		})
		return err
	}
}

// inAPowerCut spoils the files beside the data directories of all five sites. The data is whole, so payments must go on.
func (s housekeeper) inAPowerCut(what, script string) func() error {
	return func() (err error) {
		s.spell("a power cut, with "+what+" at every replica", 0, func(context.Context) {
			restart := s.cluster.killNow(s.cluster.at(sites))
			err = s.cluster.onDisks(sites, `cd "$1/.." && `+script)
			restart()
			settling := s.untilSettling()
			s.cluster.record.claimed(settling, "after %s, payments went on: %v", s.last, settling)
		})
		return err
	}
}

// restoreLinks is like oldDiskAmongTheAbsent, but the backup is of hard links to the live files, so each keeps its identity.
// It lacks only the files that were made later, and may well hold every payment. So the three may answer, but not wrongly.
func (s housekeeper) restoreLinks(busyFor time.Duration) func() error {
	return func() (err error) {
		order := shuffled(s.rng, sites)
		old, holders, absent := order[:1], order[1:3], order[3:]
		s.spell(fmt.Sprintf("site %s put back from hard links, after sites %s were away and %v of payrolls", old, absent, busyFor), 0, func(context.Context) {
			defer s.cluster.record.harm(old)()
			s.cluster.kill(s.cluster.at(absent))
			s.untilSettling()
			restart := s.cluster.killNow(s.cluster.replicas(old))
			err = s.cluster.onDisks(old, `rm -rf "$1.links" && cp -al "$1" "$1.links"`)
			restart()
			busy, done := context.WithTimeout(s.ctx, busyFor)
			defer done()
			linkNarrower(s).payrolls(busy)
			sleep(s.ctx, busyFor+3*time.Second)
			s.untilSettling()
			s.cluster.kill(s.cluster.at(old + holders))
			listing, _ := command(s.ctx, "sh", "-c", `ls -s "$1" "$1.links"`, "sh", s.cluster.of("shard-0-", old)[0].disk())
			log.Printf("  one shard's files and their backup:\n%s", listing)
			err = errors.Join(err, s.cluster.onDisks(old, `rm -r "$1" && mv "$1.links" "$1"`))
			s.cluster.start(s.cluster.at(old + absent))
			s.load.running.Go(s.load.askAgain)
			sleep(s.ctx, 12*time.Second)
			s.cluster.start(s.cluster.at(holders))
			err = errors.Join(err, s.cluster.awaitHealth())
		})
		return err
	}
}
