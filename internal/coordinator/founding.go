package coordinator

import (
	"errors"
	"math"

	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/witness"
)

// A Founding makes the first checkpoint of a restored coordinator. It starts from the base's checkpoint, and is given only
// the outcomes that stand. The replayed ledger would not do: it has confirmations that were not redone, and no outcome can be taken back.
type Founding struct {
	c *Coordinator
	// sealedBefore trails the store's, if the base has sealed the buckets of payments that were in doubt.
	sealedBefore *int64
}

// OpenFounding is [Open] for a founding.
func OpenFounding(dir storage.FS, cp storage.Checkpoint, cfg Config) (Founding, error) {
	cfg.Limits.VolumeBuckets, cfg.Limits.VolumeBytes = math.MaxInt64, math.MaxInt64 // the replicas will bind the volumes
	c, err := Open(dir, cp, cfg)
	if err != nil {
		return Founding{}, err
	}
	return Founding{c, new(min(c.ledger.outcomes.SealedBefore(), c.ledger.sealableBefore()))}, c.ledger.record.Begin(witness.Request{Level: release.Newest})
}

// Close frees the outcomes.
func (f Founding) Close() { f.c.Close() }

// Learn takes handovers, by which the ledger checks that it is an order's home.
func (f Founding) Learn(handovers protocol.Handovers) {
	f.c.ledger.homes.Handovers = f.c.ledger.homes.Handovers.With(handovers)
}

// Outcomes are some for one home.
type Outcomes struct {
	refs     []protocol.Ref
	verdicts []verdict
	orders   []order
}

// Confirm adds a payment that stands, with the issuer's order if it is one.
func (o *Outcomes) Confirm(ref protocol.Ref, bytes []byte) {
	if bytes != nil {
		o.orders = append(o.orders, order{uint32(len(o.refs)), bytes})
	}
	o.refs, o.verdicts = append(o.refs, ref), append(o.verdicts, confirmed)
}

// Reject adds a payment that a log has rejected.
func (o *Outcomes) Reject(ref protocol.Ref) {
	o.refs, o.verdicts = append(o.refs, ref), append(o.verdicts, rejected)
}

// DropTails forgets what no checkpoint below [release.Guards] can hold.
func (o *Outcomes) DropTails() {
	for i, ref := range o.refs {
		o.refs[i] = ref.Short()
	}
}

// Len returns how many there are.
func (o *Outcomes) Len() int { return len(o.refs) }

// Add carries out a Decide of those outcomes that the checkpoint lacks, so orders change the ledger just as they would in a cluster.
func (f Founding) Add(o *Outcomes) {
	l := &f.c.ledger
	b := &batch{admit: admit{refs: o.refs, orders: o.orders}, fates: make([]fate, len(o.refs)), open: len(o.refs)}
	for i, stored := range l.outcomes.WhereAll(o.refs) {
		if stored != outcome.Found && !f.Closed(o.refs[i]) {
			l.decide(b, uint32(i), fate{verdict: o.verdicts[i]}, true, &f.c.Config)
		}
	}
	l.storeConcluded()
}

// Closed reports whether it is too late to give a payment an outcome.
func (f Founding) Closed(ref protocol.Ref) bool {
	return ref.Expiry < f.SealedBefore() || ref.Expiry < f.c.ledger.outcomes.SealedBefore() && !f.c.ledger.inDoubt(ref)
}

// Outcome returns that of a payment which is not [Founding.Closed], or else 0. Goroutines may share it while nothing is added.
func (f Founding) Outcome(ref protocol.Ref) protocol.Answer {
	answer, _ := f.c.ledger.stored(ref)
	return answer
}

// Bucket returns the number of a payment's bucket of outcomes, which has room for one payment of each tag.
func (f Founding) Bucket(ref protocol.Ref) int64 { return f.c.ledger.outcomes.Bucket(ref) }

// JudgeOrder says what an order would change in the supply.
func (f Founding) JudgeOrder(ref protocol.Ref, bytes []byte) Order { return f.c.judgeOrder(ref, bytes) }

// SealedBefore returns the expiry before which no outcome can be added.
func (f Founding) SealedBefore() int64 { return *f.sealedBefore }

// SealBefore moves that on, and writes out the buckets that it completes, to free their memory.
func (f Founding) SealBefore(expiry int64, out storage.FS) error {
	*f.sealedBefore = max(*f.sealedBefore, expiry)
	outcomes := f.c.ledger.outcomes
	if outcomes.SealBefore(expiry); !outcomes.WantsSave() {
		return nil
	}
	save := outcomes.Save()
	_, err := save.Write(out)
	if err == nil {
		save.Done()
	}
	return err
}

// Supply returns all that the group's confirmed orders have minted and redeemed.
func (f Founding) Supply() (total protocol.Supply) {
	for _, numbered := range f.c.ledger.supply {
		total.Add(numbered)
	}
	return total
}

// Authorities returns what the group's latest orders have left, each as [money.Authority] encodes it.
func (f Founding) Authorities() [][]byte { return f.c.ledger.authorities }

// A Start is what all coordinators of a restored cluster begin with.
type Start struct {
	Time        int64 // beyond every expiry that the old cluster could have admitted
	Goal        protocol.Goal
	Owners      protocol.Owners
	NeedsStamps bool
	Level       release.Level // no lower than that of the old log
}

// Finish seals every outcome, and returns the checkpoint. Its blobs are in out, or else among the base's. Audits are numbered afresh.
func (f Founding) Finish(s Start, out storage.FS) (storage.Checkpoint, error) {
	l := &f.c.ledger
	if s.Level < release.Guards && len(l.late.sorted) > 0 {
		return storage.Checkpoint{}, errors.New("it has outcomes that a checkpoint of the cluster's level cannot hold")
	}
	l.goal, l.owners, l.moves, l.needsStamps = s.Goal, s.Owners, nil, s.NeedsStamps
	l.time, l.audits, l.termsSkipped, l.supply = s.Time, 0, 0, supply{f.Supply()}
	l.batches, l.admitted, l.waiting = nil, hot.Map[payment]{}, hot.Map[*waiting]{}
	l.holders, l.skipped = nil, 0 // a succession that another group had told of may be lost
	l.outcomes.SealBefore(s.Time)
	l.record = witness.NewRecord(f.c.Self, f.c.Log, &f.c.out)
	if err := l.record.Begin(witness.Request{Level: s.Level}); err != nil {
		return storage.Checkpoint{}, err
	}
	return f.c.Save().Write(out)
}
