package replica

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A fill fetches the archive (see [Config.Archived]) while the replica follows and votes.
//
// A group must survive the loss of two disks. So each of the three replicas that commit
// an entry must hold all that came before it, unless its disk is one of those lost.
// That is why only a new identity may be filling. Until it has finished, it votes but
// counts as a lost disk in every other way. A replica that was merely away fetches
// everything before it follows again.
type fill struct {
	owed     []storage.Blob // yet to arrive: the urgent ones, and then the rest, newest first
	urgent   int            // how many of those a reader has asked for
	failures int            // peers in a row that have failed to supply the first
	retryAt  time.Duration
}

// findOwed returns the archived blobs that are not on the disk, newest first. If the
// replica is not filling, a missing one is [storage.ErrDamaged].
func findOwed(dir storage.FS, m manifest, archived func(storage.Blob) bool) (owed []storage.Blob, err error) {
	for _, blob := range slices.Backward(m.blobs) {
		if !archived(blob) {
			continue
		}
		if err := storage.FindBlob(dir, blob); m.filling && errors.Is(err, storage.ErrDamaged) {
			owed = append(owed, blob)
		} else if err != nil {
			return nil, err
		}
	}
	return owed, nil
}

// hasten makes an owed blob urgent, and reports whether the blob is owed.
func (f *fill) hasten(blob storage.Blob) bool {
	i := slices.Index(f.owed, blob)
	if i >= f.urgent {
		f.owed = slices.Insert(slices.Delete(f.owed, i, i+1), f.urgent, blob)
		f.urgent++
	}
	return i >= 0
}

// remove takes a blob off the list, if it is there.
func (f *fill) remove(blob storage.Blob) {
	if i := slices.Index(f.owed, blob); i >= 0 {
		f.owed, f.failures = slices.Delete(f.owed, i, i+1), 0
		if i < f.urgent {
			f.urgent--
		}
	}
}

// keepOnly removes the blobs that a new checkpoint no longer lists.
func (f *fill) keepOnly(listed []storage.Blob) {
	if len(f.owed) == 0 {
		return
	}
	kept := make(map[storage.Blob]bool, len(listed))
	for _, blob := range listed {
		kept[blob] = true
	}
	for _, blob := range slices.Clone(f.owed) {
		if !kept[blob] {
			f.remove(blob)
		}
	}
}

// owedBytes returns what is left to fetch.
func (r *Replica) owedBytes() (total int64) {
	for _, blob := range r.fill.owed {
		total += blob.Size
	}
	for _, p := range r.download.parts {
		if slices.Contains(r.fill.owed, p.blob) {
			total -= p.written
		}
	}
	return total
}

// fillJustEnded reports whether the fill has ended, and the manifest is yet to say so.
func (r *Replica) fillJustEnded() bool { return r.manifest.filling && len(r.fill.owed) == 0 }

// tendFill fetches one blob at a time, whenever no transfer or repair needs the download.
func (r *Replica) tendFill(now time.Duration) {
	f, d := &r.fill, &r.download
	switch {
	case r.machine == nil || len(r.repair.suspects) > 0 || d.writing:
	case len(f.owed) == 0:
		if len(d.parts) > 0 { // a checkpoint dropped the last blob while it was on its way
			d.want(nil, now)
		}
	case len(d.parts) == 0 || d.parts[0].blob != f.owed[0]:
		d.want(f.owed[:1], now)
	case (d.refused || now-d.heardAt > sourceTimeout) && now >= f.retryAt:
		r.fillElsewhere(now)
	}
}

// fillElsewhere turns to the next peer. A blob that none will supply goes to the back,
// but is never given up: its last holder may only be away.
//
// Going to the back loses what has arrived of the blob. So once some has, a peer's silence
// is not counted as a failure, or a large blob might never cross a link that stalls.
func (r *Replica) fillElsewhere(now time.Duration) {
	f, d := &r.fill, &r.download
	switch {
	case d.refused || d.parts[0].written == 0:
		f.failures++
	case d.begunArriving():
		f.failures = 0
	}
	if f.failures >= protocol.Sites-1 {
		blob := f.owed[0]
		r.cfg.Log.Warn("no peer has supplied a file of the archive", "blob", blob.Name())
		f.remove(blob)
		f.owed = append(f.owed, blob)
		r.SaveSoon() // the peers may have pruned it, and then so will our next checkpoint
	}
	r.nextSource()
	d.want(f.owed[:1], now)
	f.retryAt = now + offerTimeout
}

// wholeFollowers counts the voters that keep up with this leader, and lack nothing.
func (r *Replica) wholeFollowers(now time.Duration) int {
	return r.count(func(p *peer) bool {
		return r.members.voters.has(p.id) && r.keepsUp(p, now) && p.whole() && p.fitness != unable
	})
}

// maySeat reports whether a learner may become a voter. If it is filling, three voters must
// hold what it lacks. Otherwise an operator who wiped one site after another, each as soon
// as the last was voting again, could wipe the last copy of the archive.
func (r *Replica) maySeat(learner *peer, now time.Duration) bool {
	holders := r.wholeFollowers(now)
	if own := r.ownPulse(now); own.whole() {
		holders++
	}
	return r.keepsUp(learner, now) && (!learner.filling || holders >= protocol.Majority)
}
