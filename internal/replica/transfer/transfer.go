// Package transfer is the one way in which a replica gets a file from its peers, whether the
// file is part of a peer's checkpoint, of the archive, or has been found damaged.
//
// Files are [storage.Blob]s, which are named by their content. So any peer's copy will do, and
// a file is in place only once it has passed its checksum and is durable.
//
// There is one rule for retrying. A file is asked of the best peer that has not yet failed
// it. A peer fails a file by not having it, by sending a bad copy, or by falling silent. When
// all have failed, a round has ended, and the next begins. If nothing of the file came in that
// round, it first goes to the back of the line and rests, and is looked for on our own disk.
// What has arrived of it is kept.
// No file is ever given up, since its last holder may only be away.
//
// Fetching takes only what live traffic leaves of the network; see [pace.Rate].
package transfer

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// A file rests for firstRest after its first round, and twice as long after each of the next few.
	firstRest    = 500 * time.Millisecond
	maxDoublings = 3
	// syncBytes is how much of a file is written between syncs, so that it never
	// reaches the device all at once, ahead of the log.
	syncBytes = 4 << 20
)

// A Config says whose files are fetched, and how.
type Config struct {
	Self protocol.Node
	Log  *slog.Logger
	// PieceBytes bounds what is asked for in one request.
	PieceBytes int
	// MaxBytesPerSecond bounds the rate, however idle the network is.
	MaxBytesPerSecond int
	// Changed is called when [Fetcher.Missing] would yield something else.
	Changed func()
	// Suspect is called with a file that a peer wanted, and that we could not supply.
	Suspect func(storage.Blob)
}

// A Fetcher fetches files from the other replicas of its group, and serves them theirs.
type Fetcher struct {
	cfg  Config
	env  env.Env
	dir  storage.FS
	jobs storage.Jobs

	files   []*file    // in the order of fetching
	window  []*request // asked for, and not yet written
	peers   [protocol.Sites]peer
	rate    pace.Rate
	urgent  bool
	pieceAt time.Duration // when the last piece came
	probeAt time.Duration

	checking, writing bool
	reads             int // for peers
}

// A file is one that is wanted.
type file struct {
	blob          storage.Blob
	missing       bool   // for certain; otherwise it is only suspect
	recheck       bool   // our own disk is to be tried next
	hastened      bool   // it has been moved ahead of the rest
	unasked       []span // what is yet to be requested
	written       int64
	writtenBefore int64 // this round began

	senders, failed [protocol.Sites]bool // who has sent part of it, and who has failed it in this round
	rounds          int                  // in which nothing came
	restUntil       time.Duration
}

type span struct{ offset, size int64 }

func newFile(blob storage.Blob) *file { return &file{blob: blob, unasked: []span{{0, blob.Size}}} }

// New returns a Fetcher that wants nothing.
func New(e env.Env, dir storage.FS, cfg Config) *Fetcher {
	return &Fetcher{cfg: cfg, env: e, dir: dir, jobs: storage.Jobs{Env: e}, rate: pace.NewRate(cfg.MaxBytesPerSecond)}
}

// Fetch puts files that are known to be missing at the end of the line, unless they are in it.
func (f *Fetcher) Fetch(blobs []storage.Blob) {
	known := make(map[storage.Blob]*file, len(f.files))
	for _, file := range f.files {
		known[file.blob] = file
	}
	for _, blob := range blobs {
		if known[blob] == nil {
			known[blob] = newFile(blob)
			f.files = append(f.files, known[blob])
		}
		known[blob].missing = true
	}
	f.cfg.Changed()
}

// Check reads a file through, and fetches it if it is missing or damaged. It goes ahead of
// the files given to [Fetcher.Fetch], also if it is one of them.
func (f *Fetcher) Check(blob storage.Blob) {
	wanted := newFile(blob)
	wanted.recheck = true
	if i := slices.IndexFunc(f.files, func(other *file) bool { return other.blob == blob }); i >= 0 {
		if wanted = f.files[i]; wanted.hastened {
			return
		}
		f.files = slices.Delete(f.files, i, i+1)
	}
	ahead := 0
	for ahead < len(f.files) && f.files[ahead].hastened {
		ahead++
	}
	wanted.hastened, f.files = true, slices.Insert(f.files, ahead, wanted)
}

// KeepOnly stops fetching the files that are not listed.
func (f *Fetcher) KeepOnly(listed []storage.Blob) {
	if len(f.files) == 0 {
		return
	}
	kept := make(map[storage.Blob]bool, len(listed))
	for _, blob := range listed {
		kept[blob] = true
	}
	f.remove(func(file *file) bool { return !kept[file.blob] })
}

func (f *Fetcher) remove(unwanted func(*file) bool) {
	f.files = slices.DeleteFunc(f.files, unwanted)
	f.window = slices.DeleteFunc(f.window, func(q *request) bool { return unwanted(q.file) })
	f.cfg.Changed()
}

// Missing yields each file that is known to be missing, and the rounds in which no peer supplied it.
func (f *Fetcher) Missing(yield func(blob storage.Blob, rounds int) bool) {
	for _, file := range f.files {
		if file.missing && !yield(file.blob, file.rounds) {
			return
		}
	}
}

