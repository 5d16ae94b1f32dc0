package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/shard"
)

// Verified is what [Verify] has found.
type Verified struct {
	Base      BaseRef
	Audit     uint64
	CurrentAt time.Time // see [Source.WholeUpTo]
	Groups    []Replayed
	// Replays says that the base and the logs since are whole, and that the cut balances.
	Replays          bool
	Unspent          protocol.Tally // at the cut
	Minted, Redeemed protocol.Sum
	Objects          int // that were read
	// Problems names all that is wrong, also with older bases.
	Problems []error
}

// Replayed says how one group's replay went.
type Replayed struct {
	Group   Group    `json:"group"`
	Sites   []string `json:"sites"` // whose checkpoints agree; none for a group that was added since
	From    uint64   `json:"from"`
	Through uint64   `json:"through"`
	Refused int      `json:"refused_entries"`
}

// Verify reads every object that the store should have. It then replays each group from a base to the end of its log, and balances the
// audit's cut. The base is the newest if its number is zero. It changes nothing, and needs neither the cluster nor its authority.
// If a pruning takes away what it is reading, it goes over what is left.
func Verify(ctx context.Context, r Reader, c *cluster.Cluster, keys *coinkey.Keys, base uint64, progress func(string)) (Verified, error) {
	for checked := (map[Ref]bool{}); ; progress("the store has been pruned meanwhile: checking what is left") {
		v := &verifier{replayer: replayer{r, MachinesOf(c, keys)}, keys: keys, progress: progress, checked: checked, owners: Owners{}, ranges: make([]int, c.Layout().Ranges())}
		maps.DeleteFunc(checked, func(_ Ref, sound bool) bool { return !sound })
		v.Objects = len(checked)
		first, err := r.firstKept(ctx)
		if err != nil && !isDamage(err) { // checkIndex names damage
			return v.Verified, err
		}
		histories, err := v.read(ctx, c, base)
		if (err != nil || len(v.Problems) > 0) && r.hasPruned(ctx, first) {
			continue
		} else if err != nil {
			return v.Verified, err
		}
		if v.replay(ctx, c, histories); histories == nil || v.Replays || !r.hasPruned(ctx, v.Base.Number) {
			return v.Verified, context.Cause(ctx)
		}
	}
}

// hasPruned reports whether a sound mark says that a record has been pruned. A pruning writes its mark before it removes anything.
func (r Reader) hasPruned(ctx context.Context, record uint64) bool {
	first, err := r.firstKept(ctx)
	return err == nil && first > record
}

// read checks every object, and returns what the groups are to be replayed from, if that is whole.
func (v *verifier) read(ctx context.Context, c *cluster.Cluster, base uint64) ([]*history, error) {
	records, err := v.checkIndex(ctx)
	if err == nil {
		err = v.checkKeys(ctx, c, records[len(records)-1].Setup.Map)
	}
	if err != nil {
		return nil, err
	}
	histories, err := v.checkBases(ctx, records, base)
	if err == nil {
		err = v.checkLastBuild(ctx)
	}
	if err != nil {
		return nil, errors.Join(append(v.Problems, err)...)
	}
	return histories, nil
}

func (v *verifier) replay(ctx context.Context, c *cluster.Cluster, histories []*history) {
	v.Minted.Lo, v.Replays = c.Genesis.Minted, histories != nil
	for _, h := range histories {
		v.progress(fmt.Sprint("replaying ", h.group))
		if err := v.replayGroup(ctx, h); err != nil {
			v.fail(fmt.Errorf("%s cannot be replayed from base %d: %w", h.group, v.Base.Number, err))
		}
	}
	if v.Replays {
		v.balance(histories)
	}
	if !v.Replays {
		v.CurrentAt = time.Time{}
	}
}

type verifier struct {
	replayer
	Verified
	keys     *coinkey.Keys
	progress func(string)
	checked  map[Ref]bool // says whether each is sound; a list of pieces is only if those are

	audited []uint16 // the shards that the audit read, by the log that numbered it
	owners  Owners
	ranges  []int // how often each is in the cut
	homes   int   // the most that any coordinator knows of
}

func (v *verifier) fail(err error) { v.Replays, v.Problems = false, append(v.Problems, err) }

