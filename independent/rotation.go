package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file follows docs/certificates.md.

// interrupted kills a command later and later in its run, until it ends by itself.
func (s *stage) interrupted(args ...string) ([]byte, error) {
	if !slices.Contains(args, "--cluster") {
		args = append(args, "--cluster", s.cluster.file)
	}
	for limit, kills := between(s.rng, 5, 20), 0; ; limit, kills = limit*3/2, kills+1 {
		ctx, cancel := context.WithTimeout(s.ctx, limit)
		text, err := command(ctx, args[0], args[1:]...)
		killed := err != nil && ctx.Err() != nil && s.ctx.Err() == nil
		if cancel(); !killed {
			log.Printf("  %s ended after %d kills: %v", args[slices.Index(args, s.cluster.program):][1:3], kills, err)
			return text, err
		}
	}
}

// progress is what `kestrel authority status` and `kestrel upgrade status` print.
type progress struct {
	Next, Site, Authority string
	OldCredentials        []any `json:"old_credentials"`
}

func (s *stage) progressOf(subject string) (p progress) {
	text, _ := command(s.ctx, s.cluster.program, subject, "status", "--json", "--cluster", s.cluster.file)
	_ = json.Unmarshal(text, &p) // with no answer there is nothing to do next
	return p
}

// restartInTurn restarts up to so many sites as a command's status names them. Half the time another site has a fault meanwhile.
func (s *stage) restartInTurn(subject string, most int, whileDown func([]*member)) error {
	for deadline := now() + Moment(recoveryLimit); most > 0; {
		p := s.progressOf(subject)
		if p.Next == "" || p.Next == "wait" {
			if !sleep(s.ctx, 300*time.Millisecond) || now() > deadline {
				return fmt.Errorf("%s status has said %+v for %v", subject, p, recoveryLimit)
			}
			continue
		}
		if p.Next != "restart" {
			return nil
		}
		log.Printf("  site %s restarts for the %s", p.Site, subject)
		members := s.cluster.at(p.Site)
		var fault sync.WaitGroup
		ctx, cancel := context.WithTimeout(s.ctx, between(s.rng, 1000, 3000))
		if s.rng.IntN(2) == 0 {
			s.draw(ctx, s.rng, shuffled(s.rng, except(sites, p.Site))[0], &fault)
		}
		s.cluster.terminate(members)
		whileDown(members)
		s.cluster.start(members)
		fault.Wait()
		cancel()
		most, deadline = most-1, now()+Moment(recoveryLimit)
	}
	return nil
}

// handOutFiles gives the tester's own callers their credentials and ca.pem.
func (s *stage) handOutFiles() error {
	return errors.Join(s.load.provider.takeFiles(), s.load.auditor.takeFiles(), s.cluster.monitor.takeFiles())
}

// oldCredentialIsRefused notes the provider's credential, and returns a function that wants it refused by every validator.
func (s changer) oldCredentialIsRefused() func() error {
	old, oldErr := s.cluster.credential("provider", "default")
	return func() error {
		fresh, err := s.cluster.credential("provider", "default")
		if err := errors.Join(oldErr, err, s.cluster.awaitHealth()); err != nil {
			return err
		}
		old.RootCAs = fresh.RootCAs
		ports, served := holder{role: "provider"}.served(s.ctx, newHTTPClient(old), s.cluster.at(sites))
		_, up := holder{role: "provider"}.served(s.ctx, newHTTPClient(fresh), s.cluster.at(sites))
		s.cluster.record.claimed(served == 0 && up == ports, "after %s, %d of %d validators served the old credential, and %d the new", s.last, served, ports, up)
		return nil
	}
}

// rotate takes the authority through its three steps, with a power cut in one. A backup runs throughout, and is never restarted.
func (s changer) rotate() error {
	archive, refused := archivist{s.stage, "rotated"}, s.oldCredentialIsRefused()
	stopBackup, err := archive.start(0)
	if err != nil {
		return err
	}
	defer stopBackup()
	steps, cutIn := []string{"begin", "reissue", "finish"}, s.rng.IntN(3)
	s.spell("a rotation of the authority", 0, func(context.Context) {
		for i := 0; i < len(steps) && err == nil; i++ {
			err = s.rotationStep(steps[i:], i == cutIn)
		}
	})
	if err != nil {
		return err
	}
	s.cluster.record.claimed(s.progressOf("authority").Next == "done", "the rotation was done after its three steps")
	if err := errors.Join(refused(), archive.awaitCurrent()); err != nil {
		return err
	}
	stopBackup()
	said, passed := archive.ask("verify")
	s.cluster.record.claimed(passed, "the store of a backup that ran through the rotation verified: %v: %.200s", passed, said)
	return nil
}