// MissingBytes returns what is left to fetch.
func (f *Fetcher) MissingBytes() (total int64) {
	for _, file := range f.files {
		if file.missing {
			total += file.blob.Size - file.written
		}
	}
	return total
}

// ProgressAt returns when a piece last came from any peer, or the present while the wait is for
// our own disk. For a peer that has fallen silent, only its own pieces count.
func (f *Fetcher) ProgressAt(site protocol.Site) time.Duration {
	switch p, now := &f.peers[site], f.env.Now(); {
	case now < p.avoidUntil:
		return p.pieceAt
	case f.writing:
		return now
	}
	return f.pieceAt
}

// Refusals counts the times that a peer has not had a file, or has sent a bad copy.
func (f *Fetcher) Refusals(site protocol.Site) int { return f.peers[site].refusals }

// Step does what is due, and returns when to call it next. sources returns the peers that may
// be asked, the best first, and whether a majority is waiting for the files.
func (f *Fetcher) Step(sources func() (sites []protocol.Site, urgent bool)) time.Duration {
	if len(f.files) == 0 {
		return env.Never
	}
	var sites []protocol.Site
	sites, f.urgent = sources()
	now := f.env.Now()
	f.write()
	f.repeatRequests(now)
	return min(f.request(now, sites), f.probe(now))
}

// endRound deals with a file that every peer has failed.
func (f *Fetcher) endRound(i int, now time.Duration) {
	file := f.files[i]
	fruitful := file.written > file.writtenBefore
	if file.failed, file.writtenBefore = [protocol.Sites]bool{}, file.written; fruitful {
		return
	}
	if file.rounds == maxDoublings {
		f.cfg.Log.Warn("no peer has supplied a file: still asking", "file", file.blob.Name())
	}
	file.restUntil = now + firstRest<<min(file.rounds, maxDoublings)
	file.rounds, file.recheck, file.hastened = file.rounds+1, true, false
	f.files = append(slices.Delete(f.files, i, i+1), file)
	f.cfg.Changed()
}

// check looks for a file on our own disk, where an error may have passed.
func (f *Fetcher) check(wanted *file) {
	var err error
	f.checking = true
	f.jobs.Go(func() error {
		if err = storage.VerifyBlob(f.dir, wanted.blob); err == nil {
			return f.dir.Sync() // it may have only just been put there
		}
		return storage.UnlessDamaged(err)
	}, func() {
		f.checking, wanted.recheck = false, false
		switch {
		case err == nil:
			f.remove(func(other *file) bool { return other == wanted })
		case !wanted.missing && slices.Contains(f.files, wanted):
			f.cfg.Log.Error("a file is missing or damaged: asking the peers for it", "damage", err)
			wanted.missing = true
			f.cfg.Changed()
		}
	})
}

// write stores all the pieces that have come, and checks each file that they complete.
func (f *Fetcher) write() {
	if f.writing || !slices.ContainsFunc(f.window, (*request).answered) {
		return
	}
	batch := slices.DeleteFunc(slices.Clone(f.window), func(q *request) bool { return !q.answered() })
	var whole, bad []*file
	for _, q := range batch {
		if q.file.written += q.size; q.file.written == q.file.blob.Size {
			whole = append(whole, q.file)
		}
	}
	f.writing = true
	f.jobs.Go(func() (err error) {
		bad, err = store(f.dir, batch, whole)
		return err
	}, func() {
		f.writing, f.pieceAt = false, f.env.Now()
		f.window = slices.DeleteFunc(f.window, func(q *request) bool { return slices.Contains(batch, q) })
		for _, file := range bad {
			f.reject(file)
		}
		if len(whole) > len(bad) {
			f.remove(func(file *file) bool { return slices.Contains(whole, file) && !slices.Contains(bad, file) })
		}
	})
}

// store runs off the node's goroutine. It returns those of the whole files that fail their checksums.
func store(dir storage.FS, batch []*request, whole []*file) (bad []*file, err error) {
	for _, q := range batch {
		sync := q.offset/syncBytes != (q.offset+q.size)/syncBytes
		if err := storage.WritePiece(dir, q.file.blob, q.offset, q.answer.Data, sync); err != nil {
			return nil, err
		}
	}
	for _, file := range whole {
		// The pieces may have been swept away, if the file is no longer wanted.
		if err := storage.FinishBlob(dir, file.blob); errors.Is(err, storage.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			bad = append(bad, file)
		} else if err != nil {
			return nil, err
		}
	}
	if len(whole) == 0 {
		return nil, nil
	}
	return bad, dir.Sync() // or a power cut could bring back the damaged copy
}

// reject starts a file again, and tells those who sent it to check their own copies.
func (f *Fetcher) reject(file *file) {
	for site, sent := range file.senders {
		if sent {
			file.failed[site] = true
			f.peers[site].refusals++
			f.send(protocol.Site(site), &Message{Type: BadCopy, Blob: file.blob})
		}
	}
	file.unasked, file.written, file.senders = []span{{0, file.blob.Size}}, 0, [protocol.Sites]bool{}
}