// note keeps damage as a problem. Any other error ends the work, since the rest would fail alike.
func (v *verifier) note(err error) error {
	if isDamage(err) {
		v.Problems = append(v.Problems, err)
		return nil
	}
	return err
}

// check reads those of some objects that have not been read.
func (v *verifier) check(ctx context.Context, refs []Ref) error {
	refs = slices.DeleteFunc(refs, func(ref Ref) bool {
		sound, seen := v.checked[ref]
		v.checked[ref] = sound
		return seen
	})
	for ref, err := range inOrder(len(refs), 4*readAhead, func(i int) (Ref, error) {
		_, err := v.object(ctx, refs[i])
		return refs[i], err
	}) {
		v.checked[ref] = err == nil
		if v.Objects++; v.Objects%1000 == 0 {
			v.progress(fmt.Sprint("read ", v.Objects, " objects"))
		}
		if err := v.note(err); err != nil {
			return err
		}
	}
	return nil
}

// checkIndex reads the records and all that they list. It returns those that can be read, without their tables of logs.
func (v *verifier) checkIndex(ctx context.Context) (records []Record, _ error) {
	reached, err := v.reached(ctx) // first, since the backup may be running
	if err != nil {
		return nil, err
	}
	numbers, err := v.numbers(ctx, indexFolder)
	if err != nil {
		return nil, err
	} else if len(numbers) == 0 {
		return nil, ErrNoBase
	}
	first, err := v.firstKept(ctx)
	if err := v.note(err); err != nil {
		return nil, err
	}
	var refs []Ref
	for record, err := range v.records(ctx, first, numbers[len(numbers)-1]) {
		if err == nil {
			record.Logs, refs = nil, append(refs, record.Setup.refs()...)
			for _, run := range record.Runs {
				refs = append(refs, run.Object)
			}
			records = append(records, record)
		}
		if v.note(err) != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, errors.Join(append(v.Problems[:min(len(v.Problems), 1)], errors.New("no record of the index can be read: is this another cluster's store?"))...)
	}
	if _, err := v.endAt(ctx, records[len(records)-1].Number, numbers); v.note(err) != nil {
		return nil, err
	}
	if last := numbers[len(numbers)-1]; last < reached {
		v.Problems = append(v.Problems, &Damage{numbered(indexFolder, last+1), fmt.Sprint("it is missing, though other objects show that the index reached record ", reached)})
	}
	identity, err := store.Identity(ctx, v.Store)
	if err := v.note(cmp.Or(err, records[len(records)-1].checkIdentity(identity))); err != nil {
		return nil, err
	}
	v.Objects += len(records)
	return records, v.check(ctx, refs)
}

// reached returns the number of a record that the names of the backup's objects show to have been written. An object has the
// number of the record that was gathering, and only the one before that may not have been durable.
func (r Reader) reached(ctx context.Context) (record uint64, _ error) {
	names, err := r.Store.List(ctx, objectsFolder)
	if err != nil {
		return 0, err
	}
	built, err := r.usedByBuilds(ctx)
	for _, name := range names {
		if number, ours := numberIn(name); ours && number > record+2 && !built[wholeName(name)] {
			record = number - 2
		}
	}
	return record, err
}

// checkKeys refuses coin keys with which the store could not be restored. If the map is damaged, checkIndex has said so.
func (v *verifier) checkKeys(ctx context.Context, c *cluster.Cluster, newestMap Ref) error {
	if !v.checked[newestMap] {
		return nil
	}
	signed, err := v.object(ctx, newestMap)
	if err != nil {
		return err
	}
	m, err := cluster.Notary{Network: c.Genesis.Network, Trust: v.Trust.WithRetired()}.DecodeCopy(signed, nil)
	if err != nil {
		return fmt.Errorf("no restore could use the stored map: %w", err)
	} else if !v.keys.Later().Covers(m.Topology.CoinKeys) {
		return fmt.Errorf("this coin.key lacks version %d, which the stored coins need: use the latest offline/, or copy the file from a validator", len(m.Topology.CoinKeys))
	}
	return nil
}

