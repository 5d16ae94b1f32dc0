package table

import (
	"math/rand/v2"
	"testing"
	"unsafe"
)

// A heldModel runs a table beside a map of each record's state. A builder follows the positions that the table reports.
type heldModel struct {
	*testing.T
	choice   *rand.Rand
	table    *Table[record]
	states   map[record]entry
	holdings []*Holding[record]
	history  []func(*Builder[record])
	pick     func() record
}

func (m *heldModel) added(r record, state entry) {
	m.states[r], m.history = state, append(m.history, func(b *Builder[record]) { b.Add(&r) })
}

func (m *heldModel) removed(r record, state entry, position uint32) {
	part := m.table.PartOf(&r)
	m.states[r], m.history = state, append(m.history, func(b *Builder[record]) { b.Remove(part, position) })
}

// holdAll holds one column by itself, and sets the positions of what it locks.
func holdAll(t *Table[record], h *Holding[record], positions []uint32) {
	both := map[entry]*Holding[record]{locked: {}, staged: {}, h.state: h}
	t.HoldAll(both[locked], both[staged], func(from int, some []uint32) { copy(positions[from:], some) }, func(int, int) {})
}

// hold locks one column and stages another, together or a record at a time.
func (m *heldModel) hold(longest int) {
	all := make([]record, m.choice.IntN(2*longest))
	for i := range all {
		if all[i] = m.pick(); i > 0 && m.choice.IntN(12) == 0 {
			all[i] = all[max(0, i-1-m.choice.IntN(40))]
		}
	}
	inputs := m.choice.IntN(len(all) + 1)
	locking, staging := m.table.Locking(all[:inputs]), m.table.Staging(all[inputs:])
	m.holdings = append(m.holdings, locking, staging)
	wereLocked := func(from int, positions []uint32) {
		for i, position := range positions {
			r := locking.records[from+i]
			if want := m.states[r] == plain; locking.Holds(from+i) != want || want != (position != Absent) {
				m.Fatalf("a record in state %d was locked: %t", m.states[r], !want)
			} else if want {
				m.removed(r, locked, position)
			}
		}
	}
	wereStaged := func(from, to int) {
		for i, r := range staging.records[from:to] {
			if want := m.states[r] == 0; staging.Holds(from+i) != want {
				m.Fatalf("a record in state %d was staged: %t", m.states[r], !want)
			} else if want {
				m.added(r, staged)
			}
		}
	}
	if m.choice.IntN(4) > 0 {
		m.table.HoldAll(locking, staging, wereLocked, wereStaged)
		return
	}
	for i := range locking.records {
		wereLocked(i, []uint32{m.table.Lock(locking, i)})
	}
	for i := range staging.records {
		m.table.Stage(staging, i)
		wereStaged(i, i+1)
	}
}

// end keeps or undoes some of what a holding holds, or all of it.
func (m *heldModel) end(h *Holding[record], all bool) {
	for from := 0; from < len(h.records); {
		to := from
		for longest := m.choice.IntN(200); to < len(h.records) && to-from < longest && h.Holds(to); {
			to++
		}
		switch r := h.records[from]; {
		case to == from && !h.Holds(from), !all && m.choice.IntN(3) == 0:
		case to > from && m.choice.IntN(3) > 0:
			m.table.KeepAll(h, from, to)
			for _, r := range h.records[from:to] {
				m.states[r] = map[entry]entry{staged: plain}[h.state]
			}
			from = to - 1
		case !m.table.Free(h, from):
			m.Fatal("a held record could not be freed")
		case h.state == locked:
			m.table.Add(&r)
			m.added(r, plain)
		default:
			position, _ := m.table.Remove(&r)
			m.removed(r, 0, position)
		}
		from++
	}
}

// restart makes the table again from its history, and gives the holdings other numbers.
func (m *heldModel) restart() {
	builder := NewBuilder[record](m.table.options)
	for _, step := range m.history {
		step(builder)
	}
	built, err := builder.Finish()
	if err != nil || built.Digest() != m.table.Digest() {
		m.Fatalf("the history gives another table: %v", err)
	}
	built.nextNumber = uint16(m.choice.Uint32())
	for n, old := range m.holdings {
		m.holdings[n] = built.open(old.records, old.state)
		for i := range old.records {
			if old.Holds(i) && (!built.Resume(m.holdings[n], i) || built.Resume(m.holdings[n], i)) {
				m.Fatal("a hold was not resumed just once")
			}
		}
	}
	m.table.Close()
	m.table = built
}

