package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// progressInterval is the time between lines of progress.
const progressInterval = 2 * time.Second

// A Desk is what the operator restores with.
type Desk struct {
	Cluster  *cluster.Cluster
	Store    backup.Reader
	Offline  string // the directory
	Progress func(string)
}

// Options say what to restore from.
type Options struct {
	Base      uint64   // its number, or 0 for the newest
	EndBefore []string // damaged objects; see [backup.Reader.OpenSource]
	// FromBuild takes a build that was fetched in the place of a base, for a restored cluster that never had a backup.
	FromBuild string
	// InsteadOf is a build that was fetched, but is dated ahead, and whose bundles are all destroyed by the operator's word.
	InsteadOf string
	// BackupBehind is how slow the backup's clock was, by the operator's word. It counts only where the store does not say.
	BackupBehind *time.Duration

	Records    string // a directory with those of retired nodes, if any
	Destroyed  Nodes
	Distrusted Nodes            // count as retired, but their logs and maps are not believed
	Vouched    protocol.SiteSet // whose disks have not gone back, on the operator's word

	Claims string // a directory with providers' files, if any
	Chosen []money.ID
	// StoppedBy is a time by which the old cluster had stopped, by the operator's word. Without it or a record, any file of claims may have been written too soon.
	StoppedBy time.Time
}

// A Plan is what a build would make.
type Plan struct {
	Base      uint64    `json:"base"`
	CurrentAt time.Time `json:"current_at"` // up to which the store has all payments
	Logs      []LogPlan `json:"logs"`
	Report
	// Unfenced are the old groups that could still settle, for which a build is refused.
	Unfenced []string `json:"unfenced"`
	// Silent are the providers from which there is no file of claims, or one that may lack some.
	Silent []string `json:"silent"`
	Notes  []string `json:"notes"`
}

// A LogPlan says where one group's log ends.
type LogPlan struct {
	Group    backup.Group `json:"group"`
	Stored   uint64       `json:"stored"` // the index of the backup's last entry
	StoredAt time.Time    `json:"stored_at"`
	Kept     int          `json:"kept"` // how many more entries a retired replica has
	Keeper   string       `json:"keeper,omitempty"`
	Complete bool         `json:"complete"`
}

// A planning is the gathering of what a ledger is worked out from.
type planning struct {
	*Desk
	Options
	Plan
	source   *backup.Source
	replaces string    // the build whose ledger this is
	signers  pki.Trust // of records and claims
	records  []*record
	maps     []*clustermap.Map // the stored one first
	newest   *clustermap.Map
	revoked  []string // the silent providers that have no credential left
	input    Input
}

// Plan works out the ledger, and changes nothing.
func (d *Desk) Plan(ctx context.Context, o Options) (Plan, error) {
	p, err := d.gather(ctx, o)
	if err != nil {
		return Plan{}, err
	}
	if _, err := d.listed(ctx, p.supersedes()); errors.Is(err, ErrRestored) {
		p.Notes = append(p.Notes, err.Error())
	} else if err != nil {
		return Plan{}, err
	}
	ledger := NewLedger(p.input)
	defer ledger.Close()
	err = p.work(ctx, ledger)
	return p.Plan, err
}

func (d *Desk) registers() (both [2]register, _ error) {
	path, err := filepath.Abs(d.Offline)
	if err != nil {
		return both, err
	}
	offline, err := store.Open(path, store.S3Options{}, false)
	return [2]register{{offline, d.Offline}, {d.Store.Store, "the store"}}, err
}

// listed returns the builds of both registers, or [ErrRestored].
func (d *Desk) listed(ctx context.Context, replaces string) (all []listing, _ error) {
	both, err := d.registers()
	for i := 0; i < len(both) && err == nil; i++ {
		var more []listing
		more, err = both[i].allows(ctx, replaces)
		all = append(all, more...)
	}
	return all, err
}

func (d *Desk) notary() cluster.Notary {
	return cluster.Notary{Network: d.Cluster.Genesis.Network, Trust: d.Store.Trust.WithRetired()}
}

// presentNotary takes no signature under a retired authority.
func (d *Desk) presentNotary() cluster.Notary {
	return cluster.Notary{Network: d.Cluster.Genesis.Network, Trust: d.Store.Trust}
}

