package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// This file follows docs/restore.md.

// lastFewSeconds is how much of what it could have copied a backup may lack.
const lastFewSeconds = 5 * second

// A disaster destroys some sites for good, and says what is left to restore the cluster from, besides a backup.
type disaster struct {
	name      string
	destroyed int
	retired   bool // the other sites' replicas
	claims    bool
}

var (
	withClaims   = disaster{"claims", 3, true, true}
	threeRetired = disaster{"three-retired", 2, true, false}
	backupAlone  = disaster{"backup-alone", 5, false, false}
)

// A restorer brings one disaster about, and restores the cluster from it.
type restorer struct {
	changer
	disaster
}

// A restorePlan is what `kestrel restore plan --json` prints.
type restorePlan struct {
	Logs             []struct{ Complete bool }
	Redone           int
	Supply, Redeemed json.Number
	Issuer           string
	Claims           []struct{ ID string }
}

func (s restorer) archive() archivist { return archivist{s.stage, s.name} }

func (s restorer) path(name string) string { return filepath.Join(s.cluster.dir, name+"-"+s.name) }

// underLoad has the wallets pay into the disaster. They then recheck their payments at the new cluster, and go on under faults.
func (s restorer) underLoad() error {
	stopBackup, err := s.archive().start(2 * s.hold)
	if err != nil {
		return err
	}
	defer stopBackup()
	if s.claims {
		_, err = s.operator.operate("credential", "issue", "provider", "liar")
	}
	s.last = "faults beside a backup"
	s.midJob(time.Second, 2*s.hold, s.ranked()[:2], s.rng.IntN(2) == 0)()
	if err := errors.Join(err, s.recover(), s.archive().awaitCurrent()); err != nil {
		return err
	}
	s.spell("a restore with "+s.name, 0, func(context.Context) {
		order := s.ranked()
		entry := s.strike(order, stopBackup)
		for _, site := range sites {
			defer s.cluster.record.harm(string(site))()
		}
		s.load.stop()
		if err = s.restore(order, &entry); err == nil {
			s.load.running.Wait()
			s.load.recheck()
			entry.Resumed = now()
			s.cluster.record.add(func(r *Record) {
				r.Restores, r.Rests = append(r.Restores, entry), append(r.Rests, Rest{entry.Forgets, entry.Resumed})
			})
			s.load.begin()
		}
	})
	if err == nil {
		s.midJob(time.Second, s.hold, s.ranked()[:2], false)()
	}
	return err
}

// strike kills the first two sites, and the others some seconds later.
func (s restorer) strike(order string, stopBackup func()) Restore {
	entry := Restore{With: s.name, Forgets: now() - lastFewSeconds}
	if s.disaster != threeRetired {
		stopBackup()
	}
	s.cluster.kill(s.cluster.at(order[:2]))
	sleep(s.ctx, between(s.rng, 2500, 4000))
	s.cluster.kill(s.cluster.at(order[2:]))
	sleep(s.ctx, time.Second) // answers that are on their way arrive
	stopBackup()
	if entry.Ended = now(); s.disaster != backupAlone {
		entry.Forgets = entry.Ended
	}
	return entry
}

// restore founds the new cluster, once every node of the old one is down, and adds to the entry what it may have lost.
func (s restorer) restore(order string, entry *Restore) (err error) {
	if err := s.build(order); err != nil {
		return err
	}
	entry.StartsBy = s.load.clusterTime() + 2*s.load.lifetime + int64(timeSlack/second)
	if err := s.found(); err != nil {
		return err
	}
	entry.Lost, err = s.publishedSpan()
	return err
}

