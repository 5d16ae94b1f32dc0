//go:build long

package story

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

var (
	flipSeed = flag.Uint64("flip-seed", 0, "makes one run of TestAnyFlippedBit, and chooses its replica, value and bit")
	flipPath = flag.String("flip-path", "", "with -flip-seed, a pattern for the name of the value to flip")
)

// numbers finds every number and flag that can be reached from a value, by its path. All elements of a list share one path.
type numbers struct {
	seen   map[[2]any]bool
	byPath map[string][]reflect.Value
}

func (n *numbers) find(v reflect.Value, path string) {
	pkg := v.Type().PkgPath()
	standard := slices.Contains([]string{"log/slog", "sync", "sync/atomic", "testing", "time"}, pkg) && v.Kind() == reflect.Struct
	if standard || strings.Contains(pkg, "/lab/") || strings.Contains(pkg, "protobuf") { // these are shared with other hosts
		return
	}
	switch v.Kind() {
	case reflect.Pointer:
		if key := [2]any{v.Pointer(), v.Type()}; !v.IsNil() && !n.seen[key] {
			n.seen[key] = true
			n.find(v.Elem(), path)
		}
	case reflect.Interface:
		if !v.IsNil() {
			n.find(v.Elem(), path)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			n.find(v.Field(i), path+"."+v.Type().Field(i).Name)
		}
	case reflect.Slice, reflect.Array:
		for i := range min(v.Len(), 64) {
			n.find(v.Index(i), path+"[]")
		}
	case reflect.Map:
		keys := v.MapKeys()
		slices.SortFunc(keys, func(a, b reflect.Value) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		for _, key := range keys {
			n.find(v.MapIndex(key), path+"[]")
		}
	default:
		if v.CanAddr() && (v.CanInt() || v.CanUint() || v.CanFloat() || v.Kind() == reflect.Bool) {
			n.byPath[path] = append(n.byPath[path], v)
		}
	}
}

// This story flips one bit of any number in a replica's process, also outside its state machine. By default it flips the values
// that once stopped payments. To sweep all values, run each -flip-seed in a process of its own, with a limit on memory, since
// a flipped length can ask for terabytes.
func TestAnyFlippedBit(t *testing.T) {
	if *flipSeed != 0 {
		flipAnyBit(t, *flipSeed, *flipPath)
		return
	}
	for name, pattern := range map[string]string{"leading": `^\.replica\.leading`, "state": `^\.replica\.files\.state`, "term": `^\.term`} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, "/", seed+1), func(t *testing.T) { flipAnyBit(t, seed+1, pattern) })
		}
	}
}

func flipAnyBit(t *testing.T, seed uint64, pattern string) {
	random := rand.New(rand.NewPCG(seed, 0))
	r := newClusterWith(t, gathered)
	r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
	load := r.payPatiently(0, 1, 2, 3, 4)
	r.World.Run(time.Second + time.Duration(random.IntN(500_000))*time.Microsecond)

	odd := protocol.Node{Role: []protocol.Role{protocol.Coordinator, protocol.Shard}[random.IntN(2)], Site: leadingSite}
	if random.IntN(4) == 0 {
		odd.Site = 1
	}
	found := numbers{map[[2]any]bool{}, map[string][]reflect.Value{}}
	found.find(reflect.ValueOf(r.member(odd)), "")
	paths := slices.DeleteFunc(slices.Sorted(maps.Keys(found.byPath)), func(path string) bool { return !regexp.MustCompile(pattern).MatchString(path) })
	if len(paths) == 0 {
		t.Fatalf("%s has no value like %s", odd, pattern)
	}
	path := paths[random.IntN(len(paths))]
	v := found.byPath[path][random.IntN(len(found.byPath[path]))]
	bit := random.IntN(int(v.Type().Size()) * 8)
	if v.Kind() == reflect.Bool {
		bit = 0
	} else if random.IntN(3) == 0 {
		bit %= 4
	}
	fmt.Printf("FLIP %s %s bit %d, one of %d paths\n", odd, path, bit, len(paths))
	r.alarms.harmed = true
	unsafe.Slice((*byte)(v.Addr().UnsafePointer()), v.Type().Size())[bit/8] ^= 1 << (bit % 8)
	host := r.Host(odd)
	host.SurvivesPanics, host.Failed = true, func(err error) { t.Log(err); r.After(time.Second, func() { host.Start() }) }

	r.World.Run(13 * time.Second)
	if wait := load.longestWait(r.Now()); wait > 10*time.Second {
		t.Errorf("a payment waited %v", wait.Round(time.Second))
		host.Kill()
		host.Start()
		r.World.Run(10 * time.Second)
		if r.Now()-slices.Min(slices.Collect(maps.Values(load.since))) > 10*time.Second {
			t.Fatal("and a restart of the replica did not help")
		}
	}
	for _, at := range random.Perm(len(load.confirmed))[:10] {
		swap := load.confirmed[at]
		if answer := r.submit(swap); answer.Final() && answer != protocol.Confirmed {
			t.Errorf("a confirmed payment got the answer %d", answer)
		}
		if swap.Tag[15] ^= 1; r.submit(swap) == protocol.Confirmed {
			t.Error("a coin was spent twice")
		}
	}
	r.call(func(v *dispatch.Dispatcher, done func()) {
		v.Audit(func(result audit.Result, err error) {
			if err != nil {
				t.Errorf("the audit failed: %v", err)
			} else if !result.Balanced() {
				t.Error("the audit did not balance")
			}
			done()
		})
	})
}
