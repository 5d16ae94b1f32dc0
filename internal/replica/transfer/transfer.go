// Package transfer is the one way in which a replica gets a blob from its peers, whether the
// blob is part of a peer's checkpoint, of the archive, or has been found damaged.
//
// A [storage.Blob] is a file that is named by its content. So any peer's copy will do, and
// a blob is in place only once it has passed its checksum and is durable.
//
// There is one rule for retrying. A blob is asked of the first peer, in the order that package source gives, that has not yet failed
// it. A peer fails a blob by not having it, by sending a bad copy, or by falling silent. When
// all have failed, a round has ended, and the next begins. If nothing of the blob came in that
// round, it first goes to the back of the line and rests, and is looked for on our own disk.
// What has arrived of it is kept.
// No blob is ever given up, since its last holder may only be away.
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
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/source"
	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// A blob rests for firstRest after its first round, and twice as long after each of the next few.
	firstRest    = source.Silence
	maxDoublings = 3
	// syncBytes is how much of a blob is written between syncs, so that it never
	// reaches the device all at once, ahead of the log.
	syncBytes = 4 << 20
)

func backoff(first time.Duration, rounds int) time.Duration {
	return timing.Backoff(first, first<<maxDoublings, rounds)
}

// A Config says whose blobs are fetched, and how.
type Config struct {
	Self protocol.Node
	Log  *slog.Logger
	// PieceBytes bounds what is asked for in one request.
	PieceBytes int
	// MaxBytesPerSecond bounds the rate, however idle the network is.
	MaxBytesPerSecond int
	// LeastBytesPerSecond returns the rate that is needed to catch up, however busy the network seems.
	LeastBytesPerSecond func() int
	// Changed is called when [Fetcher.Missing] would yield something else.
	Changed func()
	// Suspect is called with a blob that a peer wanted, and that we could not supply.
	Suspect func(storage.Blob)
	// Silent is called with a peer that has twice left a request unanswered.
	Silent func(protocol.Host)
	// Received is called with the size of each piece that comes.
	Received func(from protocol.Host, bytes int)
}

// A Fetcher fetches blobs from the other replicas of its group, and serves them theirs.
type Fetcher struct {
	cfg  Config
	env  env.Env
	dir  storage.FS
	jobs storage.Jobs

	downloads []*download // in the order of fetching
	window    []*request  // asked for, and not yet written
	peers     [protocol.Hosts]pipe
	rate      pace.Rate
	urgent    bool
	slack     time.Duration
	pieceAt   time.Duration // when the last piece came
	probeAt   time.Duration

	checking, writing bool
	reads             int // for peers
}

// A download is a blob that is wanted.
type download struct {
	blob          storage.Blob
	missing       bool   // for certain; otherwise it is only suspect
	recheck       bool   // our own disk is to be tried next
	prioritized   bool   // it has been moved ahead of the rest
	unasked       []span // what is yet to be requested
	written       int64
	writtenBefore int64 // this round began

	senders, failed [protocol.Hosts]bool // who has sent part of it, and who has failed it in this round
	rounds          int                  // in which nothing came
	restUntil       time.Duration
}

type span struct{ offset, size int64 }

func newDownload(blob storage.Blob) *download {
	return &download{blob: blob, unasked: []span{{0, blob.Size}}}
}

// New returns a Fetcher that wants nothing.
func New(e env.Env, dir storage.FS, cfg Config) *Fetcher {
	return &Fetcher{cfg: cfg, env: e, dir: dir, jobs: storage.Jobs{Env: e}, rate: pace.NewRate(cfg.MaxBytesPerSecond)}
}

// Fetch puts blobs that are known to be missing at the end of the line, unless they are in it.
func (f *Fetcher) Fetch(blobs []storage.Blob) {
	known := make(map[storage.Blob]*download, len(f.downloads))
	for _, download := range f.downloads {
		known[download.blob] = download
	}
	for _, blob := range blobs {
		if known[blob] == nil {
			known[blob] = newDownload(blob)
			f.downloads = append(f.downloads, known[blob])
		}
		known[blob].missing = true
	}
	f.cfg.Changed()
}

// Check reads a blob through, and fetches it if it is missing or damaged. It goes ahead of
// the blobs given to [Fetcher.Fetch], also if it is one of them.
func (f *Fetcher) Check(blob storage.Blob) {
	wanted := newDownload(blob)
	wanted.recheck = true
	if i := slices.IndexFunc(f.downloads, func(other *download) bool { return other.blob == blob }); i >= 0 {
		if wanted = f.downloads[i]; wanted.prioritized {
			return
		}
		f.downloads = slices.Delete(f.downloads, i, i+1)
	}
	ahead := 0
	for ahead < len(f.downloads) && f.downloads[ahead].prioritized {
		ahead++
	}
	wanted.prioritized, f.downloads = true, slices.Insert(f.downloads, ahead, wanted)
}

// KeepOnly stops fetching the blobs that are not listed.
func (f *Fetcher) KeepOnly(listed []storage.Blob) {
	if len(f.downloads) == 0 {
		return
	}
	kept := make(map[storage.Blob]bool, len(listed))
	for _, blob := range listed {
		kept[blob] = true
	}
	f.remove(func(download *download) bool { return !kept[download.blob] })
}

func (f *Fetcher) remove(unwanted func(*download) bool) {
	f.downloads = slices.DeleteFunc(f.downloads, unwanted)
	f.window = slices.DeleteFunc(f.window, func(q *request) bool { return unwanted(q.download) })
	f.cfg.Changed()
}

