package restore_test

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
)

func (d *desk) verify() (backup.Verified, error) {
	v, err := backup.Verify(d.Context(), d.Store, d.Cluster, d.Backup.Keys, 0, func(string) {})
	return v, errors.Join(append(v.Problems, err)...)
}

// Release 1bac1a95 wrote such a store while its backup stayed on an old map.
func TestAStoreThatLacksAShardWhichItsMapNeverHadDoesNotVerify(t *testing.T) {
	d := newDesk(t).base()
	must(d.verify())
	for _, entry := range d.script.Move(0, 0, uint16(layout.Shards)) {
		d.log(home, entry)
	}
	d.ship()
	wantError[backup.Verified](t, "no log of shard-2")(d.verify())
}

func TestARetiredAuthorityAddsNothingToAStoreThatHasLeftIt(t *testing.T) {
	d := newDesk(t).base()
	d.replaceAuthority()
	must(d.verify())
	d.Next.Runs = nil
	check(d.Store.PutRecord(t.Context(), must(d.issuing().Issue(protocol.Backup, "default")), d.Next))
	d.Next.Number++
	must(d.verify())

	d.transfer(1, d.coinAt(0)).settled()
	d.ship() // with the old credential
	wantError[backup.Verified](t, "under a retired authority")(d.verify())
	wantError[restore.Plan](t, "under a retired authority")(d.Plan(t.Context(), allDestroyed))
}

// The stored map never had the third shard, to which a range went, and from which it came back.
func TestAStoreThatLacksAShardWhichCameAndWentDoesNotVerify(t *testing.T) {
	d := newDesk(t).base()
	must(d.verify())
	for _, entry := range d.script.Move(0, 0, uint16(layout.Shards)) {
		d.log(home, entry)
	}
	// A script makes only a log's first move. These entries set goal 3, of shards 0 and 1, and make move 2, of range 0 from shard 2 to 0.
	for _, entry := range []string{"0b000000000000000000000103020001010000000000000000000000000000000000000000000000000000000dbd437152fdb885", "0b00000000000000000000010000000000000102020001000102010000000000000000000000000000000000000000000000007abaef86bda0ee"} {
		d.log(home, must(hex.DecodeString(entry)))
	}
	d.Next.CurrentAt = time.Now()
	d.ship()
	wantError[backup.Verified](t, "no log of shard-2")(d.verify())
	if built := must(d.Build(t.Context(), allDestroyed, d.books(0))); !built.CurrentAt.IsZero() || !strings.Contains(strings.Join(built.Notes, ""), "no log of shard-2") {
		t.Errorf("a restore takes it to be whole up to %s, with the notes %q", built.CurrentAt, built.Notes)
	}
}

// The answer leaves before the Decide, and the shard whose vote would show that is in no map.
func TestCompleteLogsDoNotSpeakForAShardThatHasNone(t *testing.T) {
	s := newStory(t).audit()
	s.complete = []backup.Group{home, shardGroup(0), shardGroup(1)}
	for _, entry := range s.script.Move(0, 0, uint16(layout.Shards)) {
		s.log(home, entry)
	}
	p := s.transfer(1, s.coinAt(0))
	p.shares[2] = p.shares[0]
	delete(p.shares, 0)
	p.admitted().prepared(1)
	if r := s.restore(); !r.Span.Has(p.Expiry) {
		t.Errorf("payment %s is called expired, since the lost span is %v", p.id, r.Span)
	}
}

// Its coordinator decided it long before the logs end, so only what is left of it can keep its time open for claims.
func TestAnOldPaymentAtAShardThatHasNoLogIsAskedFor(t *testing.T) {
	for _, claimed := range []bool{false, true} {
		s := newStory(t).audit()
		s.complete = []backup.Group{home, shardGroup(0), shardGroup(1)}
		for _, entry := range s.script.Move(0, 0, uint16(layout.Shards)) {
			s.log(home, entry)
		}
		p := s.transfer(1, s.coinAt(0))
		p.shares[2] = p.shares[0]
		delete(p.shares, 0)
		p.admitted().prepared(1).decided(confirmed).resolved(true, 1)
		for range 5 {
			s.pass(3600)
		}
		if claimed {
			p.claimed()
		}
		if r := s.restore(); claimed && r.Redone != 1 || !claimed && (len(r.Lost) != 1 || !r.Span.Has(p.Expiry)) {
			t.Errorf("claimed %t: %+v", claimed, r.Report)
		}
	}
}
