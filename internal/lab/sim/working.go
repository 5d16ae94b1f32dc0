package sim

import (
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
	"unsafe"

	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
)

// flipWorkingState flips one bit in what a leader keeps for the work in hand. No log or digest
// covers that. The fields are found by reflection, so those that are added later are flipped too.
func flipWorkingState(n *injector, victims []*node) func() {
	v, group := victims[0], victims[0].log.group
	if v.Node.Role == protocol.Map || group.badMemory != nil && group.badMemory != v || group.lacksFiles(n.cluster.nodes) {
		return func() {}
	}
	group.badMemory, v.SurvivesPanics = v, true
	n.traffic.act(4)
	flip := true
	n.After(n.Between(0, 200*time.Millisecond), func() {
		fields := workingState(v.server())
		if !flip || len(fields) == 0 {
			return
		}
		name := pick(n.Rand, slices.Sorted(maps.Keys(fields))...)
		value, bit := pick(n.Rand, fields[name]...), 0
		if value.Kind() != reflect.Bool && n.Chance(0.5) {
			bit = n.Rand.IntN(8 * int(value.Type().Size()))
		}
		v.flipped = true
		n.reach("a bit was flipped in a leader's working state")
		n.tracef("FLIP %s: bit %d of %s, which was %v", v, bit, name, value)
		unsafe.Slice((*byte)(value.Addr().UnsafePointer()), value.Type().Size())[bit/8] ^= 1 << (bit % 8)
	})
	return func() { flip = false }
}

// workingState returns the numbers and flags to which only the field "leader" of a replica's
// machine leads, by a path that leaves out indexes.
func workingState(s *server.Server) map[string][]reflect.Value {
	if s == nil {
		return nil
	}
	machine := open(reflect.ValueOf(s).Elem().FieldByName("machine")).Elem()
	if !machine.IsValid() || machine.Elem().FieldByName("leader").IsNil() {
		return nil
	}
	leader := open(machine.Elem().FieldByName("leader"))
	search := search{seen: map[place]bool{placeOf(leader): true}}
	search.walk("", machine)
	search.found = map[string][]reflect.Value{}
	search.walk("leader", leader.Elem())
	return search.found
}

// A search follows each pointer and slice once.
type search struct {
	seen  map[place]bool
	found map[string][]reflect.Value // nil while it only marks what it has seen
}

func (s *search) walk(path string, v reflect.Value) {
	if kind := v.Kind(); kind == reflect.Pointer || kind == reflect.Slice {
		if v.IsNil() || s.seen[placeOf(v)] {
			return
		}
		s.seen[placeOf(v)] = true
	}
	switch v.Kind() {
	case reflect.Pointer:
		s.walk(path, v.Elem())
	case reflect.Struct:
		// A table's own counts are like a slice's length. A flip there takes all memory, and so would end the simulator too.
		table := strings.HasPrefix(v.Type().String(), "hot.Map[")
		for i := range v.NumField() {
			if table && v.Field(i).Kind() != reflect.Slice {
				continue
			}
			s.walk(path+"."+v.Type().Field(i).Name, open(v.Field(i)))
		}
	case reflect.Slice, reflect.Array:
		// In the simulator, the bytes of a frame may be another host's memory as well.
		if v.Type().Elem().Kind() == reflect.Uint8 && (s.found == nil || v.Kind() == reflect.Slice) {
			return
		}
		for i := range v.Len() {
			s.walk(path, v.Index(i))
		}
	default:
		if s.found != nil && (v.CanInt() || v.CanUint() || v.CanFloat() || v.Kind() == reflect.Bool) {
			s.found[path] = append(s.found[path], v)
		}
	}
}