// checkBases reads every base that is kept, and returns what the wanted one's groups are to be replayed from, if it can be read.
func (v *verifier) checkBases(ctx context.Context, records []Record, wanted uint64) (histories []*history, _ error) {
	var refs []BaseRef
	for _, record := range records {
		if record.Base.Number >= records[0].Number && !slices.Contains(refs, record.Base) {
			refs = append(refs, record.Base)
		}
	}
	if newest := records[len(records)-1].Base; newest.Number == 0 {
		return nil, ErrNoBase
	} else if !slices.Contains(refs, newest) { // its first records are lost
		refs = append(refs, newest)
	}
	at := slices.IndexFunc(refs, func(ref BaseRef) bool { return ref.Number == wanted })
	if wanted == 0 {
		at = len(refs) - 1
	} else if at < 0 {
		return nil, fmt.Errorf("the store has no base %d: `kestrel backup status` lists those that it has", wanted)
	}
	v.Base = refs[at]
	for _, ref := range refs {
		base, err := v.base(ctx, ref)
		if err == nil {
			err = v.checkFiles(ctx, base.files())
			if err == nil && ref == v.Base {
				v.Audit, histories = base.Audit, v.histories(ctx, base, records[len(records)-1])
			}
		}
		if err := v.note(err); err != nil {
			return nil, err
		}
	}
	return histories, nil
}

// checkLastBuild reads the build that has taken the place of all the others.
func (v *verifier) checkLastBuild(ctx context.Context) error {
	listings, err := v.listings(ctx)
	if err != nil || len(listings) == 0 {
		return err
	}
	_, files, err := v.build(ctx, listings[len(listings)-1])
	if v.Objects++; err != nil {
		return v.note(err)
	}
	return v.checkFiles(ctx, files)
}

func (v *verifier) checkFiles(ctx context.Context, files []File) error {
	files = slices.DeleteFunc(files, func(f File) bool {
		_, seen := v.checked[f.Pieces]
		return seen
	})
	var lists [][]Ref
	var unreadable []bool
	for pieces, err := range inOrder(len(files), recordsAhead, func(i int) ([]Ref, error) { return v.pieces(ctx, files[i]) }) {
		if lists, unreadable = append(lists, pieces), append(unreadable, err != nil); v.note(err) != nil {
			return err
		}
	}
	v.Objects += len(files)
	err := v.check(ctx, slices.Concat(lists...))
	for i, file := range files {
		v.checked[file.Pieces] = !unreadable[i] && !slices.ContainsFunc(lists[i], func(piece Ref) bool { return !v.checked[piece] })
	}
	return err
}

// histories returns what a restore would take from the store, or none if the base, or the logs since, are not whole.
func (v *verifier) histories(ctx context.Context, base *Base, newest Record) (histories []*history) {
	files := base.files() // of which a replay reads no sealed one, though a restore needs them all
	if i := slices.IndexFunc(files, func(f File) bool { return !v.checked[f.Pieces] }); i >= 0 {
		v.fail(fmt.Errorf("base %d lacks its file %s", v.Base.Number, files[i].Name()))
		return nil
	}
	source, err := v.sourceAt(ctx, newest, v.Base.Number, nil)
	if err != nil {
		v.fail(fmt.Errorf("the index since base %d is not whole: %w", v.Base.Number, err))
		return nil
	} else if err := source.Err(); err != nil {
		v.fail(err)
		return nil
	}
	v.CurrentAt = source.WholeUpTo()
	for _, log := range source.Logs {
		histories = append(histories, &log.history)
	}
	return histories
}

