package directory

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/source"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/transfer"
)

// A download is what is being fetched from the peers, and from which. The directory decides what it needs, and what to do with it.
type download struct {
	cfg   *Config
	peers *group

	fetcher *transfer.Fetcher
	chooser source.Chooser
	copy    copying
	missing missing
}

func (d *download) init(e env.Env, dir storage.FS, cfg *Config, ps *group, refetch func(storage.Blob)) {
	d.cfg, d.peers = cfg, ps
	d.fetcher = transfer.New(e, dir, transfer.Config{
		Self: cfg.Self, Log: cfg.Log, PieceBytes: cfg.ChunkBytes, MaxBytesPerSecond: cfg.TransferBytesPerSecond,
		LeastBytesPerSecond: cfg.Table.CatchUpRate,

		Changed: func() { d.missing = sumUpMissing(d.fetcher, cfg.Archived) }, Suspect: refetch,
		Silent: func(host protocol.Host) {
			d.chooser.FellSilent(host)
			if !d.copy.active && host == d.chooser.Source() { // the source of a checkpoint is given longer; see keepSource
				d.chooser.Fail()
			}
		},
		Received: func(from protocol.Host, bytes int) {
			d.chooser.Received(from, bytes)
			d.copy.fetchedBytes += int64(bytes)
		},
	})
}

// missing sums up the blobs that are known to be missing or damaged.
type missing struct {
	any    bool
	needed bool // one is not of the archive
	rounds int  // the most in which no peer has supplied such a one
	stale  bool // one of the archive has gone unsupplied since the last save

	expected bool // the peers may well supply one, since they have yet to be asked for it maxFetchRounds times
}

func sumUpMissing(fetcher *transfer.Fetcher, archived func(storage.Blob) bool) (m missing) {
	for blob, rounds := range fetcher.Missing {
		m.any, m.expected = true, m.expected || rounds < maxFetchRounds
		if !archived(blob) {
			m.needed, m.rounds = true, max(m.rounds, rounds)
		} else if rounds > 0 {
			m.stale = true
		}
	}
	return m
}

// copying is the state of fetching a peer's checkpoint. The source goes on making checkpoints, and keeps
// this one only while it has room to spare. Blobs are fetched newest first, since those last longest. When
// one is gone, the next round takes the source's newer checkpoint and fetches only what that
// adds, so the rounds get shorter.
type copying struct {
	active       bool
	fetchedBytes int64         // from this source
	firstAt      time.Duration // when the source was chosen, or made its first offer
	progressAt   time.Duration // the same, or when it last kept us busy
	aloneAt      time.Duration // when we last had no other source at hand that answered promptly
	offered      bool          // further offers are no progress
	slowLinks    bool          // our round trips to every majority have been long, at some time since the source was chosen
	askAt        time.Duration // for an offer
	wantsCheck   bool          // an offer has been declined, because it was not confirmed

	next      *offer        // has been offered
	current   *offer        // is being fetched
	refusals  int           // by the source, before this round
	begunAt   time.Duration // of this round
	lastRound time.Duration // how long the one before took; 0 if there was none
}

// blobs lists those of the checkpoint that is being fetched.
func (c *copying) blobs() []storage.Blob {
	if c.current == nil {
		return nil
	}
	return c.current.blobs
}

func (cfg *Config) work(awaited bool, leftBytes, stakeBytes int64) source.Work {
	hoped := cfg.TransferBytesPerSecond
	if !awaited {
		hoped /= spareShare
	}
	return source.Work{LeftBytes: leftBytes, StakeBytes: stakeBytes, HopedBytesPerSecond: hoped, Awaited: awaited}
}

// order lists the peers to ask for a blob. While a checkpoint is copied, keepSource chooses the first.
func (d *download) order(now time.Duration, candidates []source.Candidate, urgent bool) []protocol.Host {
	if !d.copy.active {
		d.chooser.Choose(now, candidates, d.cfg.work(urgent, d.fetcher.MissingBytes(), 0))
	}
	return d.chooser.Order(candidates)
}

func (d *download) forgetSources() { d.chooser = source.Chooser{} }

