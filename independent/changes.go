package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// jobLimit is how long a job may take once its faults are over. The documents give no figure.
const jobLimit = 4 * time.Minute

// A job is what `kestrel change --json` prints.
type job struct {
	Number int
	What   string
	Start  map[string]node
}

// An operator gives a local cluster commands, and starts and retires the nodes that they call for.
type operator struct {
	cluster   *local
	hosts     int // how many new hosts the moves have used
	published []SiteKey
}

// operate runs an operator's command until it is accepted.
func (o *operator) operate(args ...string) (text []byte, err error) {
	for deadline := now() + Moment(recoveryLimit); now() < deadline; {
		if text, err = command(o.cluster.ctx, o.cluster.program, append(args, "--cluster", o.cluster.file)...); err == nil || !sleep(o.cluster.ctx, time.Second) {
			break
		}
		log.Print("refused, and to be tried again: ", err)
	}
	return text, err
}

// startNodes follows "Starting new nodes" in docs/changing.md.
func (o *operator) startNodes(j job) (members []*member, err error) {
	homes := map[string]string{}
	for name, n := range j.Start {
		if homes[n.Host] == "" {
			homes[n.Host] = filepath.Join(o.cluster.dir, "bundles", fmt.Sprint(j.Number, "-", n.Host))
			if _, err := o.operate("bundle", "--host", n.Host, "--out", homes[n.Host]); err != nil {
				return nil, err
			}
		}
		m, err := o.cluster.join(n.named(name), homes[n.Host])
		if err != nil {
			return nil, err
		}
		members = append(members, m)
	}
	o.cluster.start(members)
	return members, nil
}

// A change is one job, and what befalls the cluster while it runs.
type change struct {
	args    []string
	leaving []*member // the nodes that it removes or replaces
	callOff bool      // it is called off after its faults, so its new nodes leave and the others stay
	votes   bool      // it is a move whose site counts as sound throughout
	faults  func()
}

// runJob begins a job, injects its faults, and waits for its end. It then asks again about earlier payments.
func (s changer) runJob(c change) error {
	entry := Job{What: strings.Join(c.args, " "), From: now()}
	log.Print("change ", entry.What)
	err := s.followJob(c, &entry)
	if err != nil {
		entry.Failed = err.Error()
	}
	log.Printf("change %s has ended: %v", entry.What, err)
	s.last = entry.What
	s.cluster.record.add(func(r *Record) { r.Jobs = append(r.Jobs, entry) })
	s.load.running.Go(s.load.askAgain)
	return err
}

func (s changer) followJob(c change, entry *Job) error {
	s.operator.markLeaving(c.leaving, true)
	text, err := s.operator.operate(slices.Concat([]string{"change"}, c.args, []string{"--no-wait", "--json"})...)
	if err != nil {
		return err
	}
	var j job
	if err := json.Unmarshal(text, &j); err != nil {
		return err
	}
	if strings.HasPrefix(c.args[0], "move") && !c.votes { // the site may be dead or faulty, and gets a new identity
		defer s.cluster.record.harm(string(c.leaving[0].site))()
		s.badDisks <- struct{}{}
		defer func() { <-s.badDisks }()
	}
	added, err := s.operator.startNodes(j)
	if err != nil {
		return err
	}
	over := func(st *status) bool {
		done := st.MapVersion >= j.Number &&
			!slices.ContainsFunc(st.Jobs, func(x jobStatus) bool { return x.Number == j.Number && x.Step != "done" })
		if done && entry.Done == 0 {
			entry.Done = st.asked
		}
		return done
	}
	injecting, injected := context.WithCancel(s.ctx)
	go func() {
		defer injected()
		c.faults()
	}()
	for sleep(injecting, 100*time.Millisecond) {
		over(s.cluster.latest.Load())
	}
	if c.callOff && entry.Done == 0 {
		entry.What += ", called off"
		c.leaving, added = added, c.leaving
		s.operator.markLeaving(c.leaving, true)
		s.operator.markLeaving(added, false)
		if _, err := s.operator.operate("change", "call-off", fmt.Sprint(j.Number), "--no-wait"); err != nil {
			return err
		}
	}
	if err := s.cluster.await(jobLimit, over); err != nil {
		return err
	}
	return errors.Join(s.operator.retire(c.leaving), s.operator.checkMap(added, c.leaving))
}

func (o *operator) markLeaving(members []*member, leaving bool) {
	o.cluster.mu.Lock()
	defer o.cluster.mu.Unlock()
	for _, m := range members {
		m.leaving = leaving
	}
}

// retire wants each removed node to stop by itself with 0, and then wipes its disk.
func (o *operator) retire(members []*member) error {
	ctx, cancel := context.WithTimeout(o.cluster.ctx, 30*time.Second)
	defer cancel()
	for _, m := range members {
		p := m.process.Load()
		select {
		case <-p.ended:
			if p.err != nil && !p.killed.Load() {
				o.cluster.record.addMishap(fmt.Sprintf("%s was removed, and ended with %v", m.name, p.err))
			}
		case <-ctx.Done():
			o.cluster.record.addMishap(fmt.Sprintf("%s was removed, but still ran at %v", m.name, now()))
		}
		o.cluster.dismiss(m)
	}
	return o.cluster.ctx.Err()
}

