package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A scrambling is a shell command that spoils a data directory, in which it runs. $log is its last log file that is not empty,
// and $size is that file's. $old is a copy from a few seconds before, $peer is the directory of a replica that lacks those
// seconds, and $other is that of the group at the same site with the longest log.
// A replica may refuse to start on another's files.
type scrambling struct {
	name, script string
	foreign      bool
}

var scramblings = []scrambling{
	{"the last 4 KiB of its log zeroed", `dd if=/dev/zero of="$log" bs=4096 count=1 seek=$((size-4096)) oflag=seek_bytes conv=notrunc`, false},
	{"its manifest zeroed, and its last log file removed", `truncate -s 0 manifest && truncate -s 8192 manifest && rm "$log"`, false},
	{"its last seconds of log zeroed", `cp "$old/$log" "$log" || true; truncate -s "$size" "$log"`, false},
	{"a peer's logs, padded to the length of its own", `cp "$peer"/*.wal . && truncate -s ">$size" "$log"`, true},
	{"an earlier part of its log written over the end", `dd if="$log" of="$log" bs=8192 count=1 seek=$((size-8192)) oflag=seek_bytes conv=notrunc`, false},
	{"its log appended to itself", `cat "$log" > ../twice && cat ../twice >> "$log"`, false},
	{"a peer's manifest and checkpoint", `cp "$peer"/manifest "$peer"/*.blob .`, true},
	{"its old manifest", `cp "$old/manifest" .`, false},
	{"another group's manifest, checkpoint and logs", `cp "$other"/manifest "$other"/*.blob "$other"/*.wal .`, true},
	{"its logs compressed by a cleaner", `gzip -1 ./*.wal`, false},
	{"its empty files removed by a cleaner", `find . -type f -empty -delete`, false},
	{"a peer's marks beside its own, and its old logs", `cp -a "$peer"/log-end-* "$old"/*.wal .`, true},
	{"its old marks beside its own, and its old logs", `cp -a "$old"/log-end-* "$old"/*.wal .`, false},
	{"an editor's and a file system's leavings", `mkdir lost+found && cp manifest manifest~ && cp "$log" "$log.bak" && touch .nfs0001 x.blob`, false},
	{"its log under the next file's name", `mv "$log" "$(printf %016x.wal $((0x${log%.wal}+1)))"`, false},
	{"everything removed but its marks", `rm -f manifest ./*.wal ./*.blob`, false},
	{"everything removed but its manifest", `rm -f log-end-* ./*.wal ./*.blob`, false},
	{"every file emptied", `truncate -s 0 ./*`, false},
	{"another group's checkpoint under its own names", `for f in *.blob; do cat "$other"/head-*.blob > "$f"; done`, true},
	{"random bytes in the next log file", `head -c 5000 /dev/urandom > "$(printf %016x.wal $((0x${log%.wal}+1)))"`, true},
}

// foreignLog has a plan of its own, since it has left groups broken.
var foreignLog = scrambling{"another group's logs copied over its own", `cp "$other"/*.wal .`, true}

// A scrambler makes the steps in which files are misplaced, by an operator or by a disk.
type scrambler struct{ *stage }

func (s scrambler) steps() (steps []func() error) {
	const groups = 5
	for some := range slices.Chunk(scramblings, groups) {
		steps = append(steps, s.afterAPowerCut(2, some...))
	}
	return steps
}

func (s scrambler) scramble(m *member, how scrambling, peer string) error {
	role, _, _ := strings.Cut(m.group, "-")
	others := slices.DeleteFunc(s.cluster.of(role, string(m.site)), func(other *member) bool { return other == m })
	other := slices.MaxFunc(others, func(a, b *member) int { return cmp.Compare(logSize(a.disk()+".whole"), logSize(b.disk()+".whole")) })
	const prelude = `cd "$1" && old="$1.old" peer="$2" other="$3.whole" log=$(find ./*.wal -size +0 | tail -1 | cut -c3-) && size=$(wc -c < "$log") && `
	_, err := command(s.ctx, "sh", "-c", prelude+how.script, "sh", m.disk(), s.cluster.of(m.group+"-", peer)[0].disk(), other.disk())
	return err
}

// afterAPowerCut deals scramblings to the replicas of one site. If two sites were away before the cut, the site first comes
// back among those alone. Some scramblings lose nothing, so a group may go on, and only the answers are judged.
// A replica that refuses to start is given an empty disk once all the others are back.
func (s scrambler) afterAPowerCut(away int, dealt ...scrambling) func() error {
	return func() (err error) {
		order := shuffled(s.rng, sites)
		site, holders, absent := order[:1], order[1:len(sites)-away], order[len(sites)-away:]
		members, given := s.payingReplicas(site), map[*member]scrambling{}
		s.spell(fmt.Sprintf("the files of site %s scrambled in a power cut, after sites %q were away", site, absent), 0, func(context.Context) {
			defer s.cluster.record.harm(site)()
			s.cluster.kill(s.cluster.at(absent))
			err = copiedAfresh.backUp(s.cluster, site)
			s.untilSettling()
			sleep(s.ctx, time.Second)
			s.cluster.kill(s.cluster.at(site + holders))
			err = errors.Join(err, s.cluster.onDisks(site, `rm -rf "$1.whole" && cp -a "$1" "$1.whole"`))
			for i, place := range s.rng.Perm(len(members)) {
				m := members[place]
				given[m] = dealt[i%len(dealt)]
				err = errors.Join(err, s.scramble(m, given[m], order[4:]))
			}
			s.cluster.start(s.cluster.at(site + absent))
			for _, m := range members {
				m.process.Load().killed.Store(true)
			}
			s.load.running.Go(s.load.askAgain)
			sleep(s.ctx, time.Duration(away)*3*time.Second)
			alone := s.cluster.latest.Load()
			s.cluster.start(s.cluster.at(holders))
			s.untilSettling()
			_ = s.cluster.await(5*s.hold, func(st *status) bool { // the recovery is judged after the step
				return st.ready(slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.running() == nil }))
			})
			for _, m := range members {
				if p := m.running(); p != nil {
					p.killed.Store(false)
					s.cluster.record.claimed(true, "%s, with %s, was %s at first, and then %s",
						m.name, given[m].name, alone.state(m.node), s.cluster.latest.Load().state(m.node))
					continue
				}
				said, _ := os.ReadFile(filepath.Join(s.cluster.out, m.name+".log"))
				s.cluster.record.claimed(given[m].foreign, "%s, with %s, stopped: %s", m.name, given[m].name, lastLine(string(said)))
				restart := s.cluster.killNow([]*member{m})
				wipe(nil, m.disk())
				restart()
			}
		})
		return err
	}
}
