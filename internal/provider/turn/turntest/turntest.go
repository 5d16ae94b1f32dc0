// Package turntest keeps stores' turns for a cluster in memory.
package turntest

import (
	"context"
	"sync"

	"kestrel.example/kestrel/internal/provider/turn"
)

// Turns has a cluster's method Advance, with the real one's rules. Its zero value is ready for use.
type Turns struct {
	mu    sync.Mutex
	table turn.Table
}

// Advance decides a signed advance.
func (t *Turns) Advance(_ context.Context, raw []byte) (turn.Answer, error) {
	signed, err := turn.Decode(raw)
	if err == nil {
		err = signed.Verify()
	}
	if err != nil {
		return turn.Answer{}, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.table.Advance(signed.Advance), nil
}

// IsLook reports whether an advance would change nothing.
func (t *Turns) IsLook(raw []byte) bool {
	signed, _ := turn.Decode(raw)
	t.mu.Lock()
	defer t.mu.Unlock()
	before, _ := t.table.Of(signed.Key)
	after, _ := before.Decide(signed.Advance)
	return after == before
}

// BackUp returns a function that brings back the turns as they are now, as a restore of the cluster would.
func (t *Turns) BackUp() (restore func(number uint64)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	saved := append(turn.Table(nil), t.table...)
	return func(number uint64) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.table = append(turn.Table(nil), saved...)
		for i := range t.table {
			t.table[i].Restore = number
		}
	}
}