// dismiss ends a member for good.
func (l *local) dismiss(m *member) {
	l.mu.Lock()
	m.retired = true
	m.endHarm()
	l.mu.Unlock()
	l.kill([]*member{m})
	m.closeRelays()
	wipe(nil, m.disk())
}

func (o *operator) checkMap(added, removed []*member) error {
	var listed struct{ Nodes map[string]node }
	text, err := o.operate("map")
	err = errors.Join(err, json.Unmarshal(text, &listed))
	for _, m := range slices.Concat(added, removed) {
		if has := listed.Nodes[m.name].named(m.name) == m.node; has != slices.Contains(added, m) {
			err = errors.Join(err, fmt.Errorf("the map lists %s on %s: %v", m.name, m.Host, has))
		}
	}
	return err
}

// midJob returns the faults for a job: after a random wait, a storm with perhaps a power cut in it.
func (s changer) midJob(within, lasting time.Duration, victims string, powerCut bool) func() {
	rng, cutAfter := s.fork(), time.Duration(s.rng.Int64N(int64(lasting/2)))
	return func() {
		sleep(s.ctx, time.Duration(rng.Int64N(int64(within))))
		ctx, cancel := context.WithTimeout(s.ctx, lasting)
		defer cancel()
		var running sync.WaitGroup
		running.Go(func() { s.storm(ctx, rng, victims, 3*time.Second) })
		if powerCut && sleep(ctx, cutAfter) {
			s.cluster.during(drawn, "every node killed", func() {
				defer s.cluster.killNow(s.cluster.at(sites))()
				sleep(ctx, 2*time.Second)
			})
		}
		running.Wait()
	}
}

func (s changer) addCoordinators() error {
	return s.runJob(change{args: []string{"add-coordinator"}, faults: s.midJob(time.Second, 15*time.Second, s.ranked()[:2], s.rng.IntN(2) == 0)})
}

func (s changer) addShard() error {
	return s.runJob(change{args: []string{"add-shard"}, faults: s.midJob(8*time.Second, 30*time.Second, s.ranked()[:2], true)})
}

func (s changer) callOffShard() error {
	return s.runJob(change{args: []string{"add-shard"}, callOff: true, faults: s.midJob(8*time.Second, 12*time.Second, s.ranked()[:2], false)})
}

func (s changer) drainShard() error {
	shards := s.cluster.of("shard-", "a")
	group := shards[s.rng.IntN(len(shards))].group
	return s.runJob(change{
		args: []string{"drain-shard", strings.TrimPrefix(group, "shard-")}, leaving: s.cluster.of(group+"-", sites),
		faults: s.midJob(4*time.Second, 30*time.Second, sites, false),
	})
}

func (s changer) callOffDrain() error {
	return s.runJob(change{
		args: []string{"drain-shard", "0"}, leaving: s.cluster.of("shard-0-", sites), callOff: true,
		faults: s.midJob(4*time.Second, 12*time.Second, sites, true),
	})
}

func (o *operator) newHost() string {
	o.hosts++
	return fmt.Sprint(o.cluster.subnet, 10+o.hosts)
}

func (o *operator) moveArgs(m *member) []string {
	return []string{"move-replica", m.name, o.newHost(), "--base-port", fmt.Sprint(basePort)}
}

// moveReplica moves a replica at the site that leads most, while that site and one other have faults.
func (s changer) moveReplica(role string) func() error {
	return func() error {
		order := s.ranked()
		replicas := s.cluster.of(role, order[:1])
		m := replicas[s.rng.IntN(len(replicas))]
		return s.runJob(change{
			args: s.operator.moveArgs(m), leaving: []*member{m},
			faults: s.midJob(2*time.Second, 10*time.Second, order[:2], s.rng.IntN(3) == 0),
		})
	}
}

// replaceDeadSite moves a site that is gone for good.
func (s changer) replaceDeadSite() error {
	site := s.ranked()[:1]
	dead := s.cluster.at(site)
	return s.runJob(change{
		args: []string{"move-site", site, "--site", site + "=" + s.operator.newHost(), "--base-port", fmt.Sprint(basePort)}, leaving: dead,
		faults: func() {
			s.cluster.during(drawn, "the old hosts of site "+site+" killed for good", func() { s.cluster.kill(dead) })
		},
	})
}

// replaceValidators adds a validator at each site, and removes the first, with no fault to excuse a slow payment.
func (s changer) replaceValidators() error {
	if err := s.runJob(change{args: []string{"add-validator"}, faults: func() {}}); err != nil {
		return err
	}
	return s.runJob(change{args: []string{"remove-validator", "0"}, leaving: s.cluster.of("validator-0-", sites), faults: func() {}})
}
