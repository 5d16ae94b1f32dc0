package restore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/base/uptime"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/licence"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/money"
)

const (
	// buildFormat 2 has [build.Opens]. An earlier release must not fetch such a build, since its bundles would not wait.
	buildFormat = 2
	// epochSpread is from how many epochs a build draws its own. Two that know nothing of each other then hardly share one, so the later shuts out the earlier's validators.
	epochSpread = 1000
)

// A build is all that a restored cluster is founded from. It is an object in the store, and the register in offline/ has its SHA-256.
type build struct {
	Format  int                            `json:"format"`
	At      time.Time                      `json:"at"`
	Opens   int64                          `json:"opens"` // see [Report.Opens]; zero in format 1
	Version uint64                         `json:"version"`
	Number  uint64                         `json:"number"` // of its objects
	Groups  map[backup.Group][]backup.File `json:"groups"`
	Map     []byte                         `json:"map"` // signed, and naming the hash of the rest

	// Uptime is that of its machine at its date. Whole says that no payment was lost, so that the date does not matter.
	Uptime uptime.Reading `json:"uptime,omitzero"`
	Whole  bool           `json:"whole,omitzero"`
}

// founding returns what the register of licences must know of the build that has a name.
func (b *build) founding(name string) licence.Founding {
	if b.Whole {
		return licence.Founding{Build: name}
	}
	return licence.Founding{Build: name, BuiltAt: b.At, Uptime: b.Uptime}
}

// isAhead reports whether it was built by a clock that was ahead of this one.
func (b *build) isAhead() bool { return time.Until(b.At) > clockSlack }

func (b *build) asSource(r backup.Reader) *backup.Source {
	s := &backup.Source{Newest: backup.Record{Number: b.Number}}
	for _, group := range slices.SortedFunc(maps.Keys(b.Groups), backup.Group.Compare) {
		log := r.NewLog(group, b.Groups[group])
		log.At, s.Logs = b.At, append(s.Logs, log)
	}
	return s
}

// readBuild returns the last that offline/ lists, of those that are wanted.
func (d *Desk) readBuild(ctx context.Context, wanted func(listing) bool) (*build, error) {
	both, err := d.registers()
	if err != nil {
		return nil, err
	}
	all, err := both[0].list(ctx)
	if err != nil {
		return nil, err
	}
	for _, l := range slices.Backward(all) {
		if !wanted(l) {
			continue
		}
		text, err := d.Store.Object(ctx, l.Object)
		if err != nil {
			return nil, fmt.Errorf("build %s cannot be read (%w): name the store that it was built with", l.Build, err)
		}
		b := new(build)
		if json.Unmarshal(text, b) != nil || b.Format < 1 || b.Format > buildFormat {
			return nil, fmt.Errorf("build %s has an %w: run the release that made it", l.Build, wire.ErrVersion)
		}
		return b, nil
	}
	return nil, fmt.Errorf("%s lists no such build: use the offline keys that `kestrel restore build` ran with", d.Offline)
}

// Terms are what a build needs beyond a plan.
type Terms struct {
	// Supply is all that was minted less all that was redeemed, by the issuer's books. A lost redeem brings its coins back, which no audit would show.
	Supply money.JSONAmount
	// Redeemed is all that was redeemed, by those books. Without it a lost mint could hide a lost redeem.
	Redeemed money.JSONAmount
	// Issuer is who has the authority coin, by those books. A lost succession changes neither total.
	Issuer money.Owner
	// Now is the time by the operator's word. It may be zero unless other machines contradict this one's clock.
	Now time.Time
	// Hosts are those of the sites whose nodes are placed afresh. The others keep their addresses.
	Hosts    []cluster.Host
	BasePort int
}

// Built is what [Desk.Build] has made.
type Built struct {
	Plan
	Build string                             `json:"build"`
	Nodes map[protocol.Node]cluster.Endpoint `json:"nodes"`
}