// build takes the operator's steps up to the fetch. Each command is killed some times first.
func (s restorer) build(order string) error {
	l, store := s.cluster, []string{"--json", "--from", s.archive().store()}
	sources := slices.Clone(store)
	if s.retired {
		if err := s.retire(order[s.destroyed:]); err != nil {
			return err
		}
		sources = append(sources, "--retired", s.path("records"))
	}
	if s.claims {
		if err := s.gatherClaims(); err != nil {
			return err
		}
		sources = append(sources, "--claims", s.path("claims"))
	}
	run := func(step string, flags ...[]string) ([]byte, error) {
		return s.interrupted(append([]string{l.program, "restore", step}, slices.Concat(flags...)...)...)
	}
	refused := func(what string, flags ...[]string) {
		_, err := command(s.ctx, l.program, append([]string{"restore", "build", "--cluster", l.file}, slices.Concat(flags...)...)...)
		l.record.claimed(err != nil, "a build %s was refused: %v", what, err != nil)
	}
	destroyed := []string{"--destroyed", strings.Join(strings.Split(order[:s.destroyed], ""), ",")}

	var plan restorePlan
	for again := true; again; {
		text, err := run("plan", sources, destroyed)
		plan = restorePlan{}
		if err := errors.Join(err, json.Unmarshal(text, &plan), os.WriteFile(filepath.Join(l.out, s.name+"-plan.json"), text, 0o644)); err != nil {
			return err
		}
		again = false
		for _, claim := range plan.Claims {
			if !slices.Contains(sources, claim.ID) && s.load.wasConfirmed(claim.ID) {
				sources, again = append(sources, "--choose", claim.ID), true
			}
		}
	}
	complete := !slices.ContainsFunc(plan.Logs, func(log struct{ Complete bool }) bool { return !log.Complete })
	l.record.claimed(complete == (s.disaster == threeRetired), "with %s the plan redid %d payments, and called every log complete: %v", s.name, plan.Redone, complete)

	issuer := []string{"--issuer", plan.Issuer}
	supply := append([]string{"--supply", plan.Supply.String(), "--redeemed", plan.Redeemed.String()}, issuer...) // rule 6 compares that with the issuer's orders
	refused("with a wrong supply", sources, destroyed, issuer, []string{"--supply", "1", "--redeemed", plan.Redeemed.String()})
	refused("with a wrong sum of redeems", sources, destroyed, issuer, []string{"--supply", plan.Supply.String(), "--redeemed", "1" + plan.Redeemed.String()})
	if s.disaster != threeRetired {
		refused("that left three replicas of each group able to run", sources, supply)
	}
	if _, err := run("build", sources, destroyed, supply); err != nil {
		return err
	}
	if _, err := run("fetch", store, []string{"--anchors", "memory"}); err != nil {
		return err
	}
	refused("after the fetch", sources, destroyed, supply)
	return nil
}

// publishedSpan returns the expiries that the latest restore may have lost, as keys.json gives them.
func (s restorer) publishedSpan() (LostSpan, error) {
	var keys Keys
	text, err := s.operator.operate("keys", "publish")
	if err := errors.Join(err, json.Unmarshal(text, &keys)); err != nil {
		return LostSpan{}, err
	}
	if len(keys.Restores) == 0 {
		return LostSpan{}, errors.New("the published keys tell of no restore")
	}
	return keys.Restores[len(keys.Restores)-1], nil
}

func (s restorer) retire(survivors string) error {
	l := s.cluster
	for _, site := range []byte(survivors) {
		if _, err := s.interrupted("env", l.onMachine(site), l.program, "restore", "retire", "--for-good", "--name", string(site),
			"--out", s.path("records"), "--cluster", filepath.Join(l.replicas(string(site))[0].home, "cluster.toml")); err != nil {
			return err
		}
	}
	replicas := l.replicas(survivors)
	m := replicas[s.rng.IntN(len(replicas))]
	code := l.exitCodeOf(l.program, m)
	l.record.claimed(code >= 0, "%s was retired and started again, and exited with %d", m.name, code)
	return nil
}

// found starts the new cluster at four sites. One of those is killed in its first seconds, and the fifth comes late.
func (s restorer) found() error {
	l := s.cluster
	file, err := readClusterFile(l.file)
	if err := errors.Join(err, os.Rename(filepath.Join(l.dir, "bundles"), s.path("hosts"))); err != nil {
		return err
	}
	for _, m := range l.at(sites) {
		l.dismiss(m)
	}
	sleep(s.ctx, 100*time.Millisecond) // their relays give up the ports
	for _, n := range file.nodes {
		if _, err := l.join(n, filepath.Join(s.path("hosts"), n.Host)); err != nil {
			return err
		}
	}
	order := shuffled(s.rng, sites)
	l.start(l.at(order[:4]))
	sleep(s.ctx, between(s.rng, 0, 1500))
	l.killNow(l.at(order[:1]))()
	err = l.await(time.Duration(doubtLimit), func(st *status) bool { return st.Settling })
	l.record.claimed(err == nil, "the restored cluster started with four sites: %v", err)
	l.start(l.at(order[4:]))
	return l.awaitHealth()
}

