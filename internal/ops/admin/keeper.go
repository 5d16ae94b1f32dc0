package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// commitPoll is the time between looks for a version that is about to be applied.
	commitPoll = PollInterval / 50
	// maxCommandBytes bounds what a caller sends, and maxFactsBytes the reports that go into the log with it.
	maxCommandBytes = 256 << 10
	maxFactsBytes   = 8 << 20
)

// A MapReplica is one of the five replicas of the map. Any goroutine may call it.
type MapReplica interface {
	// Map returns the latest version that it has applied, if any, and its own standing.
	Map() (*clustermap.Map, clustermap.Standing)
	// Propose offers an entry to the log, and reports whether the replica leads.
	Propose(entry []byte) bool
}

// A Keeper does the work of a replica of the map that lies outside its state machine. It signs the versions
// that the replica has applied, and collects the others' signatures, which makes a version the node's own
// copy. While the replica leads, it gathers the facts for each command, and carries the jobs on.
type Keeper struct {
	Replica MapReplica
	Client  *Client // with the replica's credential

	// MakeWay, if set, has the replica hand over the lead, unless that has not been helping.
	MakeWay func()
	// Votes, if set, reports whether the replica has caught up and votes. A move's new host does so before it has any standing.
	Votes func() bool
	// RoundTrip, if set, returns the round trip to the replica's quickest majority.
	RoundTrip func() time.Duration

	objection atomic.Pointer[objection]
	// caughtUpAt is the version at which the replica was first seen to have caught up, or 0. It signs none before that.
	caughtUpAt atomic.Uint64

	stragglers, hidden patience
}

var (
	errNotLeading = errors.New("it does not lead")
	errCannotAsk  = errors.New("it leads, but reaches the admin ports of fewer than three sites, so it cannot tell whether the change is safe")
	errUnsettled  = errors.New("the map has no majority")
	errGoneBack   = errors.New("the nodes have a signed version of the map that its leader lacks. If that lasts, " +
		"the map's replicas have gone back to old disks: run `kestrel change refound-map`")
)

// withTimeout bounds some work that takes less than usual on the reference network, and some round trips on a slow one.
func (k *Keeper) withTimeout(ctx context.Context, usual time.Duration, trips int) (context.Context, context.CancelFunc) {
	if k.RoundTrip != nil {
		usual = allowFor(usual, trips, k.RoundTrip())
	}
	return context.WithTimeout(ctx, usual)
}

// Run works until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	self, _ := k.Client.credential.Node()
	var working sync.WaitGroup
	defer working.Wait()
	working.Go(func() {
		for sleep.For(ctx, PollInterval) {
			k.certify(ctx)
		}
	})
	caller := clustermap.NodeCaller(self, k.Client.credential.Generation)
	var wait countdown
	for sleep.For(ctx, PollInterval) {
		// If either fails, the next look or the next leader does it.
		if m, err := k.leading(); err == nil && len(m.AtWork()) > 0 {
			k.execute(ctx, clustermap.Command{Verb: clustermap.Advance, After: m.Version, Caller: caller})
		} else {
			k.stragglers.waited(nil)
			k.hidden.waited(nil)
		}
		if command, due := wait.due(k.Client.cluster.Map()); due { // by the signed copy, which is what operators can see
			command.Caller = caller
			k.execute(ctx, command)
		}
	}
}

// current returns the replica's version, or nil while it is still replaying its log. A node that has no copy, as after
// a change of authority, takes any version that is signed. So to sign one that is only being passed would take the map back.
func (k *Keeper) current() *clustermap.Map {
	votes := k.Votes != nil && k.Votes() // first, so that the version is no older
	m, standing := k.Replica.Map()
	if standing != clustermap.Alone || votes && m != nil {
		k.caughtUpAt.CompareAndSwap(0, m.Version)
	}
	if from := k.caughtUpAt.Load(); m == nil || from == 0 || m.Version < from {
		return nil
	}
	return m
}

// leading returns the replica's version if it may take commands.
func (k *Keeper) leading() (*clustermap.Map, error) {
	held := k.Client.cluster.Map() // first, since a leader has applied whatever was signed before
	m, standing := k.Replica.Map()
	switch {
	case standing != clustermap.Leads:
		return nil, errNotLeading
	case !m.Extends(held):
		return nil, errGoneBack
	}
	return m, nil
}

// GoneBack reports whether the replica leads, and lacks a version that three sites have signed.
func (k *Keeper) GoneBack() bool {
	_, err := k.leading()
	return errors.Is(err, errGoneBack)
}