// gather reads all that is small, so that a slip is refused before the long work.
func (d *Desk) gather(ctx context.Context, o Options) (*planning, error) {
	keys, err := d.Cluster.OfflineCoinKeys(d.Offline)
	if err != nil {
		return nil, fmt.Errorf("%w. Run this where offline/ is, or name that with --offline", err)
	}
	if time.Until(o.StoppedBy) > 0 {
		return nil, fmt.Errorf("--stopped-by is after this machine's clock, which says %s: correct one or the other", instant(time.Now().Unix()))
	}
	p := &planning{Desk: d, Options: o}
	p.input = Input{Machines: backup.MachinesOf(d.Cluster, keys), Keys: keys, Minted: d.Cluster.Genesis.Minted, Chosen: o.Chosen, Now: time.Now()}
	for _, step := range []func(context.Context) error{p.openSource, p.checkInsteadOf, p.openRecords, p.openLogs, p.openClaims} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return p, cluster.CheckOfflineCoinKeys(d.Offline, keys, p.newest.Topology.CoinKeys)
}

func (p *planning) openSource(ctx context.Context) (err error) {
	var signed []byte
	if p.FromBuild != "" {
		b, err := p.readBuild(ctx, func(l listing) bool { return l.Build == p.FromBuild && l.fate == fetched })
		if err != nil {
			return err
		} else if b.isAhead() {
			return fmt.Errorf("that build is dated %s, and this machine's clock says only %s. Set it right. If it is right, give --instead-of in the place of --from-build, as docs/restore.md says",
				instant(b.At.Unix()), instant(p.input.Now.Unix()))
		}
		p.source, p.replaces, signed, p.input.Opened = b.asSource(p.Store), p.FromBuild, b.Map, b.Opens
	} else {
		if p.source, err = p.Store.OpenSource(ctx, p.Options.Base, p.EndBefore); err != nil {
			return err
		}
		if signed, err = p.Store.Object(ctx, p.source.Newest.Setup.Map); err != nil {
			return err
		}
		p.replaces = p.source.Newest.Build
	}
	p.Plan.Base, p.CurrentAt, p.input.Audit = p.source.Base.Number, p.source.WholeUpTo(), p.source.Audit
	p.newest, err = p.notary().DecodeCopy(signed, nil)
	p.maps, p.signers = []*clustermap.Map{p.newest}, p.Store.Trust
	// A retired authority may have been stolen. It counts only if the stored map is from before its successor was in use.
	if _, earlier := p.presentNotary().DecodeCopy(signed, nil); earlier != nil {
		p.signers = p.signers.WithRetired()
	}
	return err
}

// supersedes returns the build whose cluster the new one takes the place of. The registers allow that only once.
func (p *planning) supersedes() string { return cmp.Or(p.InsteadOf, p.replaces) }

// checkInsteadOf lets a ledger be built a second time only in the place of a build whose coordinators are still waiting for its date, and so have settled nothing.
func (p *planning) checkInsteadOf(ctx context.Context) error {
	if p.InsteadOf == "" {
		return nil
	}
	b, err := p.readBuild(ctx, func(l listing) bool { return l.Build == p.InsteadOf && l.fate == fetched })
	if err != nil {
		return err
	}
	first, err := p.notary().DecodeCopy(b.Map, nil)
	if err != nil {
		return err
	}
	before := protocol.Topology{Restores: first.Topology.Restores[:len(first.Topology.Restores)-1]}
	switch {
	case before.LastRestore().Build != p.replaces:
		return fmt.Errorf("build %s is of another ledger: give the flags that it was built with", p.InsteadOf)
	case !b.isAhead() || b.Opens == 0:
		return fmt.Errorf("build %s, of %s, may have settled payments, so no other can take its place: restore from its own backup, or with --from-build", p.InsteadOf, instant(b.At.Unix()))
	}
	return nil
}

// filesIn lists those of a directory and of the directories in it, but for hidden ones, which are drafts or a desktop's own.
func filesIn(dir string) (paths []string, _ error) {
	if dir == "" {
		return nil, nil
	}
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return []string{dir}, err
	}
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch hidden := err == nil && name != "." && strings.HasPrefix(entry.Name(), "."); {
		case hidden && entry.IsDir():
			return fs.SkipDir
		case err == nil && !hidden && !entry.IsDir():
			paths = append(paths, filepath.Join(dir, name))
		}
		return err
	})
	if err == nil && len(paths) == 0 {
		err = fmt.Errorf("%s has no files: put them there, or leave out the flag that names it", dir)
	}
	return paths, err
}