// Build works out the ledger, and writes each group's first checkpoint to the store. It takes the place of any earlier build that nobody has fetched.
func (d *Desk) Build(ctx context.Context, o Options, terms Terms) (Built, error) {
	if err := terms.checkWhole(); err != nil {
		return Built{}, err
	}
	keys, err := cluster.ReadOffline(d.Offline, d.Cluster)
	if err != nil {
		return Built{}, fmt.Errorf("%w. Run this where offline/ is, or name that with --offline", err)
	}
	before, _ := d.Store.Newest(ctx) // if that is damaged, either gathering fails or the index ends before it
	p, err := d.gather(ctx, o)
	if err != nil {
		return Built{}, err
	}
	listed, err := d.listed(ctx, p.supersedes())
	if err != nil {
		return Built{}, err
	}
	if len(p.Unfenced) > 0 {
		return Built{}, fmt.Errorf("the old cluster could still settle. Three replicas of every group must be retired or destroyed, and these are left: %s", strings.Join(p.Unfenced, "; "))
	}
	first, err := p.firstMap(listed, terms)
	if err != nil {
		return Built{}, err
	}
	b := &build{Format: buildFormat, At: p.input.Now.UTC(), Version: first.Version, Number: p.source.Newest.Number + 1, Uptime: uptime.Now()}
	b.Uptime.Elapsed -= time.Since(p.input.Now)
	uploads := map[backup.Group]*backup.Upload{}
	p.input.Out = func(group backup.Group) storage.FS {
		uploads[group] = d.Store.NewUpload(ctx, b.Number, p.storedLog(group).From.Files)
		return uploads[group]
	}
	ledger := NewLedger(p.input)
	defer ledger.Close()
	if err := p.work(ctx, ledger); err != nil {
		return Built{}, err
	}
	if err := errors.Join(p.checkClock(), p.compareClocks(terms.Now), p.checkSuccessions(), p.compareBooks(terms)); err != nil {
		return Built{}, err
	}
	if err := p.addHomes(first, ledger.Homes()); err != nil {
		return Built{}, err
	}
	b.Opens, b.Whole, first.Topology.Level = p.Opens, p.Span == protocol.Span{}, p.Level
	first.Topology.Stamped = first.Topology.Stamped || ledger.NeedsStamps()
	if b.Groups, err = d.upload(ctx, ledger, &first.Topology, uploads); err != nil {
		return Built{}, err
	}
	if now, err := d.Store.Newest(ctx); err == nil && !maps.Equal(now.Logs, before.Logs) {
		return Built{}, errors.New("the backup has stored more of the logs meanwhile, so part of the old cluster still runs: stop it, and retire its nodes")
	}
	l := listing{Build: fmt.Sprintf("%x", sha256.Sum256(encode(b))), Replaces: p.supersedes(), Version: b.Version}
	lost := cmp.Or(p.Span, protocol.Span{From: p.LogTime, Before: p.LogTime})
	first.Topology.Restores = append(first.Topology.Restores, protocol.Restore{Build: l.Build, Version: b.Version, Lost: lost})
	if err := errors.Join(first.Check(), keys.SignFirst(d.Cluster, first)); err != nil {
		return Built{}, err
	}
	b.Map = cluster.EncodeCopy(first)
	if l.Object, err = d.Store.PutObject(ctx, b.Number, encode(b)); err != nil {
		return Built{}, err
	}
	both, err := d.registers()
	for i := 0; i < len(both) && err == nil; i++ {
		err = both[i].add(ctx, l)
	}
	return Built{p.Plan, l.Build, first.Nodes}, err
}

func encode(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}

func (d *Desk) upload(ctx context.Context, ledger *Ledger, t *protocol.Topology, uploads map[backup.Group]*backup.Upload) (map[backup.Group][]backup.File, error) {
	defer d.showProgress(ctx, func() string { return "writing the first checkpoints" })()
	checkpoints, err := ledger.Found(t)
	files := map[backup.Group][]backup.File{}
	for group, cp := range checkpoints {
		if err == nil {
			files[group], err = uploads[group].Finish(cp)
		}
	}
	return files, err
}

// firstMap returns the new cluster's, without its restore.
func (p *planning) firstMap(listed []listing, terms Terms) (*clustermap.Map, error) {
	var epoch uint64
	for _, m := range p.maps {
		epoch = max(epoch, m.Epoch())
	}
	for _, l := range listed {
		epoch = max(epoch, clustermap.EpochOf(l.Version))
	}
	first, err := p.newest.ForRestore(epoch+1+rand.Uint64N(epochSpread), p.input.Now, p.maps...)
	if err != nil {
		return nil, err
	}
	first.Topology.CoinKeys = p.input.Keys.Later() // the logs and claims may be later than the stored map
	var moving []protocol.Node
	for _, node := range first.AllNodes() {
		first.Nodes[node] = p.Cluster.Resolve(node, p.newest.Nodes[node])
		if slices.ContainsFunc(terms.Hosts, func(h cluster.Host) bool { return h.Site == node.Site }) {
			moving = append(moving, node)
			delete(first.Nodes, node)
		}
	}
	return first, p.place(first, moving, terms)
}

// place gives some nodes their addresses, and all nodes their generation.
func (p *planning) place(first *clustermap.Map, nodes []protocol.Node, terms Terms) error {
	placed, err := p.Cluster.PlaceMore(first, nodes, terms.Hosts, terms.BasePort)
	if maps.Copy(first.Nodes, placed); err != nil {
		return err
	}
	for node, endpoint := range first.Nodes {
		endpoint.Generation = first.Version
		first.Nodes[node] = endpoint
	}
	return first.Check()
}

// addHomes adds the coordinators that the logs know of, and the last map does not have in service.
func (p *planning) addHomes(first *clustermap.Map, homes int) error {
	t := &first.Topology
	for len(t.Coordinators) < homes {
		p.note("coordinator-%d was being added, and is in service in the new cluster: do not repeat that job.", len(t.Coordinators))
		t.Coordinators = append(t.Coordinators, uint16(len(t.Coordinators)))
	}
	t.Goal.Coordinators = len(t.Coordinators)
	return p.place(first, slices.DeleteFunc(t.Nodes(protocol.Coordinator), func(n protocol.Node) bool { return first.Nodes[n] != cluster.Endpoint{} }), Terms{})
}
