package directory

import (
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// LogLease is how long the log is kept for a backup that is silent. [Config.LogBytes] bounds it too.
	LogLease = 24 * time.Hour
	// fileLease is how long a checkpoint is kept for a backup that reads none of it.
	fileLease = 2 * time.Minute
	// maxBorrowers bounds the backups for which anything is kept. The one that has been silent longest makes way.
	maxBorrowers = 4
)

// Errors of a backup's requests.
var (
	ErrNotLending = errors.New("this replica has no confirmed state to copy now")
	ErrNotSaved   = errors.New("this replica has yet to save and confirm so late a checkpoint")
	ErrNotLent    = errors.New("that file is not, or is no longer, kept for this backup")
)

// A Loan is a confirmed checkpoint, whose files are kept while a backup copies them.
type Loan struct {
	At      storage.Position `json:"at"`
	Members []byte           `json:"members"`
	Blobs   []storage.Blob   `json:"blobs"` // the machine's, and last its head
}

// A Span is the part of the log that a backup may read.
type Span struct {
	Base    uint64 `json:"base"` // the index before its first entry
	Applied uint64 `json:"applied"`
	// Saved is the index of its last entry, committed or not. Of any three proven replicas, one has saved every committed entry.
	// A replica of an earlier release says 0.
	Saved uint64 `json:"saved"`
	Leads bool   `json:"leads"`
	// Unproven says that its disk may be new or old, and so lack entries that it once saved. Or it is replaying its log after a
	// restart, so that its voters and its state may be long out of date. No earlier release says so.
	Unproven bool `json:"unproven,omitempty"`
	// MapVersion is that of the map which the replica's node goes by. The node fills it in, unless it is of an earlier release.
	MapVersion uint64 `json:"map_version"`
	// ID is its identity, and Nonces has the index of each identity's last nonce in its log; see package rejoin.
	// Voters are those of the last entry that it has applied. No earlier release gives any of the three.
	ID     peers.ID            `json:"id,omitempty"`
	Nonces map[peers.ID]uint64 `json:"nonces,omitempty"`
	Voters peers.Roster        `json:"voters,omitzero"`
}

// Fences reports whether this log has given a replica's vote to another: to a clone, whose nonce that replica lacks, or to another identity.
func (s Span) Fences(other Span) bool {
	replaced := s.Voters != peers.Roster{} && other.ID != 0 && !s.Voters.Has(other.ID)
	return replaced || s.Nonces[other.ID] > other.Nonces[other.ID]
}

// A borrower is a backup, and what is kept for it. A restart forgets it, so the node asks for the log again in its name.
type borrower struct {
	name       string
	stored     uint64 // the index up to which it needs no log
	heardAt    time.Duration
	blobs      []storage.Blob
	blobsUntil time.Duration
}

// borrowers has the one that was heard last at its end.
type borrowers []borrower

func (all *borrowers) hear(name string, now time.Duration) *borrower {
	b := borrower{name: name}
	if i := slices.IndexFunc(*all, func(b borrower) bool { return b.name == name }); i >= 0 {
		b = (*all)[i]
		*all = slices.Delete(*all, i, i+1)
	}
	b.heardAt = now
	*all = append((*all)[max(len(*all)+1-maxBorrowers, 0):], b)
	return &(*all)[len(*all)-1]
}

func (all borrowers) blobs(now time.Duration) (kept []storage.Blob) {
	for _, b := range all {
		if now < b.blobsUntil {
			kept = append(kept, b.blobs...)
		}
	}
	return kept
}

// storedByAll returns the index up to which no backup needs the log.
func (all borrowers) storedByAll(now time.Duration) uint64 {
	least := uint64(storage.MaxPosition)
	for _, b := range all {
		if now-b.heardAt < LogLease {
			least = min(least, b.stored)
		}
	}
	return least
}

// A Lender is a directory as backups see it. It keeps files and log for them, and no other work waits for them.
type Lender struct{ *Directory }

// KeepLog keeps the entries after an index, as for a peer that lags.
func (l Lender) KeepLog(backup string, stored uint64) (Span, error) {
	l.borrowers.hear(backup, l.env.Now()).stored = stored
	_, span, err := l.Log()
	return span, err
}

// Log returns the log, which any goroutine may read. It is committed up to the applied index, which the saved commit index trails.
func (l Lender) Log() (*storage.Log, Span, error) {
	if l.state != running {
		return nil, Span{}, ErrNotLending
	}
	s := l.host.RaftState()
	_, last := l.log.Bounds()
	span := Span{Base: l.logBase.Index, Applied: s.Applied.Index, Saved: last.Index, Leads: s.Leads, Unproven: s.Unproven || s.Replaying}
	span.ID, span.Nonces, span.Voters = l.cfg.Table.Self, map[peers.ID]uint64{}, l.cfg.Table.Members.Voters
	for _, nonce := range s.Nonces {
		span.Nonces[nonce.ID] = nonce.At.Index
	}
	return l.log, span, nil
}

// Lend keeps the checkpoint in place of the backup's last loan. If that does not reach an index, it saves another.
// The loan may list blobs of the archive that no replica can supply. The backup's store may have those, and no base is complete without them.
func (l Lender) Lend(backup string, least uint64) (Loan, error) {
	if !l.Witness() || !l.complete() {
		return Loan{}, ErrNotLending
	}
	switch s, held := l.host.RaftState(), l.saver.held; {
	case l.manifest.at.Index >= least && l.nextManifest(s).confirmed:
		b := l.borrowers.hear(backup, l.env.Now())
		b.blobs, b.blobsUntil = slices.Clone(l.manifest.blobs), b.heardAt+fileLease
		return Loan{l.manifest.at, l.manifest.members, b.blobs}, nil
	case s.Applied.Index < least || !l.jobs.Idle():
	case held != nil && held.at.Index >= least:
		l.saver.wantHeld(forPeer)
	default:
		l.saver.want(forPeer)
	}
	return Loan{}, ErrNotSaved
}

// Renew prolongs a backup's loan, if a file is part of it.
func (l Lender) Renew(backup string, blob storage.Blob) error {
	b := l.borrowers.hear(backup, l.env.Now())
	if b.heardAt >= b.blobsUntil || !slices.Contains(b.blobs, blob) {
		return ErrNotLent
	}
	b.blobsUntil = b.heardAt + fileLease
	return nil
}