func (v *verifier) replayGroup(ctx context.Context, h *history) (err error) {
	defer Stopped(&err)
	p, err := v.start(ctx, h)
	if err != nil {
		return err
	}
	defer p.Close()
	done := Replayed{Group: h.group, From: p.at.Index, Sites: []string{}}
	if p.Saves = true; h.Closing != 0 {
		done.Sites = []string{h.Checkpoints[0].Site.String(), h.Checkpoints[1].Site.String()}
		if p.Audits() >= v.Audit {
			return fmt.Errorf("its checkpoints are not from before audit %d: the validator that named it is faulty or stolen", v.Audit)
		}
		switch m := p.Machine.(type) {
		case shard.Replay:
			err = v.readCut(ctx, p, m)
		case coordinator.Replay:
			err = v.readSupply(ctx, p, m)
		}
	}
	c, isHome := p.Machine.(coordinator.Replay)
	if err == nil {
		err = p.advance(ctx, math.MaxUint64, func() error {
			if isHome {
				v.owners.Follow(h.group, c, v.Audit)
			}
			return nil
		})
	}
	if isHome { // the stored map may be one that the cluster had left behind
		v.owners.Add(c)
		v.homes = max(v.homes, c.Homes())
	}
	var report health.Report
	p.Describe(&report)
	done.Through, done.Refused = p.at.Index, report.RefusedEntries
	v.Groups = append(v.Groups, done)
	return err
}

// readCut adds up a shard's view, at the first entry at which an audit could have read it.
func (v *verifier) readCut(ctx context.Context, p *replay, s shard.Replay) error {
	hasher, needed := v.keys.NewHasher(), slices.Contains(v.audited, p.history.group.Number)
	err := p.advance(ctx, p.history.Closing, func() error {
		needed = needed && !s.ReadCut(v.Audit, func(cut shard.CutRange) {
			v.Unspent = v.Unspent.Plus(hasher.Tally(cut.Plus)).Minus(hasher.Tally(cut.Minus))
			v.ranges[cut.Range]++
		})
		return nil
	})
	if err == nil && needed {
		return fmt.Errorf("its log has no view of audit %d by entry %d, where the base ends", v.Audit, p.history.Closing)
	}
	return err
}

// readSupply adds what a coordinator minted and redeemed in the cut.
func (v *verifier) readSupply(ctx context.Context, p *replay, c coordinator.Replay) error {
	numbers := p.history.group.Number == protocol.AuditGroup
	supply, _ := c.Supply(v.Audit)
	err := p.advance(ctx, p.history.Closing, func() error {
		if now, known := c.Supply(v.Audit); known {
			supply = now
		}
		if v.owners.Follow(p.history.group, c, v.Audit); numbers && v.audited == nil && c.Audits() == v.Audit {
			v.audited = c.Shards()
		}
		return nil
	})
	if err == nil && numbers && v.audited == nil {
		return fmt.Errorf("its log has no audit %d by entry %d, where the base ends: the validator that named it is faulty or stolen", v.Audit, p.history.Closing)
	}
	v.Minted, v.Redeemed, v.homes = v.Minted.Plus(supply.Minted), v.Redeemed.Plus(supply.Redeemed), max(v.homes, supply.Homes)
	return err
}

func (v *verifier) balance(histories []*history) {
	for home := range uint16(v.homes) {
		if !slices.ContainsFunc(histories, func(h *history) bool { return h.group == Group{protocol.Coordinator, home} }) {
			v.fail(fmt.Errorf("the store has no log of coordinator-%d, which is a home", home))
		}
	}
	for _, group := range v.owners.Sorted() {
		if !slices.ContainsFunc(histories, func(h *history) bool { return h.group == group }) {
			v.fail(fmt.Errorf("the store has no log of %s, which has owned coins since the base: let a backup of this release take a new base. Until then a restore needs all claims since this one", group))
		}
	}
	for _, number := range v.audited {
		if !slices.ContainsFunc(histories, func(h *history) bool { return h.group == Group{protocol.Shard, number} && h.Closing != 0 }) {
			v.fail(fmt.Errorf("the base has no checkpoint of shard-%d, which its audit read", number))
		}
	}
	if r := slices.IndexFunc(v.ranges, func(count int) bool { return count != 1 }); r >= 0 {
		v.fail(fmt.Errorf("range %d is in the cut of audit %d %d times, and not once", r, v.Audit, v.ranges[r]))
	} else if !v.Unspent.Balances(v.Minted, v.Redeemed) {
		v.fail(fmt.Errorf("THE CUT OF AUDIT %d DOES NOT BALANCE: it holds %s, with %d worthless coins and %d unreadable hashes; %s was minted and %s redeemed",
			v.Audit, v.Unspent.Value.Big(), v.Unspent.Worthless, v.Unspent.Unreadable, v.Minted.Big(), v.Redeemed.Big()))
	}
}