func (m *heldModel) check() {
	for r, state := range m.states {
		if _, found := m.table.Find(&r); found != (state == plain || state == staged) || m.table.Held(&r) != (state >= staged) {
			m.Fatalf("a record in state %d: found is %t, and held %t", state, found, m.table.Held(&r))
		}
	}
	for part := range m.table.Parts() {
		if !m.table.Intact(part) || !m.table.Indexed(part) || m.table.Damaged() {
			m.Fatalf("part %d is damaged", part)
		}
	}
}

// crowded returns records whose keys all choose the last few buckets, so that they overflow around the end of an index, and fill its counts.
func crowded(count int) (records []record) {
	for n := 0; len(records) < count; n++ {
		if r := random(n); Key(&r)>>58 == 63 {
			records = append(records, r)
		}
	}
	return records
}

func TestHoldingsAgainstAModel(t *testing.T) {
	crowd := crowded(1500)
	for seed := range uint64(24) {
		choice := rand.New(rand.NewPCG(seed, 0))
		m := &heldModel{T: t, choice: choice, states: map[record]entry{}, table: New[record](Options{PartBits: int(seed % 3), GrowthPercent: 12})}
		records, longest, steps := 50<<(seed%8), 600, 150
		if seed == 0 { // a holding has more records than there are numbers, and a position needs over 16 bits
			records, longest, steps = 400_000, 150_000, 24
		}
		m.pick = func() record {
			if seed%4 == 1 {
				return crowd[choice.IntN(min(records, len(crowd)))]
			}
			return random(choice.IntN(records))
		}
		for step := range steps {
			switch draw := choice.IntN(40); {
			case draw < 12 || len(m.holdings) == 0:
				m.hold(longest)
			case draw < 18:
				m.end(m.holdings[choice.IntN(len(m.holdings))], false)
			case draw < 39:
				m.end(m.holdings[0], true)
				m.table.Release(m.holdings[0])
				m.holdings = m.holdings[1:]
			default:
				m.restart()
			}
			if step%10 == 3 {
				m.check()
			}
		}
		m.restart()
		m.check()
		m.table.Close()
	}
}

// Locking most of a table shrinks its records, and keeping those locks then lets its index shrink too.
func TestLocksLastWhileAnIndexShrinks(t *testing.T) {
	table, all := randomTable(0, 20_000)
	defer table.Close()
	full := len(table.parts[0].index.pages)
	last := table.Locking(all[:300])
	holdAll(table, last, make([]uint32, 300))
	for first := 300; first < len(all); first += 100 {
		h := table.Locking(all[first : first+100])
		holdAll(table, h, make([]uint32, 100))
		table.KeepAll(h, 0, 100)
		table.Release(h)
	}
	for i := range all {
		if table.Held(&all[i]) != (i < 300) {
			t.Fatalf("record %d is held: %t", i, i >= 300)
		}
	}
	if table.KeepAll(last, 0, 300); !table.Indexed(0) || table.Damaged() || len(table.parts[0].index.pages) > full/4 {
		t.Errorf("the index is damaged, or has %d of %d pages", len(table.parts[0].index.pages), full)
	}
}

func TestNoFlippedBitFreesAHeldRecordUnnoticed(t *testing.T) {
	table, all := randomTable(0, 700)
	defer table.Close()
	locking, staging := table.Locking(all[:20]), table.Staging(crowded(40))
	holdAll(table, locking, make([]uint32, 20))
	holdAll(table, staging, nil)
	held := append(append([]record{}, locking.records...), staging.records...)
	for name, memory := range map[string][]byte{
		"the index":        unsafe.Slice((*byte)(table.pool.at(table.parts[0].index.pages[0])), pageBytes),
		"locked records":   Bytes(locking.records),
		"places of locks":  unsafe.Slice((*byte)(unsafe.Pointer(&locking.places[0])), 8*len(locking.places)),
		"numbers of locks": unsafe.Slice((*byte)(unsafe.Pointer(&locking.first)), 2),
	} {
		for bit := range 8 * len(memory) {
			memory[bit/8] ^= 1 << (bit % 8)
			for i := range held {
				if table.damaged = false; !table.Held(&held[i]) && !table.Damaged() {
					t.Fatalf("bit %d of %s frees a record", bit, name)
				}
			}
			memory[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestAFlippedPlaceChangesNoOtherEntry(t *testing.T) {
	for bit := range 64 {
		table, all := randomTable(1, 1400)
		h := table.Locking(all)
		holdAll(table, h, make([]uint32, len(all)))
		h.places[0] ^= 1 << bit
		table.KeepAll(h, 0, 1)
		if !table.Damaged() || table.parts[0].locks+table.parts[1].locks != uint32(len(all)) {
			t.Errorf("bit %d went unnoticed, or freed a lock", bit)
		}
		table.Close()
	}
}
