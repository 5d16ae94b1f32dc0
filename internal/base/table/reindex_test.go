package table

import "testing"

// An index is built again from the places of what is held, so a flipped bit in one must not drop its hold in silence.
func TestAFlippedPlaceLosesNoHoldUnnoticedWhenTheIndexIsBuiltAgain(t *testing.T) {
	for _, state := range []entry{locked, staged} {
		for bit := range 64 {
			table, all := randomTable(1, 100)
			if state == staged {
				table.Remove(&all[0])
			}
			h := table.open(all[:1], state)
			holdAll(table, h, make([]uint32, 1))
			h.places[0] ^= 1 << bit
			p := &table.parts[table.PartOf(&all[0])]
			if table.reindex(p, len(p.index.pages)+1); !table.Held(&all[0]) && !table.Damaged() {
				t.Errorf("state %d, bit %d: the record is no longer held, and no damage is reported", state, bit)
			}
			table.Close()
		}
	}
}
