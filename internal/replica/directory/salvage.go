package directory

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A Salvage gathers the entries between the checkpoint and the damage after which the log begins. It is for when no
// peer has a state to give, as when each has damage of its own. It works backwards from the log's first position, and
// asks each site in turn, ours too. A position names its entry and all before it, so it does not matter who supplies which.
type Salvage struct {
	cfg  *Config
	env  env.Env
	fs   storage.FS
	host Host

	supplying [protocol.Hosts]bool

	after storage.Position // the checkpoint's
	run   storage.Run      // ends where the log begins
	site  protocol.Site    // that is being asked
	askAt time.Duration
}

// A SalvageRequest asks for the latest of the entries after an index and up to a position.
type SalvageRequest struct {
	After   uint64
	Through storage.Position
}

// Code writes or reads the request.
func (m *SalvageRequest) Code(c *wire.Codec, _ protocol.Site) {
	storage.CodeCounters(c, &m.After)
	m.Through.Code(c)
}

// Salvaged answers a [SalvageRequest].
type Salvaged struct{ Run storage.Run }

// Code writes or reads the answer.
func (m *Salvaged) Code(c *wire.Codec, _ protocol.Site) { m.Run.Code(c) }

// gathered returns the entries once they lead all the way back to the checkpoint, and else none.
func (s *Salvage) gathered() storage.Run {
	if s.run.After != s.after {
		return storage.Run{}
	}
	return s.run
}

// want says which entries the log lacks. What has been gathered is kept if it is a part of those.
func (s *Salvage) want(after, through storage.Position) {
	if s.after != after || s.run.Last() != through {
		s.after, s.run = after, storage.Run{After: through}
	}
}

func (s *Salvage) stop() { s.after, s.run = storage.Position{}, storage.Run{} }

func (s *Salvage) step(now time.Duration) {
	if now >= s.askAt && s.run.After.Index > s.after.Index {
		s.site = (s.site + 1) % protocol.Sites
		s.ask()
	}
}

func (s *Salvage) ask() {
	s.askAt = s.env.Now() + retryOpen
	request := &SalvageRequest{After: s.after.Index, Through: s.run.After}
	if host := protocol.Host(s.site); s.site == s.cfg.Self.Site {
		s.Supply(host, request, s.Take)
	} else {
		s.host.AskForSalvage(host, request)
	}
}

// Supply answers a request from what the log's files hold, if they hold any of it. A host has one read under way at most.
func (s *Salvage) Supply(to protocol.Host, m *SalvageRequest, answer func(*Salvaged)) {
	if s.supplying[to] {
		return
	}
	s.supplying[to] = true
	found := new(Salvaged)
	s.env.Go(func() {
		if own, err := readManifest(s.fs); err == nil { // the directory may never have opened, if the end of its log is lost
			found.Run = storage.Salvage(s.fs, own.logOwner(), m.After, m.Through, s.cfg.ChunkBytes)
		}
	}, func() {
		if s.supplying[to] = false; len(found.Run.Entries) > 0 {
			answer(found)
		}
	})
}

// Take takes entries that lead up to those which have been gathered, and asks the same site for more.
func (s *Salvage) Take(m *Salvaged) {
	if len(m.Run.Entries) == 0 || m.Run.Last() != s.run.After || m.Run.After.Index < s.after.Index {
		return
	}
	s.run = storage.Run{After: m.Run.After, Entries: slices.Concat(m.Run.Entries, s.run.Entries)}
	if s.run.After.Index > s.after.Index {
		s.ask()
	}
}

// prepend makes the log begin with a run, if that leads from the checkpoint to where the log begins now. It then opens the directory again.
func prepend(dir storage.FS, cfg Config, c Contents, run storage.Run) (Contents, error) {
	if len(run.Entries) == 0 || run.After != c.manifest.at || run.Last() != c.Tail.After || c.Log.Bytes() > storage.MaxRewriteBytes {
		return c, nil
	}
	err := c.Log.Rewrite(storage.Run{After: run.After, Entries: slices.Concat(run.Entries, c.Tail.Entries)})
	if c.Log.Close(); err != nil {
		return Contents{}, err
	}
	cfg.Log.Info("mended the log with entries from the peers' logs", "after", run.After.Index, "through", run.Last().Index)
	return read(dir, cfg)
}