func (p *planning) openRecords(context.Context) error {
	paths, err := filesIn(p.Records)
	if err != nil {
		return err
	}
	stored := p.newest
	for _, path := range paths {
		r, err := openRecord(path, p.signers)
		if err != nil {
			return err
		}
		if r.Ledger != p.Cluster.Genesis.Ledger(p.replaces) {
			return fmt.Errorf("%s is from another founding of the cluster than this backup is: take it away, or name that founding's store", path)
		}
		p.records = append(p.records, r)
		m, err := cluster.Notary{Network: p.Cluster.Genesis.Network, Trust: p.signers}.DecodeCopy(r.Map, stored) // which an old copy may fail
		if err == nil && !p.Distrusted.Has(r.node) && m.Topology.LastRestore().Build == p.replaces {
			p.maps = append(p.maps, m)
		}
	}
	p.newest = clustermap.Furthest(p.maps)
	for _, node := range p.newest.AllNodes() {
		if !p.newest.Knows(node, p.newest.Nodes[node].Generation) {
			p.note("%s is revoked. If its host was stolen, name new hosts for site %s.", node, node.Site)
		}
	}
	return nil
}

func (p *planning) note(format string, args ...any) {
	p.Notes = append(p.Notes, fmt.Sprintf(format, args...))
}

// groups lists those of the store's logs, of the map, and of the records.
func (p *planning) groups() (groups []backup.Group) {
	for _, log := range p.source.Logs {
		groups = append(groups, log.Group)
	}
	groups = append(groups, backup.RemovedBetween(p.maps[0], p.newest)...) // since the backup ended
	nodes := p.newest.AllNodes()
	for _, r := range p.records {
		if p.newest.Knows(r.node, r.generation) { // or else the map has outlived it, as when its job was called off
			nodes = append(nodes, r.node)
		}
	}
	for _, node := range nodes {
		_, listed := p.newest.Nodes[node]
		if node.Role == protocol.Coordinator || node.Role == protocol.Shard && (listed || node.Group >= p.newest.NextShard) {
			groups = append(groups, backup.Group{Role: node.Role, Number: node.Group})
		}
	}
	slices.SortFunc(groups, backup.Group.Compare)
	return slices.Compact(groups)
}

func (p *planning) storedLog(group backup.Group) *backup.StoredLog {
	if at := slices.IndexFunc(p.source.Logs, func(l *backup.StoredLog) bool { return l.Group == group }); at >= 0 {
		return p.source.Logs[at]
	}
	return p.Store.NewLog(group, nil)
}

func (p *planning) openLogs(ctx context.Context) error {
	p.Unfenced = unfenced(p.newest, p.groups(), p.records, &p.Destroyed)
	for _, group := range p.groups() {
		stored := p.storedLog(group)
		log := &Log{Group: group, Stored: stored.Entries(ctx), Length: stored.Last.Index - stored.From.At.Index, StoredAt: stored.ListedAt(p.input.Now)}
		if log.OneClock = stored.OneClock; log.OneClock && p.BackupBehind != nil {
			if log.StoredAt, log.OneClock = log.StoredAt.Add(*p.BackupBehind), false; log.StoredAt.Sub(p.input.Now) > clockSlack {
				return fmt.Errorf("with its clock %s behind, the backup ran until %s, and this machine's clock says only %s: correct one or the other",
					*p.BackupBehind, instant(log.StoredAt.Unix()), instant(p.input.Now.Unix()))
			}
		}
		survivors, err := p.survivors(stored)
		if err == nil {
			log.Tail, err = TailOf(stored.Last, survivors, p.Vouched)
		}
		if err == nil {
			log.Dir, log.Checkpoint, err = stored.Open(ctx)
		}
		if err != nil {
			return err
		}
		log.Complete = log.Complete || stored.Complete
		told := LogPlan{Group: group, Stored: stored.Last.Index, StoredAt: log.StoredAt, Kept: len(log.Entries), Complete: log.Complete}
		if told.Kept > 0 {
			told.Keeper = log.Keeper.String()
		}
		if stored.Ended != "" {
			p.note("The stored log of %s ends at entry %d, since %s.", group, told.Stored, stored.Ended)
		}
		if withWord, _ := TailOf(stored.Last, survivors, ^protocol.SiteSet(0)); withWord.Complete && !log.Complete {
			p.note("The log of %s would be complete, but retired replicas have lost their anchors. If their disks have not gone back, give --vouch with their sites.", group)
		}
		p.input.Logs, p.Logs = append(p.input.Logs, log), append(p.Logs, told)
	}
	if p.source.Lacks != "" && !slices.ContainsFunc(p.source.Logs, func(l *backup.StoredLog) bool { return l.Ended != "" }) {
		p.note("The store may lack payments from any time since base %d: %s.", p.Plan.Base, p.source.Lacks)
	}
	return nil
}

