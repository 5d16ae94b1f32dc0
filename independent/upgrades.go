package main

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// This file follows docs/upgrading.md.

// wrongReleaseCode is the exit code of a node of the wrong release.
const wrongReleaseCode = 78

// upgrade brings the cluster to each of the programs of --upgrade-to in turn.
func (s changer) upgrade() error {
	if len(s.cluster.upgrades) == 0 {
		return errors.New("the plan upgrade needs --upgrade-to")
	}
	for _, program := range s.cluster.upgrades {
		version, err := command(s.ctx, s.cluster.program, "version")
		how := s.restartOnce
		if bytes.Contains(version, []byte("level")) {
			how = s.upgradeSiteBySite
		}
		if err := errors.Join(err, how(program), s.recover()); err != nil {
			return err
		}
		s.load.running.Go(s.load.askAgain)
	}
	return nil
}

// use gives the operator a program, and installs it for the members.
func (l *local) use(program string, members []*member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.program = program
	for _, m := range members {
		m.program = program
	}
}

// restartOnce upgrades from the first release. Two sites are killed where they should be stopped, and one more in the first start.
func (s changer) restartOnce(program string) (err error) {
	l, order := s.cluster, s.ranked()
	s.spell("an upgrade by one restart", 0, func(context.Context) {
		for _, m := range l.at(order[:1]) {
			_, checkErr := command(s.ctx, program, "node", "--check", "--cluster", l.file, "--name", m.name)
			err = errors.Join(err, checkErr)
		}
		for _, site := range sites {
			defer l.record.harm(string(site))() // the first start needs all five
		}
		l.kill(l.at(order[:2]))
		l.terminate(l.at(order[2:]))
		l.use(program, l.at(sites))
		for _, site := range []byte(sites) {
			_, anchorsErr := command(s.ctx, "env", l.onMachine(site), program, "anchors", "memory", "--cluster", l.file, "--site", string(site))
			err = errors.Join(err, anchorsErr)
		}
		l.start(l.at(sites))
		sleep(s.ctx, between(s.rng, 0, 2000))
		l.killNow(l.at(shuffled(s.rng, sites)[:1]))()
		err = errors.Join(err, l.awaitHealth())
	})
	for _, role := range []string{"auditor", "operator"} {
		if err == nil {
			_, err = s.operator.operate("credential", "add", filepath.Join(l.dir, "credentials", role+"-default.pem"))
		}
	}
	if err != nil {
		return err
	}
	if err := s.finalise(); err != nil {
		return err
	}
	info, _ := s.load.info()
	s.load.format3.Store(slices.Contains(info.PaymentFormats, 3))
	l.record.claimed(s.load.format3.Load(), "once the upgrade was finalised, the formats were %v", info.PaymentFormats)
	return s.runJob(change{args: []string{"add-checker"}, faults: s.midJob(time.Second, s.hold, s.ranked()[:2], false)})
}

func (s changer) finalise() error {
	s.last = "the end of an upgrade"
	var faults sync.WaitGroup
	faults.Go(s.midJob(time.Second, s.hold, s.ranked()[:2], s.rng.IntN(2) == 0))
	_, err := s.operator.operate("upgrade", "finalise")
	faults.Wait()
	return errors.Join(err, s.recover())
}

// upgradeSiteBySite upgrades one site and rolls it back, and then upgrades all, with a power cut when two have the new program.
func (s changer) upgradeSiteBySite(program string) (err error) {
	l, old := s.cluster, s.cluster.program
	bring := func(to string, sites int) {
		if l.use(to, nil); err == nil {
			err = s.restartInTurn("upgrade", sites, func(members []*member) { l.use(to, members) })
		}
	}
	s.spell("an upgrade of one site at a time", 0, func(context.Context) {
		bring(program, 1)
		bring(old, 1)
		bring(program, 2)
		_, refusal := command(s.ctx, program, "upgrade", "finalise", "--cluster", l.file)
		l.record.claimed(refusal != nil, "finalising was refused while three sites had the old program: %v", refusal != nil)
		l.killNow(l.at(sites))()
		bring(program, len(sites))
	})
	if err != nil {
		return err
	}
	if err := s.finalise(); err != nil {
		return err
	}
	s.spell("a node started with the release before", 0, func(context.Context) {
		replicas := l.replicas(sites)
		m := replicas[s.rng.IntN(len(replicas))]
		defer l.killNow([]*member{m})()
		code := l.exitCodeOf(old, m)
		l.record.claimed(code == wrongReleaseCode, "%s exited with %d under the release before", m.name, code)
	})
	return nil
}

// exitCodeOf runs a member that is down and should not be able to run. It returns -1 if that had to be killed.
func (l *local) exitCodeOf(program string, m *member) int {
	ctx, cancel := context.WithTimeout(l.ctx, 10*time.Second)
	defer cancel()
	_, err := command(ctx, "env", l.onMachine(m.site), program, "node", "--cluster", filepath.Join(m.home, m.name+".toml"), "--name", m.name)
	return exitCode(err)
}

func exitCode(err error) int {
	if exit := new(exec.ExitError); errors.As(err, &exit) {
		return exit.ExitCode()
	} else if err != nil {
		return -1
	}
	return 0
}