// execute commits a command, and tries to make the resulting version the node's own copy.
func (k *Keeper) execute(ctx context.Context, c clustermap.Command) error {
	m, err := k.leading()
	if err != nil {
		return err
	}
	if _, made := m.Made(c.Token); !made {
		if c.Verb == clustermap.Retain {
			c.At = k.reachedAtThreeSites(ctx, m, c.At)
		}
		c.Facts = k.gather(ctx, m, c)
		err := k.commit(ctx, c)
		// Three sites follow this leader, so one of them may do better.
		if c.NeedsReports() && health.SitesOf(c.Facts.Reports).Len() < protocol.Majority && ctx.Err() == nil && k.MakeWay != nil {
			if k.MakeWay(); err != nil && !errors.Is(err, errUnsettled) && !errors.Is(err, errNotLeading) {
				return errCannotAsk
			}
		}
		if err != nil {
			return err
		}
	}
	k.certify(ctx)
	return nil
}

// commit proposes a command that the latest version does not refuse, and waits until the machine has carried it out, or now would refuse it.
func (k *Keeper) commit(ctx context.Context, c clustermap.Command) error {
	ctx, cancel := k.withTimeout(ctx, attemptTimeout, 1)
	defer cancel()
	var judged *clustermap.Map
	for {
		m, err := k.leading()
		if err != nil {
			return err
		}
		if _, made := m.Made(c.Token); made || c.Verb == clustermap.Advance && judged != nil && m.Version > c.After {
			return nil
		}
		if m != judged {
			if _, err := m.Apply(c); err != nil {
				return err
			}
		}
		if judged == nil && !k.Replica.Propose(c.Encode()) {
			return errNotLeading
		}
		judged = m
		if !sleep.For(ctx, commitPoll) {
			return errUnsettled
		}
	}
}

func (k *Keeper) gather(ctx context.Context, m *clustermap.Map, c clustermap.Command) (facts clustermap.Facts) {
	if c.NeedsReports() {
		ctx, cancel := k.withTimeout(ctx, attemptTimeout, coldTrips)
		defer cancel()
		arriving := m.Arriving()
		eachBytes := maxFactsBytes / (len(m.Nodes) + len(arriving))
		var gathering sync.WaitGroup
		gathering.Go(func() { facts.Copies = trim(k.Client.GatherAt(ctx, arriving), eachBytes) })
		reports := k.Client.GatherAt(ctx, m.Nodes)
		if c.Verb == clustermap.Advance {
			reports = k.goRound(m, reports)
		}
		facts.Reports = trim(m.Evidence(c, reports), eachBytes)
		gathering.Wait()
	}
	facts.Now = time.Now()
	return facts
}

// goRound keeps the jobs from waiting for ever on nodes that are partly cut off. It leaves out the reports of those that have long
// been [clustermap.Map.Stragglers], which then count as lost. If a node has long been hidden from this leader, another may reach it.
func (k *Keeper) goRound(m *clustermap.Map, reports []health.Report) []health.Report {
	makeWay, straggled := false, k.stragglers.waited(m.Stragglers(reports))
	for _, wait := range k.hidden.waited(m.Hidden(reports)) {
		makeWay = makeWay || wait >= timing.Recover
	}
	for _, wait := range straggled { // the next leader would begin that wait again, so the job first has time to get past it
		makeWay = makeWay && wait >= 2*timing.Recover
	}
	if makeWay && k.MakeWay != nil {
		k.MakeWay()
	}
	return slices.DeleteFunc(reports, func(r health.Report) bool { return straggled[r.Node] >= timing.Recover })
}

// reachedAtThreeSites lowers a Unix time to what the clocks of three of the map's replicas have reached, or of all that answer if those are fewer.
func (k *Keeper) reachedAtThreeSites(ctx context.Context, m *clustermap.Map, at int64) int64 {
	ctx, cancel := k.withTimeout(ctx, attemptTimeout, coldTrips)
	defer cancel()
	replicas := maps.Clone(m.Nodes)
	maps.DeleteFunc(replicas, func(n protocol.Node, _ clustermap.Endpoint) bool { return n.Role != protocol.Map })
	reports := k.Client.GatherAt(ctx, replicas)
	slices.SortFunc(reports, func(a, b health.Report) int { return b.Clock.Compare(a.Clock) })
	for _, r := range reports[:min(len(reports), protocol.Majority)] {
		at = min(at, r.Clock.Unix())
	}
	return at
}

// trim leaves out the counters, the waits and the lists of callers, which no command needs, and any report that is still too long.
func trim(reports []health.Report, eachBytes int) (kept []health.Report) {
	for _, r := range reports {
		r.Certificates, r.Stages = nil, nil
		if r.Machine = ""; r.Replica != nil { // a replica of release 1bac1a95 would judge the entry without these
			r.Replica = new(*r.Replica)
			r.Replica.Memory = nil
		}
		if v := r.Validator; v != nil {
			if r.Validator = nil; v.Checker != "" {
				r.Validator = &health.Validator{Checker: v.Checker}
			}
		}
		if c := r.Coordinator; c != nil { // these grow with what a thief sends
			r.Coordinator = new(*c)
			r.Coordinator.LacksKeys, r.Coordinator.BadStamps, r.Coordinator.Dust = nil, nil, nil
		}
		if text, err := json.Marshal(r); err == nil && len(text) <= eachBytes {
			kept = append(kept, r)
		}
	}
	return kept
}

