package sim

import (
	"reflect"
	"slices"
	"time"
	"unsafe"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
)

// A badMemory flips bits in the state machine of one replica. The product has no way in for
// that, so it finds the tables by reflection. A bit matters only if it is read, so most
// flips are in a coin that is about to be used, or an outcome that is about to be asked for.
type badMemory struct {
	victim *node
	flips  int // that are left
}

// flipBits gives one replica of a role bad memory, if the model allows it; see model.go.
func flipBits(role protocol.Role) func(*injector, []*node) func() {
	return func(n *injector, victims []*node) func() {
		i := slices.IndexFunc(victims, func(v *node) bool { return v.Node.Role == role })
		if i < 0 || victims[i].log.group.lacksFiles(n.cluster.nodes) {
			return func() {}
		}
		group := victims[i].log.group
		if group.badMemory == nil {
			group.badMemory = victims[i]
			group.badMemory.SurvivesPanics = true
		}
		m := &badMemory{group.badMemory, spread(n.Rand, 1, 8)}
		n.cluster.badMemories = append(n.cluster.badMemories, m)
		if n.Chance(0.3) {
			m.flipAny()
		}
		n.traffic.act(4)
		return func() { m.flips = 0 }
	}
}

// beforeUse is told of coins that a client is about to spend or look up.
func (m *badMemory) beforeUse(coins []protocol.Hash) {
	if c := m.victim.sim; m.flips > 0 && len(coins) > 0 {
		coin := pick(c.Rand, coins...)
		for _, t := range tablesOf[protocol.Hash](m.victim.server()) {
			flipRecord(m, t, &coin)
		}
	}
}

// afterOutcome is told of a payment's final answer. It damages the outcome, and has the payment sent or asked for again.
func (m *badMemory) afterOutcome(p *provider, payment *workload.Payment, tag protocol.Tag) {
	if m.flips == 0 || m.victim.Node.Role != protocol.Coordinator {
		return
	}
	p.After(p.Between(0, 500*time.Millisecond), func() {
		if m.flips == 0 || !m.flipOutcome(&tag) {
			return
		}
		for range 1 + p.Rand.IntN(3) {
			from := pick(p.Rand, workload.Caller(m.victim.Node.Site), workload.Caller(p.Rand.IntN(workload.Callers)))
			if p.Chance(0.5) {
				p.Ask(from, payment, func(a check.Answer) { p.history.Told(payment.ID, a) }, func() {})
			} else {
				p.Submit(from, payment, p.wall().Add(waitLimit), func(a check.Answer) { p.history.Answered(payment.ID, a) }, func(check.Answer) {})
			}
		}
	})
}

// flipOutcome flips a bit of a payment's tag, by which its outcome is found.
func (m *badMemory) flipOutcome(tag *protocol.Tag) (flipped bool) {
	for _, stored := range outcomeTags(m.victim.server()) {
		if *stored == *tag {
			flipped = true
			m.flipIn(stored[:])
		}
	}
	return flipped
}

func (m *badMemory) flipAny() {
	flipAnyRecord[protocol.Hash](m)
	if tags := outcomeTags(m.victim.server()); len(tags) > 0 {
		m.flipIn(pick(m.victim.sim.Rand, tags...)[:])
	}
}

// outcomeTags returns the tags of the outcomes that a replica has in memory.
func outcomeTags(s *server.Server) (tags []*protocol.Tag) {
	inspect(s, func(_ reflect.Value, part any) {
		if store, is := part.(*outcome.Store); is {
			tags = append(tags, world.OutcomeTags(store)...)
		}
	})
	return tags
}

func (m *badMemory) flipIn(record []byte) {
	r := m.victim.sim.Rand
	m.flipped("a bit was flipped in the memory of a "+m.victim.Node.Role.String(), record)
	record[r.IntN(len(record))] ^= 1 << r.IntN(8)
}

func flipAnyRecord[R table.Record](m *badMemory) {
	r := m.victim.sim.Rand
	for _, t := range shuffled(r, tablesOf[R](m.victim.server())) {
		for _, run := range t.Runs(r.IntN(t.Parts())) {
			if len(run) > 0 {
				flipRecord(m, t, new(pick(r, run...)))
				return
			}
		}
	}
}

func flipRecord[R table.Record](m *badMemory, t *table.Table[R], record *R) {
	for _, run := range t.Runs(t.PartOf(record)) {
		if i := slices.Index(run, *record); i >= 0 {
			m.flipIn(table.Bytes(run[i : i+1]))
			return
		}
	}
}

func (m *badMemory) flipped(path string, record []byte) {
	c := m.victim.sim
	m.flips = max(m.flips-1, 0)
	c.reach(path)
	c.tracef("FLIP %s: %s, in %x", m.victim, path, record[:4])
}

func tablesOf[R table.Record](s *server.Server) (tables []*table.Table[R]) {
	inspect(s, func(_ reflect.Value, part any) {
		if t, ok := part.(*table.Table[R]); ok && t.Parts() > 0 {
			tables = append(tables, t)
		}
	})
	return tables
}

// A place is what a pointer or a slice points at.
type place struct {
	reflect.Type
	address uintptr
}

func placeOf(v reflect.Value) place { return place{v.Type(), v.Pointer()} }

// inspect visits each pointer that is a field in a replica's state machine, with the struct that has it.
func inspect(s *server.Server, visit func(owner reflect.Value, part any)) {
	if s == nil {
		return
	}
	seen := map[place]bool{}
	var walk func(owner, v reflect.Value)
	walk = func(owner, v reflect.Value) {
		switch v.Kind() {
		case reflect.Pointer:
			if at := placeOf(v); !v.IsNil() && !seen[at] {
				seen[at] = true
				visit(owner, v.Interface())
				walk(owner, v.Elem())
			}
		case reflect.Struct:
			for i := range v.NumField() {
				walk(v, open(v.Field(i)))
			}
		case reflect.Slice:
			for i := 0; i < v.Len() && v.Type().Elem().Kind() == reflect.Pointer; i++ {
				walk(owner, v.Index(i))
			}
		}
	}
	walk(reflect.Value{}, open(reflect.ValueOf(s).Elem().FieldByName("machine")).Elem())
}

// open lifts the ban on using a field that is not exported.
func open(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}
