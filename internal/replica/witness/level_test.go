package witness

import (
	"errors"
	"log/slog"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/statemachine"
)

func recordAt(site protocol.Site) *Record {
	return new(NewRecord(protocol.Node{Role: protocol.Shard, Site: site}, slog.New(slog.DiscardHandler), new(statemachine.Effects)))
}

// apply notes a result that gains a field at level 1.
func (r *Record) apply(t *testing.T, request Request, result int) {
	if err := r.Begin(request); err != nil {
		t.Fatal(err)
	}
	r.Note(func(c *wire.Codec) {
		if wire.Number(c, &result); c.Since(1) {
			c.Bools(new(true))
		}
	})
	r.Applied(request)
}

func TestTrapA1TheLogAndNotTheMapDecidesHowResultsAreHashed(t *testing.T) {
	ahead, behind := recordAt(0), recordAt(1)
	ahead.Allow(1)
	for level := range release.Level(2) {
		ahead.apply(t, Request{Level: level}, 7)
		behind.apply(t, Request{Level: level}, 7)
		loaded := recordAt(2)
		if err := wire.UnmarshalAt(level, ahead.Marshal(ahead.Code), loaded.Code); err != nil || loaded.state != behind.state || loaded.Level() != level {
			t.Errorf("at level %d the records are %+v and %+v: %v", level, loaded.state, behind.state, err)
		}
	}
}

func TestTrapA1AChangeOfLevelBearsOutNoEarlierResult(t *testing.T) {
	leader, follower := recordAt(0), recordAt(1)
	leader.Lead()
	first := leader.Propose(true)
	leader.Allow(1)
	second := leader.Propose(true)
	leader.Await(func() { t.Error("the leader acted on a result that no follower had") })
	leader.apply(t, first, 6)
	follower.apply(t, first, 7)
	leader.apply(t, second, 8)
	follower.apply(t, second, 8)
	if leader.Hear(1, follower.state); follower.Level() != 1 {
		t.Error("the level has not changed")
	}
}

func TestAGroupKeepsItsLevelWhateverALeadersMapSays(t *testing.T) {
	r := recordAt(0)
	r.apply(t, Request{Level: 1}, 7)
	if r.Lead(); r.Propose(false).Level != 1 || r.Propose(true).Level != 1 {
		t.Error("the leader writes the old format")
	}
	if r.Begin(Request{}) == nil {
		t.Error("an entry of the old format is taken")
	}
}

func TestAnUnknownFormatIsToldFromAChangedByte(t *testing.T) {
	for first := range 256 {
		known := first >= wire.BaseFormat && first <= wire.BaseFormat+int(release.Newest)
		written := Encode(0, func(c *wire.Codec) { c.Fixed([]byte{byte(first), 0, 0, 0, 0}) })
		if err := Decode(written, new(Request).Code); known && err != nil || !known && !errors.Is(err, wire.ErrVersion) {
			t.Errorf("an entry of format %d gave %v", first, err)
		}
		changed := Encode(0, new(Request).Code)
		if changed[0] = byte(first); first != wire.BaseFormat && Decode(changed, new(Request).Code) != errChecksum {
			t.Errorf("a change of the first byte to %d went unseen", first)
		}
	}
}
