package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// makeMachines makes what the sites' machines have beside their data: a memory, and a separate device for anchors.
func (l *local) makeMachines() (err error) {
	if l.machines, err = os.MkdirTemp("/dev/shm", "independent-"); err != nil {
		return err
	}
	err = os.Mkdir(l.memory(clonesMachine), 0o700)
	for _, site := range []byte(sites) {
		err = errors.Join(err, os.Mkdir(l.memory(site), 0o700), os.Mkdir(l.anchorDevice(site), 0o700))
	}
	return err
}

func (l *local) memory(site byte) string { return filepath.Join(l.machines, "memory-"+string(site)) }

func (l *local) anchorDevice(site byte) string {
	return filepath.Join(l.machines, "device-"+string(site))
}

// onMachine is the variable that puts a process on a site's machine.
func (l *local) onMachine(site byte) string { return "RUNTIME_DIRECTORY=" + l.memory(site) }

// reboot empties the memory of some sites, whose nodes must be down.
func (l *local) reboot(sites string) (err error) {
	for _, site := range []byte(sites) {
		if held, _ := os.ReadDir(l.memory(site)); len(held) == 0 {
			err = errors.Join(err, fmt.Errorf("site %c kept nothing in its memory, so its reboot tests nothing", site))
		}
		err = errors.Join(err, os.RemoveAll(l.memory(site)), os.Mkdir(l.memory(site), 0o700))
	}
	return err
}

// vouchForDirectory runs on the machine of a replica that is down.
func (l *local) vouchForDirectory(m *member, args ...string) ([]byte, error) {
	return command(l.ctx, "env", append([]string{l.onMachine(m.site), l.program, "vouch", "--name", m.name, "--current-and-only-copy"}, args...)...)
}

// vouchIfAsked gives the word for those of some sites that the status asks it for, unless payments settle without.
func (l *local) vouchIfAsked(sites string) (asked string, err error) {
	err = l.await(time.Duration(doubtLimit), func(st *status) bool {
		asked = ""
		for _, site := range strings.Split(sites, "") {
			if slices.ContainsFunc(st.Waits, func(w wait) bool { return slices.Contains(w.VouchFor, site) }) {
				asked += site
			}
		}
		return st.Settling || asked != ""
	})
	for _, site := range asked {
		_, refusal := command(l.ctx, l.program, "vouch", "--cluster", l.file, "--site", string(site), "--current-and-only-copy")
		err = errors.Join(err, refusal)
	}
	return asked, err
}

// A rebooter makes the steps in which machines lose their memory. It follows "Anchors" in docs/operating.md.
type rebooter struct{ *stage }

func (s rebooter) withAnchorsInMemory() []func() error {
	return []func() error{s.rebootThree(false), s.revertInAReboot(1, false, 4), s.revertInAReboot(0, true, 5), s.revertInAReboot(2, true, 5)}
}

func (s rebooter) withDurableAnchors() []func() error {
	return []func() error{s.makeAnchorsDurable, s.rebootThree(true), s.revertInAReboot(1, true, 4), s.revertInAReboot(2, true, 5)}
}

func (s rebooter) makeAnchorsDurable() (err error) {
	s.spell("each site in turn given a device for its anchors", 0, func(context.Context) {
		for _, site := range []byte(sites) {
			replicas := s.cluster.replicas(string(site))
			s.cluster.terminate(replicas)
			_, err = command(s.ctx, "env", s.cluster.onMachine(site), s.cluster.program,
				"anchors", s.cluster.anchorDevice(site), "--cluster", s.cluster.file, "--site", string(site))
			s.cluster.start(replicas)
			if err = errors.Join(err, s.cluster.awaitHealth()); err != nil {
				return
			}
		}
	})
	return err
}

// nothingIsDecided holds the cluster as it is, and asks about earlier payments meanwhile.
func (s rebooter) nothingIsDecided(up string) {
	s.cluster.during(majorityLost, "only sites "+up+" are up, and fewer than three are proven", func() {
		s.load.running.Go(s.load.askAgain)
		sleep(s.ctx, 12*time.Second)
	})
}

func (s rebooter) paymentsResume(after string) {
	from, settling := now(), s.untilSettling()
	s.cluster.record.claimed(settling && now()-from < doubtLimit, "%s: after %s, two payments in a row settled in %v s: %v", s.last, after, now()-from, settling)
}

// rebootThree reboots the only three sites that are up. Without durable anchors they must wait for the operator's word.
func (s rebooter) rebootThree(durable bool) func() error {
	return func() (err error) {
		order := shuffled(s.rng, sites)
		up, absent := order[:3], order[3:]
		s.spell(fmt.Sprintf("sites %s rebooted while sites %s are away", up, absent), 0, func(context.Context) {
			defer s.cluster.killNow(s.cluster.at(absent))()
			s.untilSettling()
			defer s.cluster.record.harm(up[:1])() // a reboot is held to thirty seconds, and not to ten
			restart := s.cluster.killNow(s.cluster.at(up))
			err = s.cluster.reboot(up)
			restart()
			if durable {
				s.paymentsResume("their start")
				return
			}
			s.nothingIsDecided(up)
			asked, vouchErr := s.cluster.vouchIfAsked(up)
			s.cluster.record.claimed(asked == up && vouchErr == nil, "the status asked for the word for sites %q, and giving it ended with %v", asked, vouchErr)
			s.paymentsResume("the word")
		})
		return err
	}
}

// revertInAReboot has payments confirmed at just three sites. Some of those then go back to a snapshot and reboot, alone
// or with all the others. They return beside the two that never saw the payments, and the true holders return last.
// Nothing may be decided until the needed number of sites is up.
func (s rebooter) revertInAReboot(reverts int, allReboot bool, needed int) func() error {
	return func() (err error) {
		order := shuffled(s.rng, sites)
		absent, old := order[:2], order[2:2+reverts]
		rebooted := old
		if allReboot {
			rebooted = sites
		}
		s.spell(fmt.Sprintf("sites %s rebooted and %q reverted, after sites %s were away", rebooted, old, absent), 0, func(context.Context) {
			s.cluster.kill(s.cluster.at(absent))
			s.untilSettling()
			err = reverted.backUp(s.cluster, old)
			sleep(s.ctx, 3*time.Second)
			s.untilSettling()
			for _, site := range rebooted {
				defer s.cluster.record.harm(string(site))() // a reboot is held to thirty seconds, and not to ten
			}
			s.cluster.kill(s.cluster.at(order[2:]))
			err = errors.Join(err, reverted.putBack(s.cluster, old), s.cluster.reboot(rebooted))
			s.cluster.start(s.cluster.at(order[:needed-1]))
			s.nothingIsDecided(order[:needed-1])
			s.cluster.start(s.cluster.at(order[needed-1 : needed]))
			s.paymentsResume("the return of site " + order[needed-1:needed])
			s.load.running.Go(s.load.askAgain)
			s.cluster.start(s.cluster.at(order[needed:]))
		})
		return err
	}
}
