package restore

import (
	"bytes"
	"fmt"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A Survivor is a retired replica whose log can be read.
type Survivor struct {
	Node protocol.Node
	*replica.Remains
	// Log ends at Last, and reaches back to the end of the backup's if the replica has kept that much.
	Log storage.Run
}

// after returns the survivor's entries after a position, and whether its log has that.
func (s *Survivor) after(at storage.Position) (_ []storage.Entry, leadsOn bool) {
	if at.Index < s.Log.After.Index || at.Index > s.Log.Last().Index {
		return nil, false
	}
	_, rest := s.Log.Cut(int(at.Index - s.Log.After.Index))
	if rest.After != at {
		return nil, false
	}
	return rest.Entries, true
}

// committedAfter returns how many of those it knows to be committed.
func (s *Survivor) committedAfter(at storage.Position) int {
	entries, _ := s.after(at)
	return int(min(max(s.Committed, at.Index)-at.Index, uint64(len(entries))))
}

// TailOf returns what a group's survivors add to a log that the backup has up to a position. If they could have elected a leader,
// that one's log is complete, and all of it counts. Otherwise only entries that are known to be committed do.
func TailOf(stored storage.Position, survivors []*Survivor, vouched protocol.SiteSet) (t Tail, _ error) {
	var voters []*replica.Remains
	for _, s := range survivors {
		voters = append(voters, s.Remains)
	}
	var keeper *Survivor
	for _, s := range survivors {
		entries, leadsOn := s.after(stored)
		switch {
		case !leadsOn && s.Committed >= stored.Index && s.Log.After.Index <= stored.Index:
			return t, fmt.Errorf("%s has committed another entry %d than the backup has: it is faulty or stolen, so distrust it", s.Node, stored.Index)
		case !leadsOn:
		case s.CouldBeElected(voters, func(id peers.ID) bool { return vouched.Has(id.Site()) }):
			if !t.Complete || keeper.Last.Before(s.Last) {
				keeper, t = s, Tail{Entries: entries, Keeper: s.Node, Complete: true}
			}
		case !t.Complete && s.committedAfter(stored) > len(t.Entries):
			keeper, t = s, Tail{Entries: entries[:s.committedAfter(stored)], Keeper: s.Node}
		}
	}
	for _, s := range survivors {
		entries, _ := s.after(stored)
		same := 0
		for same < min(len(entries), len(t.Entries)) && equal(entries[same], t.Entries[same]) {
			same++
		}
		forks := same < min(len(entries), len(t.Entries)) && entries[same].Term == t.Entries[same].Term // one leader has one log
		if forks || same < s.committedAfter(stored) || t.Complete && s.Committed > keeper.Last.Index {
			return t, fmt.Errorf("the logs of %s and %s differ after entry %d: one of them is faulty or stolen, so distrust it", s.Node, t.Keeper, stored.Index+uint64(same))
		}
		if s.Node.Site != t.Keeper.Site {
			t.BorneOut = max(t.BorneOut, same)
		}
	}
	return t, nil
}

func equal(a, b storage.Entry) bool {
	return a.Term == b.Term && a.Kind == b.Kind && bytes.Equal(a.Data, b.Data)
}
