package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// offerTimeout is the wait for an offer before asking again.
	offerTimeout = 300 * time.Millisecond
	// sourceTimeout is how long a living source may send nothing before another is chosen.
	// It doubles with each change, in case it is our own link that is slow.
	sourceTimeout      = 1500 * time.Millisecond
	maxSourceDoublings = 2
	// Replicas share few blobs, so a change of source loses most of the work. A source
	// is also waited for as long as that work takes, up to maxStake.
	maxStake = 3 * time.Second
	// staleRound is how long a checkpoint may take to fetch before a newer one is
	// worth fetching on top of it. The leader's log must still reach it once loaded.
	staleRound = 5 * time.Second
	// pinTime is how long a source keeps the head of a checkpoint that it has offered.
	pinTime = 30 * time.Second
)

// A transfer fetches a peer's checkpoint. The source keeps no account of it, and
// goes on making checkpoints. Blobs are fetched newest first, since those last
// longest. When one is gone, the next round takes the source's newer checkpoint
// and fetches only what that adds, so the rounds get shorter.
type transfer struct {
	atLeast    uint64                // the index that the checkpoint must reach
	progressAt time.Duration         // when the source was chosen, made its first offer, or last kept us busy
	offered    bool                  // this source has made an offer; further ones are no progress
	stake      time.Duration         // the fetching that a change of source could waste
	changes    int                   // of source
	askAt      time.Duration         // for an offer
	next       *offer                // has arrived
	current    *offer                // is being fetched
	begunAt    time.Duration         // of this round
	lastRound  time.Duration         // how long that took
	checked    map[storage.Blob]bool // sound, if they are on the disk at all
}

// pinned is the one blob that every checkpoint replaces, kept a little for a peer.
type pinned struct {
	head  storage.Blob
	until time.Duration
}

type wantOffer struct{ atLeast uint64 }

func (*wantOffer) tag() tag { return tagWantOffer }

func (m *wantOffer) code(c *wire.Codec, _ protocol.Site) { storage.CodeCounters(c, &m.atLeast) }

func (m *wantOffer) deliver(r *Replica, p *peer) {
	switch {
	case r.manifest.dropped:
	case r.manifest.at.Index >= m.atLeast:
		p.offered = pinned{r.manifest.head(), r.env.Now() + pinTime}
		r.send(p.site, &offer{r.hard.Term, r.manifest.checkpoint})
	case r.applied.Index >= m.atLeast && !r.saver.busy:
		r.SaveSoon()
	}
}

// An offer lists a source's checkpoint.
type offer struct {
	term uint64 // the source's: no leader of an earlier term may be told that we hold this
	checkpoint
}

func (*offer) tag() tag { return tagOffer }

func (m *offer) code(c *wire.Codec, _ protocol.Site) {
	storage.CodeCounters(c, &m.term)
	m.checkpoint.code(c)
	c.Require(m.loadable() && m.at.Term <= m.term)
}

func (m *offer) deliver(r *Replica, p *peer) {
	t := &r.transfer
	if r.manifest.dropped && t.current == nil && p.site == r.download.source && m.at.Index >= r.manifest.at.Index {
		r.raiseTerm(m.term)
		t.next = m
		if !t.offered {
			t.offered, t.progressAt = true, r.env.Now()
		}
	}
}

// needCheckpoint gives up our checkpoint, for there may be no room for two. The
// identity and the log stay, so that we can still vote.
func (r *Replica) needCheckpoint(atLeast uint64) {
	r.transfer.atLeast = max(atLeast, r.manifest.at.Index)
	if !r.manifest.dropped && !r.saver.busy && r.reopening == nil {
		r.cfg.Log.Info("too far behind for the leader's log: fetching a checkpoint", "applied", r.applied.Index, "log_from", atLeast)
		r.transfer.stake = r.stakeIn(r.manifest.blobs)
		next := r.manifest
		// A voter that was away fetches the archive too: it may have missed newer files,
		// which fewer than three others hold.
		next.filling = next.filling && !r.isVoter()
		next.dropped, next.blobs = true, nil
		r.replaceManifest(next)
	}
}

func (r *Replica) tendTransfer(now time.Duration) {
	t, d := &r.transfer, &r.download
	if !r.manifest.dropped || r.saver.busy || !r.keepSource(now) {
		return
	}
	if d.refused {
		t.current, d.refused, d.paused = nil, false, true
	}
	switch {
	case t.next != nil:
		if !d.writing {
			r.beginRound(now)
		}
	case t.current == nil:
		if now >= t.askAt {
			t.askAt = now + offerTimeout
			r.send(d.source, &wantOffer{t.atLeast})
		}
	case len(d.parts) == 0:
		r.endRound(now)
	}
}

// keepSource chooses a source if there is none, or if it has fallen silent, and
// reports whether there is one now.
func (r *Replica) keepSource(now time.Duration) bool {
	t, d := &r.transfer, &r.download
	r.creditSource(now)
	had, after := d.source != r.cfg.Self.Site, d.source
	if !had {
		after = protocol.Site(r.env.Random() % protocol.Sites)
	} else if now-t.progressAt < t.patience(r.peers[d.source].inTouch(now)) {
		return true
	}
	source := r.sourceAfter(after, now)
	if source == nil {
		return false
	}
	if had {
		t.changes++
	}
	d.source, d.paused, t.offered = source.site, true, false
	t.progressAt, t.stake, t.current, t.next, t.askAt = now, 0, nil, nil, now
	r.cfg.Log.Info("fetching a checkpoint", "from", d.source.String())
	return true
}

