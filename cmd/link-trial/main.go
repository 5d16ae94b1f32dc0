// Link-trial measures the delay of paced frames between two machines. Make a
// cluster with --hosts, and then run it with the same flags at sites a and b.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/transport"
)

var (
	dir      = flag.String("dir", "", "the cluster's directory")
	hosts    = flag.String("hosts", "", "make a cluster for these two hosts, and exit")
	site     = flag.Int("site", 0, "0 sends and 1 receives")
	duration = flag.Duration("duration", 30*time.Second, "how long to send")
	oneWay   = flag.Duration("one-way", 30*time.Millisecond, "what the quickest datagram is taken to need")
	series   = flag.Bool("series", false, "print each second")
	flows    = []*flow{
		{name: "urgent", kind: protocol.KindRaftUrgent, size: 60, rate: flag.Float64("urgent", 40, "frames of 60 B a second")},
		{name: "loose", kind: protocol.KindRelay, size: 5000, rate: flag.Float64("loose", 0, "frames of 5 kB a second")},
		{name: "log", kind: protocol.KindRaftLog, size: 70_000, rate: flag.Float64("log", 0, "frames of 70 kB a second")},
		{name: "bulk", kind: protocol.KindRaftBulk, size: 1e6, rate: flag.Float64("bulk", 0, "frames of 1 MB a second")},
	}
	mu        sync.Mutex
	datagrams flow // these show when the path itself works
)

type flow struct {
	name     string
	kind     protocol.Kind
	size     int
	rate     *float64
	arrivals []arrival
}

type arrival struct{ due, at time.Time }

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func (f *flow) note(frame []byte) {
	mu.Lock()
	defer mu.Unlock()
	f.arrivals = append(f.arrivals, arrival{time.Unix(0, int64(binary.BigEndian.Uint64(frame[1:]))), time.Now()})
}

func pace(kind protocol.Kind, size int, rate float64, send func([]byte)) {
	interval := time.Duration(float64(time.Second) / rate)
	for start, n := time.Now(), time.Duration(0); n*interval < *duration; n++ {
		time.Sleep(time.Until(start.Add(n * interval)))
		frame := make([]byte, size)
		frame[0] = byte(kind)
		binary.BigEndian.PutUint64(frame[1:], uint64(start.Add(n*interval).UnixNano()))
		send(frame)
	}
}

func main() {
	flag.Parse()
	if *hosts != "" {
		layout, nodes := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}, map[protocol.Node]cluster.Endpoint{}
		for i, node := range layout.AllNodes() {
			e := cluster.Endpoint{Host: strings.Split(*hosts, ",")[node.Site%2], PeerPort: 7000 + i, AdminPort: 7100 + i}
			if node.Role == protocol.Validator {
				e.APIPort = 7200 + i
			}
			nodes[node] = e
		}
		must(cluster.Create(*dir, cluster.Plan{Layout: layout, Nodes: nodes}))
		return
	}
	c, self := must(cluster.Load(*dir+"/"+cluster.FileName)), protocol.Node{Role: protocol.Shard, Site: protocol.Site(*site)}
	peer := self.At(1 - self.Site)
	t := must(transport.Open(transport.Config{
		Cluster: c, Self: self, Credential: must(c.NodeCredential(self)), Peers: []protocol.Node{peer}, Log: slog.New(slog.DiscardHandler),
		Deliver: func(_ protocol.Node, frame []byte) {
			flows[slices.IndexFunc(flows, func(f *flow) bool { return byte(f.kind) == frame[0] })].note(frame)
		},
	}))
	if *site == 0 {
		time.Sleep(2 * time.Second)
		for _, f := range flows {
			if *f.rate > 0 {
				go pace(f.kind, f.size, *f.rate, func(frame []byte) { t.Send(peer, frame) })
			}
		}
		udp := must(net.Dial("udp", c.Nodes[peer].Address(7300)))
		pace(0, 9, 200, func(frame []byte) { udp.Write(frame) })
		time.Sleep(2 * time.Second)
		var usage syscall.Rusage
		syscall.Getrusage(0, &usage)
		fmt.Println("CPU", time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
		return
	}
	udp := must(net.ListenPacket("udp", ":7300"))
	go func() {
		for b := make([]byte, 9); ; datagrams.note(b) {
			udp.ReadFrom(b)
		}
	}()
	time.Sleep(*duration + 4*time.Second)
	mu.Lock()
	report()
}

func report() {
	skew := time.Duration(1 << 62)
	for _, a := range datagrams.arrivals {
		skew = min(skew, a.at.Sub(a.due)-*oneWay)
	}
	delay := func(a arrival) int64 { return (a.at.Sub(a.due) - skew).Milliseconds() }
	delays := func(f *flow, from, to time.Duration) (ms []int64) {
		for _, a := range f.arrivals {
			if at := a.at.Sub(datagrams.arrivals[0].at); at >= from && at < to {
				ms = append(ms, delay(a))
			}
		}
		slices.Sort(ms)
		return ms
	}
	datagrams.name = "datagrams"
	for _, f := range append(flows, &datagrams) {
		if ms := delays(f, 3*time.Second, *duration); len(ms) > 0 {
			n := len(ms)
			fmt.Printf("%s: %.1f MB/s, p50 %d p90 %d p99 %d max %d\n", f.name, float64(n*f.size)/1e6/(duration.Seconds()-3), ms[n/2], ms[n*9/10], ms[n*99/100], ms[n-1])
		}
		if *series && len(f.arrivals) > 0 {
			for s := time.Duration(0); s < *duration; s += time.Second {
				fmt.Print(" ", slices.Max(append(delays(f, s, s+time.Second), 0)))
			}
			fmt.Println()
		}
	}
	for i, healed := range datagrams.arrivals[1:] {
		gap := healed.at.Sub(datagrams.arrivals[i].at)
		if gap < 500*time.Millisecond {
			continue
		}
		fmt.Printf("after %.1f s of silence:", gap.Seconds())
		for _, f := range flows {
			first := slices.IndexFunc(f.arrivals, func(a arrival) bool { return a.at.After(healed.at) })
			fresh := slices.IndexFunc(f.arrivals, func(a arrival) bool { return a.at.After(healed.at) && delay(a) < 100 })
			if fresh >= 0 {
				since := func(i int) int64 { return f.arrivals[i].at.Sub(healed.at).Milliseconds() }
				fmt.Printf(" %s first %d prompt %d (%d late);", f.name, since(first), since(fresh), fresh-first)
			}
		}
		fmt.Println()
	}
}
