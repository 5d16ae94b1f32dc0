package restore

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// survivorsOf returns proven founders, one for each log. A log has a digit for each entry's term, and a bar after those that are known to be committed.
func survivorsOf(logs ...string) (all []*Survivor) {
	for site, log := range logs {
		s := &Survivor{Node: protocol.Node{Role: protocol.Shard, Site: protocol.Site(site)}, Log: storage.Run{After: storage.Origin}}
		for _, term := range strings.ReplaceAll(log, "|", "") {
			s.Log.Entries = append(s.Log.Entries, storage.Entry{Term: uint64(term - '0')})
		}
		s.Remains = &replica.Remains{
			ID: peers.FoundingID(s.Node.Site), Since: storage.Origin, Committed: uint64(1 + strings.Index(log, "|")), Last: s.Log.Last(), Members: []peers.Members{peers.FoundingMembers()},
		}
		all = append(all, s)
	}
	return all
}

func TestTrapB19ALogIsCompleteOnlyIfItCouldHaveBeenElected(t *testing.T) {
	rebooted := func(all []*Survivor) {
		for _, s := range all {
			s.Since = storage.Position{}
		}
	}
	three, five := []string{"1|11", "11|", "|1"}, []string{"1|11", "11|", "|1", "|", "|"}
	for name, test := range map[string]struct {
		logs     []string
		change   func([]*Survivor)
		vouched  protocol.SiteSet
		complete bool
	}{
		"three":                   {logs: three, complete: true},
		"two":                     {logs: three[:2]},
		"three after a reboot":    {logs: three, change: rebooted},
		"and the word":            {logs: three, change: rebooted, vouched: 0b111, complete: true},
		"the word for one barred": {logs: three, change: func(all []*Survivor) { all[2].Barred = true }, vouched: 0b111},
		"four after a reboot":     {logs: five[:4], change: rebooted},
		"five after a reboot":     {logs: five, change: rebooted, complete: true},
		"five with three barred":  {logs: five, change: func(all []*Survivor) { all[2].Barred, all[3].Barred, all[4].Barred = true, true, true }},
		"one that a clone has fenced": {logs: three, change: func(all []*Survivor) {
			all[0].Nonces = peers.Nonces{{ID: all[2].ID, Incarnation: 3, At: all[0].Last}}
		}},
		"half of a joint configuration": {logs: three, change: func(all []*Survivor) {
			m := &all[0].Members[0]
			m.Outgoing, m.Voters[2] = m.Voters, peers.NewID(9, 2)
		}},
	} {
		survivors := survivorsOf(test.logs...)
		if test.change != nil {
			test.change(survivors)
		}
		tail, err := TailOf(storage.Origin, survivors, test.vouched)
		if want := map[bool]int{true: 3, false: 2}[test.complete]; err != nil || tail.Complete != test.complete || len(tail.Entries) != want {
			t.Errorf("%s: the tail is %+v (%v), want %d entries", name, tail, err, want)
		}
	}
}

func TestTrapB20OneSurvivorsWordIsShownAndCannotUndoACommit(t *testing.T) {
	if tail, err := TailOf(storage.Origin, survivorsOf("1|1", "1|1", "1|199"), 0); err != nil || tail.BorneOut != 2 || len(tail.Entries) != 4 || tail.Keeper.Site != 2 {
		t.Errorf("the tail is %+v: %v", tail, err)
	}
	altered := survivorsOf("1|1", "1|1", "1|11")
	altered[2].Log.Entries[1].Data = []byte{1}
	for _, survivors := range [][]*Survivor{survivorsOf("11|", "1|1", "1|99"), survivorsOf("11|", "199|"), altered} {
		if tail, err := TailOf(storage.Origin, survivors, 0); err == nil {
			t.Errorf("a forged log gives the tail %+v", tail)
		}
	}
	if tail, err := TailOf(storage.Position{Index: 3, Term: 2}, survivorsOf("111|", "111|", "111|"), 0); err == nil {
		t.Errorf("logs that do not extend the store's give the tail %+v", tail)
	}
}

func TestTrapB18BothHostsOfAMovingReplicaMustBeRetired(t *testing.T) {
	node, group := protocol.Node{Role: protocol.Shard}, []backup.Group{{Role: protocol.Shard}}
	m := &clustermap.Map{Nodes: map[protocol.Node]clustermap.Endpoint{node: {Generation: 3}}}
	m.Jobs = []*clustermap.Job{{Nodes: []protocol.Node{node}, To: map[protocol.Node]clustermap.Endpoint{node: {Generation: 5}}}}
	destroyed := &Nodes{Sites: 0b110, Named: []protocol.Node{{Role: protocol.Map}}}
	var records []*record
	for _, generation := range []uint64{0, 3, 5} {
		records = append(records, &record{node: node, generation: generation})
		if left := unfenced(m, group, records, destroyed); (len(left) == 0) != (generation == 5) {
			t.Errorf("with generations up to %d retired, %v are left", generation, left)
		}
	}
	if left := unfenced(m, append(slices.Clip(group), backup.Group{Role: protocol.Shard, Number: 7}), records, destroyed); len(left) != 1 {
		t.Errorf("with a group that only a log knows of, %v are left", left)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add([]byte(`{"testament":{"format":1},"certificate":"AA==","signature":"AA=="}` + "\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := parseRecord(bytes.NewReader(text), pki.Trust{}); err == nil {
			t.Error("a record that no node has signed is taken")
		}
	})
}
