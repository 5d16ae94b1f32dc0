package consensus

import (
	"errors"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A supplier answers the pulls of peers that are behind.
type supplier struct {
	*Config
	log    *storage.Log
	served [protocol.Hosts]served
}

type served struct {
	last    Pull
	at      time.Duration
	reading bool
}

// serve answers a pull with entries that we know to be the leader's, or to be committed.
func (c *supplier) serve(at logState, p *peers.Peer, m *Pull) {
	s := &c.served[p.Host]
	through, leader := at.shared(), at.leader
	if m.Committed || leader == 0 || m.Term != at.term {
		through, leader = at.commit, 0
	} else if at.leads() {
		through = at.tail.lastIndex()
	}
	repeated := s.last == *m && c.Table.Now-s.at < pullPause/2 // the network sent it twice
	if m.After > through || s.reading || repeated {
		return
	}
	s.last, s.at = *m, c.Table.Now
	maxBytes, header := min(m.MaxBytes, c.pullBytes()), Entries{Leader: leader, Term: at.term, Commit: at.commit, Asked: m.After}
	if m.After >= at.tail.base.Index {
		after := m.After
		if at.tail.has(m.Last) {
			after = max(after, min(m.Last.Index, through))
		}
		c.send(p.Host, header, runOf(at.tail.at(after), at.tail.slice(after, through, uint64(maxBytes))), through)
		return
	}
	// Only applied entries are read from the disk, since those cannot change meanwhile.
	// We must not stop where the tail begins: by the time they arrive it has moved on.
	var run storage.Run
	var err error
	s.reading = true
	c.Spawn(func() error {
		run, err = c.log.Read(m.After, at.applied, int64(maxBytes))
		if errors.Is(err, storage.ErrCompacted) || errors.Is(err, storage.ErrDamaged) {
			return nil // our next heartbeat shows where the log now begins
		}
		return err
	}, func() {
		s.reading = false
		if err == nil {
			c.send(p.Host, header, run, through)
		}
	})
}

// send cuts a run into messages. The part of our log that we may send ends at through.
func (c *supplier) send(to protocol.Host, header Entries, run storage.Run, through uint64) {
	header.End = run.Last().Index
	frameBytes := min(runBytes(run)/leastFrames+1, c.ChunkBytes)
	for more := true; more; {
		count := 0
		for size := 0; count < len(run.Entries) && size < frameBytes; count++ {
			size += entryOverheadBytes + len(run.Entries[count].Data)
		}
		e := header
		e.Run, run = run.Cut(count)
		switch more = len(run.Entries) > 0; {
		case more:
			e.Part = More
		case e.Run.Last().Index < through:
			e.Part = LastOfPull
		default:
			e.Part = LastOfLog
		}
		c.Send(to, &e)
	}
}

func runBytes(run storage.Run) (bytes int) {
	for _, entry := range run.Entries {
		bytes += entryOverheadBytes + len(entry.Data)
	}
	return bytes
}
