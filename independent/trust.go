package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// revocationLimit is twice the "about a second" within which a revocation takes effect at all five sites.
const revocationLimit = 2 * time.Second

// revokedCode is the exit code of a node that has been revoked.
const revokedCode = 3

// A holder has a credential of its own, and keeps its connections open.
type holder struct {
	role, file string
	client     *http.Client
	honest     *http.Client // with the default credential of the same role, which shows that a port is up
}

func (r *recorder) probed(held bool, format string, args ...any) {
	p := Probe{fmt.Sprintf(format, args...), held}
	r.add(func(part *Record) { part.Probes = append(part.Probes, p) })
}

// served counts the ports of the members that are meant for the holder's role, and those at which the client is served.
func (h holder) served(ctx context.Context, client *http.Client, members []*member) (ports, served int) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var count atomic.Int32
	var all sync.WaitGroup
	for _, m := range members {
		method, url := http.MethodGet, "https://"+m.address(m.private().AdminPort)+"/status"
		if h.role != "operator" {
			if m.APIPort == 0 {
				continue
			}
			method, url = http.MethodPost, "https://"+m.address(m.APIPort)+"/kestrel.v1.ProviderService/Info"
		}
		ports++
		all.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, method, url, strings.NewReader("{}"))
			request.Header.Set("Content-Type", "application/json")
			if response, err := client.Do(request); err == nil {
				_, _ = io.Copy(io.Discard, response.Body) // so that the connection stays open
				if response.Body.Close(); response.StatusCode == http.StatusOK {
					count.Add(1)
				}
			}
		})
	}
	all.Wait()
	return ports, int(count.Load())
}

// revokeCallers revokes a provider, an auditor and an operator while two sites are down. They must be refused on their
// open connections, at the two sites once those are back, and everywhere after a power cut.
func (s changer) revokeCallers() error {
	var holders []holder
	var serials []string
	for _, role := range []string{"provider", "auditor", "operator"} {
		if _, err := s.operator.operate("credential", "issue", role, "thief"); err != nil {
			return err
		}
		config, err := s.cluster.credential(role, "thief")
		honest, honestErr := s.cluster.credential(role, "default")
		if err := errors.Join(err, honestErr); err != nil {
			return err
		}
		file := filepath.Join(s.cluster.dir, "credentials", role+"-thief.pem")
		holders = append(holders, holder{role, file, newHTTPClient(config), newHTTPClient(honest)})
		serials = append(serials, config.Certificates[0].Leaf.SerialNumber.Text(16))
	}
	expect := func(valid bool, at []*member, when string) {
		sleep(s.ctx, revocationLimit)
		for _, h := range holders {
			ports, served := h.served(s.ctx, h.client, at)
			_, up := h.served(s.ctx, h.honest, at)
			h.honest.CloseIdleConnections()
			s.cluster.record.probed(ports > 0 && up == ports && (valid && served == ports || !valid && served == 0),
				"the %s was served at %d of %d ports %s, and an honest one at %d", h.role, served, ports, when, up)
		}
	}
	expect(true, s.cluster.at(sites), "before its revocation")
	order := s.ranked()
	restart := s.cluster.killNow(s.cluster.at(order[:2]))
	var err error
	s.cluster.during(majorityKept, "sites "+order[:2]+" killed during revocations", func() {
		for _, serial := range serials {
			_, revokeErr := s.operator.operate("credential", "revoke", "--serial", serial)
			err = errors.Join(err, revokeErr)
		}
		expect(false, s.cluster.at(order[2:]), "after it, on open connections")
		_, refusal := command(s.ctx, s.cluster.program, "credential", "limit", "thief", "5",
			"--cluster", s.cluster.file, "--credential", holders[2].file)
		s.cluster.record.probed(refusal != nil && strings.Contains(refusal.Error(), "revoked"), "the revoked operator's command ended with: %v", strings.TrimSpace(fmt.Sprint(refusal)))
		sleep(s.ctx, s.hold/2)
	})
	restart()
	if err := errors.Join(err, s.cluster.awaitHealth()); err != nil {
		return err
	}
	expect(false, s.cluster.at(order[:2]), "at the sites that had been down")

	// The map stays down, so each node has only the copy that it saved.
	defer s.cluster.killNow(s.cluster.of("map-", sites))()
	s.last = "every node killed, and all but the map restarted"
	s.cluster.during(drawn, s.last, func() { s.cluster.killNow(s.cluster.at(sites))() })
	if err := s.cluster.await(recoveryLimit, func(st *status) bool { return st.SitesToSpare == 2 }); err != nil {
		return err
	}
	expect(false, s.cluster.where(func(m *member) bool { return m.group != "map-0" }), "after a power cut, with the map down")
	return nil
}