// certify collects three sites' signatures on the replica's latest version, unless the node's copy is as new.
func (k *Keeper) certify(ctx context.Context) {
	c := k.Client
	m, held := k.current(), c.cluster.Map()
	if m == nil || m.Version <= held.Version {
		return
	}
	ctx, cancel := k.withTimeout(ctx, attemptTimeout, 2*coldTrips)
	defer cancel()
	answers := make(chan clustermap.Signature, protocol.Sites)
	for _, node := range m.Topology.Nodes(protocol.Map) {
		go func() {
			var signature clustermap.Signature
			body, _, _ := c.do(ctx, call{node: node, at: m.Nodes[node], path: fmt.Sprint("/map/signature?version=", m.Version)})
			_ = json.Unmarshal(body, &signature) // one that is missing or malformed does not count
			answers <- signature
		}()
	}
	signed := *m
	var sites protocol.SiteSet
	for range protocol.Sites {
		signature := <-answers
		if at := c.notary().SignedAt(m, held, signature); at&^sites != 0 {
			sites, signed.Signatures = sites|at, append(signed.Signatures, signature)
		}
		if sites.Len() == protocol.Majority {
			c.fence.pass(&signed, c.Adopt)
			return
		}
	}
}

// serveSignature signs a version once the replica has applied it. A replica whose own state does not
// follow from the node's copy signs nothing, so one that has gone back cannot begin another line of versions.
func (k *Keeper) serveSignature(w http.ResponseWriter, r *http.Request) {
	var version uint64
	if err := strict.OnlyQuery(r, strict.Fields{"version": strict.Number(&version)}); strict.Refused(w, err, strict.Require("version", version > 0)) {
		return
	}
	ctx, cancel := k.withTimeout(r.Context(), attemptTimeout, coldTrips)
	defer cancel()
	for {
		m := k.current()
		if version < k.caughtUpAt.Load() {
			http.Error(w, "that version is out of date", http.StatusServiceUnavailable)
			return
		}
		if m != nil && m.HashOf(version) != nil && m.Extends(k.Client.cluster.Map()) {
			if err := k.recheck(ctx, m); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			signature, err := k.Client.notary().Sign(k.Client.credential, m.HashOf(version))
			if !k.Client.fence.sign(version) {
				http.Error(w, "the map is being founded again", http.StatusServiceUnavailable)
				return
			}
			if err == nil {
				_ = json.NewEncoder(w).Encode(signature) // fails only if the caller has gone
				return
			}
		}
		if !sleep.For(ctx, commitPoll) {
			http.Error(w, "it has not applied that version", http.StatusServiceUnavailable)
			return
		}
	}
}

// recheck asks the groups from which a version takes replicas whether they can spare them.
func (k *Keeper) recheck(ctx context.Context, m *clustermap.Map) error {
	ctx, cancel := k.withTimeout(ctx, attemptTimeout/2, coldTrips)
	defer cancel()
	reduction := m.Reduces(k.Client.cluster.Map())
	err := reduction.Check(k.Client.GatherAt(ctx, reduction.Witnesses()))
	if !errors.Is(ctx.Err(), context.Canceled) { // or the asker has gone, which says nothing of the groups
		k.objection.Store(&objection{m.Version, err})
	}
	return err
}

// An objection is the result of the latest recheck.
type objection struct {
	version uint64
	err     error
}

// Objection says why the replica refuses to sign a version that the node still lacks, or is empty.
func (k *Keeper) Objection() string {
	if o := k.objection.Load(); o != nil && o.err != nil && o.version > k.Client.cluster.Map().Version {
		return o.err.Error()
	}
	return ""
}

// serveCommand answers with the node's copy of the map, from which the caller can see that its command was carried out.
func (k *Keeper) serveCommand(w http.ResponseWriter, r *http.Request) {
	c, err := readCommand(w, r)
	if strict.Refused(w, err) {
		return
	}
	id, _ := pki.Peer(r.TLS)
	if id.Role != protocol.Operator {
		c = clustermap.Command{Verb: clustermap.Claim, Token: c.Token}
	}
	c.Caller = clustermap.Caller{Role: id.Role, Name: id.Name, Serial: id.Serial}
	err = k.execute(r.Context(), c)
	held := k.Client.cluster.Map()
	_, made := held.Made(c.Token)
	switch {
	case made:
		w.Write(cluster.EncodeCopy(held))
	case err == nil || errors.Is(err, errUnsettled):
		http.Error(w, "three sites have yet to commit and sign the change", http.StatusGatewayTimeout)
	case errors.Is(err, errNotLeading), errors.Is(err, errCannotAsk):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
