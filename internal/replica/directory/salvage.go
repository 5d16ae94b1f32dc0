package directory

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A salvage gathers the entries between the checkpoint and the damage after which the log begins. It is for when no
// peer has a state to give, as when each has damage of its own. It works backwards from the log's first position, and
// asks each site in turn, ours too. A position names its entry and all before it, so it does not matter who supplies which.
type salvage struct {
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

func (s *salvage) complete() bool { return len(s.run.Entries) > 0 && s.run.After == s.after }

// beginSalvage keeps what has been gathered, if that is still what the log lacks.
func (d *Directory) beginSalvage() {
	if d.salvage.after != d.manifest.at || d.salvage.run.Last() != d.logBase {
		d.salvage = salvage{after: d.manifest.at, run: storage.Run{After: d.logBase}}
	}
}

func (d *Directory) stepSalvage(now time.Duration) {
	s := &d.salvage
	if d.state != unusable && d.state != opening {
		*s = salvage{}
	}
	if s.run.After.Index <= s.after.Index || now < s.askAt {
		return
	}
	s.site, s.askAt = (s.site+1)%protocol.Sites, now+retryOpen
	d.askForSalvage()
}

func (d *Directory) askForSalvage() {
	s := &d.salvage
	request := &SalvageRequest{After: s.after.Index, Through: s.run.After}
	if host := protocol.Host(s.site); s.site == d.cfg.Self.Site {
		d.Supply(host, request, d.TakeSalvaged)
	} else {
		d.host.AskForSalvage(host, request)
	}
}

// Supply answers a request from what the log's files hold, if they hold any of it. A host has one read under way at most.
func (d *Directory) Supply(to protocol.Host, m *SalvageRequest, answer func(*Salvaged)) {
	if d.supplying[to] {
		return
	}
	d.supplying[to] = true
	owner, found := d.manifest.logOwner(), new(Salvaged)
	d.env.Go(func() { found.Run = storage.Salvage(d.fs, owner, m.After, m.Through, d.cfg.ChunkBytes) }, func() {
		if d.supplying[to] = false; len(found.Run.Entries) > 0 {
			answer(found)
		}
	})
}

// TakeSalvaged takes entries that lead up to those which have been gathered, and asks the same site for more.
func (d *Directory) TakeSalvaged(m *Salvaged) {
	s := &d.salvage
	if len(m.Run.Entries) == 0 || m.Run.Last() != s.run.After || m.Run.After.Index < s.after.Index {
		return
	}
	s.run = storage.Run{After: m.Run.After, Entries: slices.Concat(m.Run.Entries, s.run.Entries)}
	if s.run.After.Index > s.after.Index {
		s.askAt = d.env.Now() + retryOpen
		d.askForSalvage()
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
