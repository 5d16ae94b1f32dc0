package replica

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/storage"
)

// A fill fetches the archive (see [Config.Archived]) while the replica follows and votes.
//
// Of the three that commit an entry, each must hold all that came before it or be known
// to have lost its disk, or the loss of two disks could take the last copy of something.
// So only a new identity may be filling, and until it has finished it counts as lost for
// all but its vote. A replica that was merely away fetches everything first.
type fill struct {
	owed     []storage.Blob // first those that were asked for, and then the newest
	asked    int            // how many were
	failures int            // of peers in a row to supply the first
	retryAt  time.Duration
}

// findOwed returns the archived blobs that are not on the disk, newest first. Unless the
// replica is filling, one of those is damage.
func findOwed(dir storage.FS, m manifest, archived func(storage.Blob) bool) (owed []storage.Blob, err error) {
	for _, blob := range slices.Backward(m.blobs) {
		if !archived(blob) {
			continue
		}
		file, err := storage.OpenBlob(dir, blob)
		if err == nil {
			err = file.Close()
		}
		if m.filling && errors.Is(err, storage.ErrDamaged) {
			owed = append(owed, blob)
		} else if err != nil {
			return nil, err
		}
	}
	return owed, nil
}

// hasten puts a blob ahead of those that nobody has asked for, and reports whether it is owed.
func (f *fill) hasten(blob storage.Blob) bool {
	i := slices.Index(f.owed, blob)
	if i >= f.asked {
		f.owed = slices.Insert(slices.Delete(f.owed, i, i+1), f.asked, blob)
		f.asked++
	}
	return i >= 0
}

// strike takes a blob off the list, if it is there.
func (f *fill) strike(blob storage.Blob) {
	if i := slices.Index(f.owed, blob); i >= 0 {
		f.owed, f.failures = slices.Delete(f.owed, i, i+1), 0
		if i < f.asked {
			f.asked--
		}
	}
}

// forgive strikes the blobs that a new checkpoint no longer lists.
func (f *fill) forgive(listed []storage.Blob) {
	if len(f.owed) == 0 {
		return
	}
	kept := make(map[storage.Blob]bool, len(listed))
	for _, blob := range listed {
		kept[blob] = true
	}
	for _, blob := range slices.Clone(f.owed) {
		if !kept[blob] {
			f.strike(blob)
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

// filled reports whether the fill has ended, and the manifest is yet to say so.
func (r *Replica) filled() bool { return r.manifest.filling && len(r.fill.owed) == 0 }

// tendFill fetches one blob at a time, whenever no transfer or repair needs the download.
func (r *Replica) tendFill(now time.Duration) {
	f, d := &r.fill, &r.download
	switch {
	case r.machine == nil || len(r.repair.suspects) > 0 || d.writing:
	case len(f.owed) == 0:
		if len(d.parts) > 0 { // it was forgiven on its way
			d.want(nil, now)
		}
	case len(d.parts) == 0 || d.parts[0].blob != f.owed[0]:
		d.want(f.owed[:1], now)
	case (d.refused || now-d.heardAt > sourceTimeout) && now >= f.retryAt:
		r.fillElsewhere(now)
	}
}

// fillElsewhere turns to the next peer. A blob that none will supply goes to the back,
// but is never given up: its last holder may only be away. That loses what has arrived of
// it, so silence is not held against one that has begun, or a large one might never end.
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
		f.strike(blob)
		f.owed = append(f.owed, blob)
		r.SaveSoon() // the peers may have pruned it, and then so will our next checkpoint
	}
	r.nextSource()
	d.want(f.owed[:1], now)
	f.retryAt = now + offerTimeout
}

// whole reports whether a replica has the whole of a checkpoint, sound as far as it knows.
func (p *pulse) whole() bool { return p.serves && !p.filling }

// wholeFollowers counts the voters that keep up with this leader, and lack nothing.
func (r *Replica) wholeFollowers(now time.Duration) int {
	return r.count(func(p *peer) bool {
		return r.members.voters.has(p.id) && r.keepsUp(p, now) && p.whole() && p.fitness != unable
	})
}

// maySeat reports whether a learner may vote. If it is filling, three voters must hold
// what it lacks, so that wiping each site as soon as the last one votes loses nothing.
func (r *Replica) maySeat(learner *peer, now time.Duration) bool {
	holders := r.wholeFollowers(now)
	if own := r.ownPulse(now); own.whole() {
		holders++
	}
	return r.keepsUp(learner, now) && (!learner.filling || holders >= protocol.Majority)
}