func (p *planning) survivors(stored *backup.StoredLog) (survivors []*Survivor, _ error) {
	for _, r := range p.records {
		switch {
		case r.node.Role != stored.Group.Role || r.node.Group != stored.Group.Number || p.Distrusted.Has(r.node):
		case r.Remains == nil:
			p.note("%s has no log: %s.", r.node, r.Unreadable)
		case !p.newest.Knows(r.node, r.generation):
			p.note("The log in %s is not believed, since the map has revoked or replaced its node.", r.path)
		default:
			log, err := r.readFrom(stored.Last.Index)
			if err != nil {
				return nil, err
			}
			if survivors = append(survivors, &Survivor{r.node, r.Remains, log}); log.After.Index > stored.Last.Index {
				p.note("The log of %s begins after entry %d, and the backup's ends at %d, so it is of no use.", r.node, log.After.Index, stored.Last.Index)
			}
		}
	}
	return survivors, nil
}

func (p *planning) openClaims(ctx context.Context) error {
	paths, err := filesIn(p.Options.Claims)
	if err != nil {
		return err
	}
	joined, err := p.newest.ForRestore(0, p.input.Now, p.maps...) // which has every copy's revocations
	if err != nil {
		return err
	}
	p.input.Level = joined.Topology.Level
	var checked atomic.Int64
	defer p.showProgress(ctx, func() string {
		return fmt.Sprintf("checked the signatures of %d of %d files of claims", checked.Load(), len(paths))
	})()
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	p.input.Claims = make([]ClaimFile, len(paths))
	for i, path := range paths {
		reading.Go(func() (err error) {
			p.input.Claims[i], err = openClaims(path, p.Cluster.Genesis.Network, p.signers, joined.Revoked)
			checked.Add(1)
			return err
		})
	}
	err = reading.Wait()
	for _, name := range slices.Sorted(maps.Keys(joined.Providers)) {
		if slices.ContainsFunc(p.input.Claims, func(f ClaimFile) bool { return f.Provider == name }) {
			continue
		}
		good := func(serial string) bool { return !slices.Contains(joined.Revoked, serial) }
		if p.Silent = append(p.Silent, name); !slices.ContainsFunc(joined.Providers[name].Serials, good) { // the map does not say since when
			p.revoked = append(p.revoked, name)
		}
	}
	return err
}

// work checks the base beside the replay. If both fail it names the base, which is then the cause.
func (p *planning) work(ctx context.Context, ledger *Ledger) error {
	defer p.showProgress(ctx, ledger.Progress)()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var checking errgroup.Group
	for _, log := range p.source.Logs {
		checking.Go(func() error {
			err := log.Check(ctx, p.input.Machines)
			if err == nil || errors.Is(err, context.Canceled) {
				return nil // whatever ended ctx is returned below
			}
			stop()
			return fmt.Errorf("%s cannot be restored from base %d: %w. Try an older one with --base", log.Group, p.Plan.Base, err)
		})
	}
	err := ledger.Work(ctx)
	p.Report = ledger.Report
	for _, shard := range ledger.unlogged() {
		p.CurrentAt = time.Time{}
		p.note("The store may lack payments from any time since base %d: it has no log of %s, which has owned coins.", p.Plan.Base, shard)
	}
	p.judgeClaimFiles()
	return cmp.Or(checking.Wait(), err, ctx.Err())
}

func (d *Desk) showProgress(ctx context.Context, say func() string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for sleep.For(ctx, progressInterval) {
			d.Progress(say())
		}
	}()
	return func() {
		cancel()
		<-ended
	}
}