// rotationStep takes the first of the steps that are left.
func (s changer) rotationStep(left []string, powerCut bool) error {
	l := s.cluster
	if _, err := s.interrupted(l.program, "authority", left[0]); err != nil {
		if _, err := s.operator.operate("authority", left[0]); err != nil {
			return err
		}
	}
	if left[0] == "reissue" {
		waitsFor := s.progressOf("authority").OldCredentials
		l.record.claimed(len(waitsFor) > 0, "before the callers had their new files, the status named %d old credentials", len(waitsFor))
	}
	if err := errors.Join(s.handOutFiles(), s.restartInTurn("authority", 1, func([]*member) {})); err != nil {
		return err
	}
	if len(left) > 1 {
		_, refusal := command(s.ctx, l.program, "authority", left[1], "--cluster", l.file)
		l.record.claimed(refusal != nil, "%s was refused before every site had restarted: %v", left[1], refusal != nil)
	}
	if powerCut {
		l.killNow(l.at(sites))()
	}
	return s.restartInTurn("authority", 2*len(sites), func([]*member) {})
}

// renewNodes gives new keys to the nodes of the site that leads, while another site has faults.
func (s changer) renewNodes() (err error) {
	order := s.ranked()
	members := s.cluster.at(order[:1])
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(s.midJob(time.Second, s.hold, order[1:2], false))
	s.spell("the nodes of site "+order[:1]+" renewed", 0, func(context.Context) {
		file := filepath.Join(members[0].disk(), "..", "credential.pem")
		before, readErr := os.ReadFile(file)
		args := []string{"credential", "renew"}
		for _, m := range members {
			args = append(args, m.name)
		}
		_, err = s.operator.operate(args...)
		after, againErr := os.ReadFile(file)
		err = errors.Join(readErr, err, againErr)
		_, key, _ := bytes.Cut(before, []byte("PRIVATE KEY"))
		s.cluster.record.claimed(!bytes.Contains(after, key[:min(len(key), 120)]), "a renewed node has a new key")
		s.cluster.terminate(members)
		s.cluster.start(members)
	})
	return err
}

// replaceAuthority does without the old key. The new authority expires so soon that the status must say so.
func (s changer) replaceAuthority() (err error) {
	l, refused := s.cluster, s.oldCredentialIsRefused()
	s.spell("a replacement of the authority", 0, func(context.Context) {
		id, from := s.progressOf("authority").Authority, now()
		for _, site := range sites {
			defer l.record.harm(string(site))()
		}
		restart := l.killNow(l.at(sites))
		err = os.Remove(filepath.Join(l.dir, "offline", "authority.pem"))
		_, replaceErr := s.interrupted(l.program, "authority", "replace", id, "--valid-for", "100d", "--map", filepath.Join(l.replicas("a")[0].disk(), "..", "map.json"))
		restart()
		if err = errors.Join(err, replaceErr); err != nil {
			return
		}
		for _, step := range []string{"reissue", "finish"} {
			_, stepErr := s.operator.operate("authority", step)
			err = errors.Join(err, stepErr, s.handOutFiles())
		}
		s.untilSettling()
		l.record.add(func(r *Record) { r.Rests = append(r.Rests, Rest{from, now()}) }) // no client could call
	})
	if err != nil {
		return err
	}
	err = refused()
	status := l.freshStatus()
	l.record.claimed(status.mentions("expire"), "with 100 days left, the status said %v", status.Problems)
	return err
}

// addCoinKey brings in a second version under faults. The wallets then pay with coins of both.
func (s changer) addCoinKey() (err error) {
	l := s.cluster
	if _, err := s.interrupted(l.program, "coin-key", "add", "1"); err != nil {
		return err
	}
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(s.midJob(time.Second, 2*s.hold, s.ranked()[:1], false))
	s.spell("a new coin key", 0, func(context.Context) {
		_, refusal := command(s.ctx, l.program, "coin-key", "activate", "1", "--cluster", l.file)
		l.record.claimed(refusal != nil, "a coin key that the nodes lacked was refused: %v", refusal != nil)
		for _, site := range strings.Split(sites, "") {
			members := slices.Concat(l.of("validator-", site), l.of("checker-", site))
			l.terminate(members)
			l.start(members)
			sleep(s.ctx, time.Second)
		}
		_, err = s.operator.operate("coin-key", "activate", "1")
	})
	for deadline := now() + doubtLimit; err == nil && s.load.keyVersion() == 0 && now() < deadline && sleep(s.ctx, 50*time.Millisecond); {
		info, _ := s.load.info() // one site's word is taken, so that others meet the new version early
		s.load.coinKey.Store(uint32(info.KeyVersion))
	}
	l.record.claimed(s.load.keyVersion() == 1, "once it was activated, Info gave the key version %d", s.load.keyVersion())
	return err
}
