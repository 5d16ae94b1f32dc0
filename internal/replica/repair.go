package replica

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// repairPatience is how long a peer may be silent before the next is asked.
	repairPatience = time.Second
	// repairTimeout is how long a blob is sought before the replica gives up on it. A
	// peer that lacks it may be just about to write it.
	repairTimeout = 5 * time.Second
)

// repair heals damage that is found while the replica runs. A blob is replaced by a
// peer's copy. If no peer has one, or the damage is in the log, the replica rebuilds
// itself, but only when the others can spare it: its memory is still sound.
type repair struct {
	suspects   []storage.Blob // the first is being dealt with
	verifying  bool
	confirmed  bool // the first is damaged
	since      time.Duration
	failures   int // of peers to supply it
	retryAt    time.Duration
	logDamaged bool
}

func (rp *repair) knowsDamage() bool { return rp.confirmed || rp.logDamaged }

// hopeless reports whether there is damage that only rebuilding the replica can mend.
func (rp *repair) hopeless(now time.Duration) bool {
	return rp.logDamaged || rp.confirmed && rp.failures >= protocol.Sites-1 && now-rp.since > repairTimeout
}

func (rp *repair) next() {
	rp.suspects, rp.confirmed, rp.failures = rp.suspects[1:], false, 0
}

// Refetch checks a blob of the checkpoint, and replaces it if it is damaged. One
// that has yet to arrive is fetched ahead of the rest.
func (r *Replica) Refetch(blob storage.Blob) {
	if !r.fill.hasten(blob) && slices.Contains(r.manifest.blobs, blob) && !slices.Contains(r.repair.suspects, blob) {
		r.repair.suspects = append(r.repair.suspects, blob)
	}
}

func (r *Replica) foundLogDamaged(err error) {
	if !r.repair.logDamaged {
		r.cfg.Log.Error("the log is damaged", "damage", err)
	}
	r.repair.logDamaged = true
}

func (r *Replica) tendRepair(now time.Duration) {
	rp, d := &r.repair, &r.download
	switch {
	case rp.hopeless(now) && r.canBeSpared(now):
		r.rebuild("it has damage that no peer can mend")
	case len(rp.suspects) == 0 || rp.verifying || d.writing:
	case !slices.Contains(r.manifest.blobs, rp.suspects[0]):
		d.want(nil, now)
		rp.next()
	case !rp.confirmed:
		r.verifySuspect()
	case len(d.parts) == 0:
		r.cfg.Log.Info("replaced a damaged blob", "blob", rp.suspects[0].Name())
		rp.next()
	case (d.refused || now-d.heardAt > repairPatience) && now >= rp.retryAt:
		rp.failures++
		r.askNextPeer(now)
	}
}

func (r *Replica) verifySuspect() {
	rp := &r.repair
	blob := rp.suspects[0]
	var err error
	rp.verifying = true
	r.spawn(func() error {
		err = storage.VerifyBlob(r.dir, blob)
		return unless(err, storage.ErrDamaged)
	}, func() {
		rp.verifying = false
		if err == nil || !slices.Contains(r.manifest.blobs, blob) {
			rp.next()
			return
		}
		r.cfg.Log.Error("a blob is damaged: asking the peers for it", "damage", err)
		rp.confirmed, rp.since = true, r.env.Now()
		r.askNextPeer(rp.since)
	})
}

// askNextPeer starts the blob afresh, so that a bad copy is blamed on the right peer.
func (r *Replica) askNextPeer(now time.Duration) {
	d := &r.download
	r.nextSource()
	d.want(nil, now)
	d.want(r.repair.suspects[:1], now)
	r.repair.retryAt = now + offerTimeout
}

// canBeSpared reports whether three whole voters would be left, with a leader.
func (r *Replica) canBeSpared(now time.Duration) bool {
	sound := func(p *peer) bool { return p.heardWithin(now, touchTimeout) && p.whole() && !p.recovering }
	return r.term.office == nil && r.hasLeader(now, leaseTimeout) && r.othersMakeQuorum(sound)
}