// gatherClaims writes the provider's true claims, and a liar's. The liar calls confirmed what is invalid, what was
// rejected long before the disaster, and fresh spends of coins that were spent as long ago, or never made.
func (s restorer) gatherClaims() error {
	t := turn{s.load, s.fork(), now()}
	var honest, lies []byte
	line := func(word string, p *payment) string {
		return word + " " + base64.StdEncoding.EncodeToString(p.bytes) + "\n"
	}
	for _, p := range t.journalled() {
		final := p.final.Load()
		old := final != nil && final.at < t.due-3*lastFewSeconds && t.rng.IntN(20) == 0
		switch {
		case p.invalid || old && final.reason != settled:
			lies = append(lies, line("confirmed", p)...)
		case final == nil:
			honest = append(honest, line("unanswered", p)...)
		case final.reason == settled:
			if honest = append(honest, line("confirmed", p)...); old && !p.order {
				inflated := p.outputs[0]
				inflated.value, inflated.ref.Payment = inflated.value+1, neverMade
				lies = append(lies, line("confirmed", t.prepare(untimed, t.due, t.transfer(t.rng, p.inputs, 2)))...)
				lies = append(lies, line("confirmed", t.prepare(untimed, t.due, t.transfer(t.rng, []coin{inflated}, 2)))...)
			}
		}
	}
	return errors.Join(os.Mkdir(s.path("claims"), 0o700), s.writeClaims("default", honest), s.writeClaims("liar", lies))
}

func (s restorer) writeClaims(provider string, lines []byte) error {
	config, err := s.cluster.credential("provider", provider)
	if err != nil {
		return err
	}
	credential, encode := config.Certificates[0], base64.StdEncoding.EncodeToString
	text := fmt.Appendf(nil, "kestrel claims 1 %x\n%s", s.load.network, lines)
	sum := sha256.Sum256(text)
	signature, err := ecdsa.SignASN1(rand.Reader, credential.PrivateKey.(*ecdsa.PrivateKey), sum[:])
	text = fmt.Appendf(text, "signed %s %s\n", encode(credential.Certificate[0]), encode(signature))
	return errors.Join(err, os.WriteFile(filepath.Join(s.path("claims"), provider+".claims"), text, 0o600))
}

func (l *load) journalled() []*payment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.journal)
}

func (l *load) wasConfirmed(id string) bool {
	sum, _ := hex.DecodeString(id)
	return slices.ContainsFunc(l.journalled(), func(p *payment) bool { return slices.Equal(p.id[:], sum) && p.lastFinal() == settled })
}

// recheck asks about every payment so far, and works out afresh which coins the wallets and the issuer have. The load must be at rest.
func (l *load) recheck() {
	payments := slices.DeleteFunc(l.journalled(), func(p *payment) bool { return p.invalid })
	inBatches(payments, 8, func(batch []*payment) { l.ask(batch...) })
	payments = slices.DeleteFunc(payments, func(p *payment) bool { return p.lastFinal() != settled })
	spent := map[CoinRef]bool{}
	for _, p := range payments {
		for _, in := range p.inputs {
			spent[in.ref] = true
		}
	}
	for i := range l.pool {
		l.pool[i].coins = nil
	}
	for _, p := range payments {
		for _, out := range p.outputs {
			switch {
			case spent[out.ref]:
			case out.value == 0:
				l.issuer.authority = out
			case out.owner.condition != nil && !slices.Contains(l.owners, out.owner): // its deadline may have passed
				l.keep(p)
			default:
				l.put(out)
			}
		}
	}
	l.issuer.mints = slices.DeleteFunc(l.issuer.mints, func(m mint) bool { return m.payment.lastFinal() != settled })
}