// creditSource notes the source's progress. One that we should leave gets no credit,
// whatever it sends, so our patience with it runs out.
func (r *Replica) creditSource(now time.Duration) {
	t, d := &r.transfer, &r.download
	switch {
	case !r.peers[d.source].serves || r.hasBetterSource(now):
	case d.writing: // the wait is for our own disk
		t.progressAt = now
	default:
		t.progressAt = max(t.progressAt, d.pieceAt)
	}
}

// hasBetterSource reports whether the source may lack blobs that we need, and another does not.
func (r *Replica) hasBetterSource(now time.Duration) bool {
	return !r.manifest.filling && r.peers[r.download.source].filling &&
		r.count(func(p *peer) bool { return r.couldServe(p, now) && !p.filling }) > 0
}

func (r *Replica) couldServe(p *peer, now time.Duration) bool {
	return p.serves && p.applied >= r.transfer.atLeast && p.inTouch(now)
}

// patience is how long the source may send nothing.
func (t *transfer) patience(alive bool) time.Duration {
	if !alive {
		return t.stake
	}
	return t.stake + sourceTimeout<<min(t.changes, maxSourceDoublings)
}

// sourceAfter returns the next peer that could serve, or nil. Taking them in turn soon
// passes two bad ones. A transfer's first source is the leader only if need be, and a
// peer that is filling is always the last resort.
func (r *Replica) sourceAfter(site protocol.Site, now time.Duration) (source *peer) {
	for range protocol.Sites {
		site = (site + 1) % protocol.Sites
		switch p := &r.peers[site]; {
		case site == r.cfg.Self.Site || !r.couldServe(p, now):
		case p.filling:
			source = cmp.Or(source, p)
		case p.id == r.term.leader && r.download.source == r.cfg.Self.Site:
			source = p
		default:
			return p
		}
	}
	return source
}

// beginRound makes room for the offer that has arrived, and finds what is missing.
func (r *Replica) beginRound(now time.Duration) {
	t, d := &r.transfer, &r.download
	t.current, t.next, t.begunAt, t.askAt, d.paused = t.next, nil, now, now, true
	t.stake = r.stakeIn(t.current.blobs)
	blobs, checked, next := t.current.blobs, t.checked, r.manifest
	moved := next.source != d.source
	next.source = d.source
	var missing []storage.Blob
	r.spawnSaver(func() (err error) {
		if moved { // so that a restart resumes with the same source
			err = next.write(r.dir)
		}
		if err == nil {
			// Only an identity with no past may have come from a damaged disk.
			missing, err = makeRoom(r.dir, blobs, func(b storage.Blob) bool { return next.at.Index > 0 || checked[b] })
		}
		return err
	}, func() {
		r.manifest, t.checked = next, make(map[storage.Blob]bool, len(blobs))
		for _, blob := range blobs {
			t.checked[blob] = true
		}
		t.progressAt += r.env.Now() - t.begunAt // the wait was for our own disk
		if next.filling {
			missing = slices.DeleteFunc(missing, r.cfg.Archived)
		}
		d.want(missing, r.env.Now())
	})
}

// stakeIn returns how long the blobs take to fetch, up to maxStake.
func (r *Replica) stakeIn(blobs []storage.Blob) time.Duration {
	var seconds float64
	for _, blob := range blobs {
		seconds += float64(blob.Size) / float64(r.cfg.Limits.TransferBytesPerSecond)
	}
	return time.Duration(min(seconds, maxStake.Seconds()) * float64(time.Second))
}

// makeRoom removes every blob but those listed, and returns the listed ones that
// are missing or damaged, newest first. It does not read those that are trusted.
func makeRoom(dir storage.FS, blobs []storage.Blob, trusted func(storage.Blob) bool) (missing []storage.Blob, err error) {
	if err := storage.SweepBlobs(dir, blobs); err != nil {
		return nil, err
	}
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	for _, blob := range slices.Backward(blobs) {
		_, present := slices.BinarySearch(names, blob.Name())
		if present && !trusted(blob) {
			if present, err = keepIfSound(dir, blob); err != nil {
				return nil, err
			}
		}
		if !present {
			missing = append(missing, blob)
		}
	}
	return missing, nil
}

func keepIfSound(dir storage.FS, blob storage.Blob) (sound bool, err error) {
	if err = storage.VerifyBlob(dir, blob); errors.Is(err, storage.ErrDamaged) {
		return false, dir.Remove(blob.Name())
	}
	return true, err
}

// endRound installs the checkpoint, unless a newer one is needed or worth having.
func (r *Replica) endRound(now time.Duration) {
	t := &r.transfer
	took, cp := now-t.begunAt, t.current.checkpoint
	if cp.at.Index < t.atLeast || took > staleRound && took < t.lastRound {
		t.current, t.lastRound = nil, took
		return
	}
	r.cfg.Log.Info("fetched a checkpoint", "index", cp.at.Index)
	next := r.manifest
	next.checkpoint, next.dropped = cp, false
	next.filling = next.filling && slices.ContainsFunc(cp.blobs, r.cfg.Archived)
	r.replaceManifest(next)
}