// Missing yields each blob that is known to be missing, and the rounds in which no peer supplied it.
func (f *Fetcher) Missing(yield func(blob storage.Blob, rounds int) bool) {
	for _, download := range f.downloads {
		if download.missing && !yield(download.blob, download.rounds) {
			return
		}
	}
}

// MissingBytes returns what is left to fetch.
func (f *Fetcher) MissingBytes() (total int64) {
	for _, download := range f.downloads {
		if download.missing {
			total += download.blob.Size - download.written
		}
	}
	return total
}

// ProgressAt returns when a piece last came from any peer, or the present while the wait is for
// our own disk. For a peer that has fallen silent, only its own pieces count.
func (f *Fetcher) ProgressAt(host protocol.Host) time.Duration {
	switch p, now := &f.peers[host], f.env.Now(); {
	case p.silent:
		return p.pieceAt
	case f.writing:
		return now
	}
	return f.pieceAt
}

// Refusals counts the times that a peer has not had a blob, or has sent a bad copy.
func (f *Fetcher) Refusals(host protocol.Host) int { return f.peers[host].refusals }

// SetSlack says by how much a slow network lengthens the wait for an answer.
func (f *Fetcher) SetSlack(slack time.Duration) { f.slack = slack }

// Step does what is due, and returns when to call it next. sources returns the peers that may
// be asked, the best first, and whether a majority is waiting for the blobs.
func (f *Fetcher) Step(sources func() (hosts []protocol.Host, urgent bool)) time.Duration {
	if len(f.downloads) == 0 {
		return env.Never
	}
	now := f.env.Now()
	f.repeatRequests(now)
	var hosts []protocol.Host
	hosts, f.urgent = sources()
	f.write()
	return min(f.request(now, hosts), f.probe(now))
}

// endRound deals with a blob that every peer has failed.
func (f *Fetcher) endRound(i int, now time.Duration) {
	download := f.downloads[i]
	fruitful := download.written > download.writtenBefore
	if download.failed, download.writtenBefore = [protocol.Hosts]bool{}, download.written; fruitful {
		return
	}
	if download.rounds == maxDoublings {
		f.cfg.Log.Warn("no peer has supplied a file: still asking", "file", download.blob.Name())
	}
	download.restUntil = now + backoff(firstRest, download.rounds)
	download.rounds, download.recheck, download.prioritized = download.rounds+1, true, false
	f.downloads = append(slices.Delete(f.downloads, i, i+1), download)
	f.cfg.Changed()
}

// check looks for a blob on our own disk, where an error may have passed.
func (f *Fetcher) check(wanted *download) {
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
		case err == nil, errors.Is(err, storage.ErrAway): // which a copy would not mend
			f.remove(func(other *download) bool { return other == wanted })
		case !wanted.missing && slices.Contains(f.downloads, wanted):
			f.cfg.Log.Error("a file is missing or damaged: asking the peers for it", "damage", err)
			wanted.missing = true
			f.cfg.Changed()
		}
	})
}

// write stores all the pieces that have come, and checks each blob that they complete.
func (f *Fetcher) write() {
	if f.writing || !slices.ContainsFunc(f.window, (*request).answered) {
		return
	}
	batch := slices.DeleteFunc(slices.Clone(f.window), func(q *request) bool { return !q.answered() })
	var whole, bad []*download
	for _, q := range batch {
		if q.download.written += q.size; q.download.written == q.download.blob.Size {
			whole = append(whole, q.download)
		}
	}
	f.writing = true
	f.jobs.Go(func() (err error) {
		bad, err = store(f.dir, batch, whole)
		return err
	}, func() {
		f.writing, f.pieceAt = false, f.env.Now()
		f.window = slices.DeleteFunc(f.window, func(q *request) bool { return slices.Contains(batch, q) })
		for _, download := range bad {
			f.reject(download)
		}
		if len(whole) > len(bad) {
			f.remove(func(download *download) bool {
				return slices.Contains(whole, download) && !slices.Contains(bad, download)
			})
		}
	})
}

// store runs off the node's goroutine. It returns those of the whole blobs that fail their checksums.
func store(dir storage.FS, batch []*request, whole []*download) (bad []*download, err error) {
	for _, q := range batch {
		sync := q.offset/syncBytes != (q.offset+q.size)/syncBytes
		if err := storage.WritePiece(dir, q.download.blob, q.offset, q.answer.Data, sync); err != nil {
			return nil, err
		}
	}
	for _, download := range whole {
		// The pieces may have been swept away, if the blob is no longer wanted.
		if err := storage.FinishBlob(dir, download.blob); errors.Is(err, storage.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			bad = append(bad, download)
		} else if err != nil {
			return nil, err
		}
	}
	if len(whole) == 0 {
		return nil, nil
	}
	return bad, dir.Sync() // or a power cut could bring back the damaged copy
}

// reject starts a blob again, and tells those who sent it to check their own copies.
func (f *Fetcher) reject(download *download) {
	for host, sent := range download.senders {
		if sent {
			download.failed[host] = true
			f.peers[host].refusals++
			f.send(protocol.Host(host), &Message{Type: BadCopy, Blob: download.blob})
		}
	}
	download.unasked, download.written, download.senders = []span{{0, download.blob.Size}}, 0, [protocol.Hosts]bool{}
}
