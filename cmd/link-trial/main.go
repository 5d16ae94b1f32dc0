// Link-trial measures the delay of paced frames over one design of link. Run it
// with the same flags at sites a and b of a cluster; b prints the result.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/transport"
)

const (
	settle = 3 * time.Second // before the first frame, and after the last
	warmUp = 3 * time.Second // reported apart
)

var (
	path      = flag.String("cluster", cluster.FileName, "the cluster file")
	name      = flag.String("name", "shard-0-a", "this node")
	label     = flag.String("label", "", "what to call the result")
	lane      = flag.String("lane", "ordered", "urgent (100 B frames), loose (1 to 9 kB), ordered (10 to 100 kB) or bulk (1 MB)")
	rate      = flag.Float64("rate", 7e6, "bytes a second")
	duration  = flag.Duration("duration", 33*time.Second, "how long to send")
	roundTrip = flag.Duration("round-trip", 60*time.Millisecond, "of the path; the quickest frame is taken to need half of it")
	overQUIC  = flag.Bool("quic", false, "use one QUIC stream")
	trial     transport.Trial
)

var lanes = map[string]struct {
	kind        protocol.Kind
	least, most int
}{
	"urgent":  {protocol.KindRaftUrgent, 100, 100},
	"loose":   {protocol.KindRelay, 1000, 9000},
	"ordered": {protocol.KindRaftLog, 10_000, 100_000},
	"bulk":    {protocol.KindRaftBulk, 1e6, 1e6},
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.IntVar(&trial.Stripes, "stripes", 0, "the most connections")
	flag.BoolVar(&trial.Eager, "eager", false, "open them all at once")
	flag.StringVar(&trial.Choice, "choice", "first", "first, emptiest or turns")
	flag.StringVar(&trial.Congestion, "congestion", "", "reno, cubic or bbr")
	flag.BoolVar(&trial.Twice, "twice", false, "send everything on two connections")
	flag.BoolVar(&trial.Resend, "resend", false, "send late bytes again on another connection")
	flag.Parse()
	c, self := must(cluster.Load(*path)), must(protocol.ParseNode(*name))
	peer := self.At(1 - self.Site)
	var r record
	var send func([]byte)
	if *overQUIC {
		send = openQUIC(c, self, peer, r.add)
	} else {
		t := must(transport.Open(transport.Config{
			Cluster: c, Self: self, Credential: must(c.NodeCredential(self)), Peers: []protocol.Node{peer},
			Deliver: func(_ protocol.Node, frame []byte) { r.add(frame) }, Log: slog.Default(), Trial: trial,
		}))
		send = func(frame []byte) { t.Send(peer, frame) }
	}
	time.Sleep(settle)
	if self.Site == 0 {
		pace(send)
		time.Sleep(settle)
		return
	}
	time.Sleep(*duration + settle)
	r.print()
}

func interval() time.Duration {
	return time.Duration(float64(lanes[*lane].least+lanes[*lane].most) / 2 / *rate * float64(time.Second))
}

// pace sends frames that carry their number and the time at which they were due.
func pace(send func([]byte)) {
	shape, start := lanes[*lane], time.Now()
	for n := range *duration / interval() {
		due := start.Add(n * interval())
		time.Sleep(time.Until(due))
		frame := make([]byte, shape.least+rand.N(shape.most-shape.least+1))
		frame[0] = byte(shape.kind)
		binary.BigEndian.PutUint64(frame[1:], uint64(n))
		binary.BigEndian.PutUint64(frame[9:], uint64(due.UnixNano()))
		send(frame)
	}
}

type record struct {
	mu          sync.Mutex
	early, rest []time.Duration // by two clocks that may disagree
	bytes       int
	first, last time.Time
}

func (r *record) add(frame []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.last.IsZero() && time.Since(r.last) > 2*time.Second {
		fmt.Printf("%s: silent from %.2f to %.2f\n", *label, float64(r.last.UnixMilli())/1e3, float64(time.Now().UnixMilli())/1e3)
	}
	r.last = time.Now()
	delay := r.last.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(frame[9:]))))
	if time.Duration(binary.BigEndian.Uint64(frame[1:])) < warmUp/interval() {
		r.early = append(r.early, delay)
	} else {
		r.rest = append(r.rest, delay)
	}
	if r.bytes += len(frame); r.first.IsZero() {
		r.first = r.last
	}
}

func (r *record) print() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.early) == 0 {
		fmt.Printf("%-28s nothing arrived\n", *label)
		return
	}
	slices.Sort(r.rest)
	skew := slices.Min(slices.Concat(r.early, r.rest)) - *roundTrip/2
	want := int(*duration/interval() - warmUp/interval())
	quantile := func(q float64) string {
		if i := int(q * float64(want-1)); i < len(r.rest) {
			return fmt.Sprint((r.rest[i] - skew).Milliseconds())
		}
		return "never"
	}
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	fmt.Printf("%-52s p50 %5s p90 %5s p99 %5s p99.9 %5s max %5s | first 3 s max %5d | %5.1f MB/s | receiver's CPU %.1f s\n",
		*label, quantile(.5), quantile(.9), quantile(.99), quantile(.999), quantile(1), (slices.Max(r.early) - skew).Milliseconds(),
		float64(r.bytes)/r.last.Sub(r.first).Seconds()/1e6, float64(usage.Utime.Nano()+usage.Stime.Nano())/1e9)
}
