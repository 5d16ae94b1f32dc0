//go:build privileged

package frames

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/transport"
)

func TestMain(m *testing.M) {
	if flag.Parse(); flag.Lookup("test.bench").Value.String() != "" {
		must(0, wan.EnterPrivateNetwork())
	}
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A trial is some links from site a to site d, which is 30 ms away. Each carries a frame on every beat.
type trial struct {
	network    wan.Network
	links      int
	frameBytes int
	beat       time.Duration
	capacity   float64 // if set, the links share one that carries this part of what they offer
	cold       bool    // the first frames count, after the links have stood idle
}

// settling is the time in which connections open, before frames count.
const settling = 2 * time.Second

func BenchmarkFrames(b *testing.B) {
	for _, name := range []string{"reference", "lossy", "bursty"} {
		network := must(wan.Named(name))
		b.Run(name+"/2kB", trial{network, 16, 2_000, 40 * time.Millisecond, 0, false}.run)
		b.Run(name+"/20kB", trial{network, 8, 20_000, 20 * time.Millisecond, 0, false}.run)
		b.Run(name+"/200kB", trial{network, 4, 200_000, 20 * time.Millisecond, 0, false}.run)
	}
	b.Run("cold/200kB", trial{wan.Reference, 4, 200_000, 20 * time.Millisecond, 0, true}.run)
	b.Run("tight/200kB", trial{wan.Reference, 4, 200_000, 20 * time.Millisecond, 1.05, false}.run)
	b.Run("full/200kB", trial{wan.Reference, 4, 200_000, 20 * time.Millisecond, 0.8, false}.run)
}

func (t trial) run(b *testing.B) {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: t.links}
	nodes := map[protocol.Node]cluster.Endpoint{}
	for i, node := range cluster.FirstNodes(layout) {
		endpoint := cluster.Endpoint{Host: "127.0.0.1", PeerPort: 10_000 + i, AdminPort: 11_000 + i}
		if node.Role == protocol.Validator {
			endpoint.APIPort = 12_000 + i
		}
		nodes[node] = endpoint
	}
	c := must(cluster.Create(b.TempDir(), cluster.Plan{Layout: layout, Nodes: nodes}))
	c.Shaper = cluster.DelayLine
	shaper, near, far := must(wan.ServeDelayLine(c, t.network)), wan.Sites(0), wan.Sites(3)
	defer shaper.Close()
	if t.capacity > 0 {
		shaper.Cap(near, far, t.capacity*float64(t.links*t.frameBytes)/t.beat.Seconds())
	}

	var mu sync.Mutex
	var delays []time.Duration
	began, arrived := time.Now(), 0
	deliver := func(_ protocol.Node, frame []byte) {
		mu.Lock()
		defer mu.Unlock()
		if arrived++; binary.BigEndian.Uint64(frame[1:]) > 0 {
			delays = append(delays, time.Since(began)-time.Duration(binary.BigEndian.Uint64(frame[1:])))
		}
	}
	var sends []func(frame []byte)
	for group := range uint16(t.links) {
		from := protocol.Node{Role: protocol.Shard, Group: group}
		ends := []protocol.Node{from, from.At(3)}
		for i, self := range ends {
			links := must(transport.Open(transport.Config{
				Cluster: c, Self: self, Credential: must(c.NodeCredential(self)), Peers: ends[i+1:], Deliver: deliver, Log: slog.New(slog.DiscardHandler),
			}))
			defer links.Close()
			if i == 0 {
				sends = append(sends, func(frame []byte) { links.Send(ends[1], frame) })
			}
		}
	}
	beat := func(counts bool) {
		time.Sleep(t.beat - time.Since(began)%t.beat)
		frame := make([]byte, t.frameBytes)
		if frame[0] = byte(protocol.KindRaftLog); counts {
			binary.BigEndian.PutUint64(frame[1:], uint64(time.Since(began)))
		}
		for _, send := range sends {
			send(frame)
		}
	}
	totals := func() (frames, bytes, micros float64) {
		var usage syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		mu.Lock()
		defer mu.Unlock()
		return float64(arrived), float64(shaper.Sent(near, far)), float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e3
	}

	for time.Sleep(settling); !t.cold && time.Since(began) < 2*settling; {
		beat(false)
	}
	framesBefore, bytesBefore, microsBefore := totals()
	for b.Loop() {
		beat(true)
	}
	frames, bytes, micros := totals()
	frames -= framesBefore
	time.Sleep(settling / 2)

	mu.Lock()
	defer mu.Unlock()
	slices.Sort(delays)
	for _, share := range []float64{50, 99, 99.9} {
		b.ReportMetric(delays[int(share/100*float64(len(delays)))].Seconds()*1e3, fmt.Sprintf("p%g-ms", share))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*frames/float64(b.N*t.links), "%carried")
	b.ReportMetric(100*((bytes-bytesBefore)/frames/float64(t.frameBytes)-1), "%more-bytes")
	b.ReportMetric((micros-microsBefore)/frames, "cpu-µs/frame") // of both ends and the delay line
}