// keepSource begins a copy, if none is under way. It times the source's silence, lets the chooser change it, and reports whether there is one now.
func (d *download) keepSource(now time.Duration, s RaftState, own *opened, reached []source.Candidate, awaited bool) bool {
	if !d.copy.active {
		d.copy = copying{active: true}
		d.chooser.Take(now, source.None)
	}
	c, was := &d.copy, d.chooser.Source()
	candidates := slices.DeleteFunc(reached, func(k source.Candidate) bool { return !offers(d.peers.at(k.Host), max(s.Needs, own.logBase.Index)) })
	for i, k := range candidates {
		p := d.peers.at(k.Host)
		// A checkpoint that has to be saved for us cannot be confirmed while nothing commits.
		candidates[i].Reserve = k.Reserve || awaited && k.Host != was && p.Saved < leastUseful(p, own.logBase, s)
		// The checkpoint itself may fill a link until it loses frames, and would do so at the next source too. So its speed decides.
		sending := k.Host == was && c.fetchedBytes > 0 && p.RestartedAt < c.firstAt
		candidates[i].Lossy = k.Lossy && !sending
	}
	if was != source.None {
		p := d.peers.at(was)
		c.progressAt = max(c.progressAt, d.fetcher.ProgressAt(was))
		patience := min(c.progressAt-c.firstAt, maxExtraWait)
		// The source's own slow link may be what gives us slack. That is no reason to wait for it beside a quick one.
		quick := func(k source.Candidate) bool {
			return k.Host != was && !k.Reserve && !k.Lossy && !d.chooser.Failed(k) && now-d.peers.at(k.Host).AnsweredAt < source.Silence
		}
		if d.cfg.Slack() == 0 || !slices.ContainsFunc(candidates, quick) {
			c.aloneAt = now
		}
		passedBy := now-max(c.progressAt, c.aloneAt) >= patience+answersAwaited*source.Silence
		if c.slowLinks = c.slowLinks || d.cfg.Slack() > 0; c.slowLinks {
			patience = min(c.progressAt-c.firstAt, maxSlowLinksWait)
		}
		if reachable(p, now) {
			patience += answersAwaited * (d.chooser.Patience(candidates) + d.cfg.Slack())
		} else { // it may be our own link that holds up its heartbeats
			patience += min(answersAwaited*d.cfg.Slack(), maxExtraWait)
		}
		withdrawn := fresh(p, now) && !p.Serves
		if now-c.progressAt >= patience || passedBy {
			d.chooser.Fail()
		} else if !reachable(p, now) && !withdrawn { // it may be back soon, but its speed is judged as any other's
			candidates = slices.Insert(candidates, 0, source.Candidate{Host: was})
		}
	} else if d.peers.bestUnheard(now, own.openedAt, d.cfg.Arriving()) {
		return false
	}
	// Once chosen, a source has at least its offer at stake.
	if d.chooser.Choose(now, candidates, d.cfg.work(awaited, d.fetcher.MissingBytes(), c.fetchedBytes+1)) || d.chooser.Source() == source.None {
		if was != source.None {
			d.fetcher.Withdraw(was)
		}
		*c = copying{active: true, firstAt: now, progressAt: now}
		if next := d.chooser.Source(); next != source.None {
			d.cfg.Log.Info("fetching a checkpoint", "from", next.String(), "at_least", leastUseful(d.peers.at(next), own.logBase, s))
		}
	}
	return d.chooser.Source() != source.None
}

// takeOffer notes our source's offer, if it has anything that the present round does not.
func (d *download) takeOffer(now time.Duration, from protocol.Host, m *offer) {
	c := &d.copy
	if c.active && from == d.chooser.Source() && (c.current == nil || m.at.Index >= c.current.at.Index && !slices.Equal(m.blobs, c.current.blobs)) {
		c.next = m
		if !c.offered {
			c.offered, c.firstAt, c.progressAt = true, c.firstAt+now-c.progressAt, now
		}
	}
}

// endCopy gives up any copy of a checkpoint, and goes on fetching only our own blobs.
func (d *download) endCopy(own []storage.Blob) {
	c := &d.copy
	if c.current != nil {
		d.fetcher.KeepOnly(own)
	}
	if c.active && c.fetchedBytes == 0 { // the need lapses in each election, and a source that sent nothing must not be first again
		d.chooser.Fail()
	} else if c.active {
		d.forgetSources()
	}
	*c = copying{}
}