// moveWithTwoSitesLost kills two other sites at a random moment of a move, so that every majority needs the moving replica.
func (s changer) moveWithTwoSitesLost(role string) func() error {
	return func() error {
		order, after := shuffled(s.rng, s.ranked()[:3]), between(s.rng, 0, 3000)
		replicas := s.cluster.of(role, order[:1])
		m := replicas[s.rng.IntN(len(replicas))]
		return s.runJob(change{args: s.operator.moveArgs(m), leaving: []*member{m}, votes: true, faults: func() {
			sleep(s.ctx, after)
			defer s.cluster.killNow(s.cluster.at(order[1:]))()
			name := fmt.Sprintf("sites %s killed %v into the move of %s", order[1:], after, m.name)
			s.cluster.during(majorityKept, name, func() { sleep(s.ctx, time.Duration(soundLimit+2*second)) })
		}})
	}
}

// endedAsRevoked judges the exit of a revoked node, in place of the 0 that a move wants of the node that it replaces.
func (p *process) endedAsRevoked() (asDocumented bool, how string) {
	p.killed.Store(true)
	select {
	case <-p.ended:
		var exit *exec.ExitError
		return errors.As(p.err, &exit) && exit.ExitCode() == revokedCode, fmt.Sprint("had ended with ", p.err)
	default:
		return false, "still ran"
	}
}

// keepRestarting starts a member again whenever it stops, and leaves it down once ctx ends.
func (l *local) keepRestarting(ctx context.Context, m *member) {
	for l.kill([]*member{m}); ctx.Err() == nil; l.kill([]*member{m}) {
		l.start([]*member{m})
		p := m.process.Load()
		p.killed.Store(true) // it is expected to stop
		select {
		case <-p.ended:
		case <-ctx.Done():
		}
	}
}

// revokeReplica revokes a shard's leader, which must stop by itself. It is then started again and again, while two other
// replicas are dead. If the peer ports refuse it, the shard has no majority, and promise 8 wants no audit to finish.
// A move then brings it back.
func (s changer) revokeReplica() error {
	order := s.ranked()
	shards := s.cluster.of("shard-", order[:1])
	revoked := shards[s.rng.IntN(len(shards))]
	defer s.cluster.record.harm(order[:1])()
	s.operator.markLeaving([]*member{revoked}, true)
	if _, err := s.operator.operate("credential", "revoke", revoked.name); err != nil {
		return err
	}
	s.endure(majorityKept, "%s revoked", revoked.name)
	asDocumented, how := revoked.process.Load().endedAsRevoked()
	s.cluster.record.probed(asDocumented, "the revoked %s %s", revoked.name, how)
	ctx, stop := context.WithCancel(s.ctx)
	var restarting sync.WaitGroup
	restarting.Go(func() { s.cluster.keepRestarting(ctx, revoked) })
	_ = s.crash(s.cluster.of(revoked.group+"-", order[1:3]), oneGroupLost, "%s revoked, and its peers at %s killed", revoked.name, order[1:3])
	stop()
	restarting.Wait()
	sleep(s.ctx, s.hold)
	return s.runJob(change{args: s.operator.moveArgs(revoked), leaving: []*member{revoked}, faults: func() {}})
}

func (l *ledger) revocationsHold(v *verdict) { v.weigh(l.Probes) }

func (v *verdict) weigh(probes []Probe) {
	for _, p := range probes {
		if p.Held {
			v.note("%s", p.What)
		} else {
			v.violate("%s", p.What)
		}
	}
	v.need(len(probes), "probes")
}
