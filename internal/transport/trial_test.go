//go:build trial

package transport

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestMain(m *testing.M) {
	if err := wan.EnterPrivateNetwork(); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// TestTrial times a shard's log and the validators' Submits at 170,000 payments a second, from idle and through a change of leader.
func TestTrial(t *testing.T) {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}
	nodes := map[protocol.Node]cluster.Endpoint{}
	for i, node := range cluster.FirstNodes(layout) {
		e := cluster.Endpoint{Host: "127.0.0.1", PeerPort: 17000 + i, AdminPort: 18000 + i}
		if node.Role == protocol.Validator {
			e.APIPort = 19000 + i
		}
		nodes[node] = e
	}
	c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: nodes}))
	c.Shaper = cluster.DelayLine
	defer must(wan.ServeDelayLine(c, must(wan.Named(os.Getenv("WAN"))))).Close()
	began := time.Now()
	var mu sync.Mutex
	delays := map[string][]int{}
	links := map[protocol.Node]*Transport{}
	for node := range nodes {
		if node.Role == protocol.Map {
			continue
		}
		peers := slices.DeleteFunc(c.AllNodes(), func(p protocol.Node) bool {
			return node.Role != protocol.Shard || !protocol.KindRaftLog.Allowed(node, p)
		})
		links[node] = must(Open(Config{Cluster: c, Self: node, Credential: must(c.NodeCredential(node)), Peers: peers, Log: slog.Default(),
			Deliver: func(from protocol.Node, f []byte) {
				mu.Lock()
				defer mu.Unlock()
				if late := time.Since(began) - time.Duration(binary.BigEndian.Uint64(f[2:])) - wan.Reference.RoundTrip(from.Site, node.Site)/2; from.Site != node.Site {
					key := fmt.Sprint([]string{"1start", "2calm", "3first", "4backlog"}[f[1]], "-", node.Role.String()[:5])
					delays[key] = append(delays[key], int(late.Milliseconds()))
				}
			}}))
		defer links[node].Close()
	}
	send := func(leader protocol.Site, phase byte, due time.Duration) {
		frame := func(kind protocol.Kind, size int) []byte {
			f := make([]byte, size)
			f[0], f[1] = byte(kind), phase
			binary.BigEndian.PutUint64(f[2:], uint64(due))
			return f
		}
		entry := frame(protocol.KindRaftLog, 290_000)
		for site := range protocol.Site(protocol.Sites) {
			if site != leader {
				links[shardA.At(leader)].Send(shardA.At(site), entry)
				links[validatorA.At(site)].Send(coordinatorA.At(leader), frame(protocol.KindSubmit, 90_000))
			}
		}
	}
	time.Sleep(2500 * time.Millisecond)
	const beat = 40 * time.Millisecond
	ticker, beats := time.NewTicker(beat), must(strconv.Atoi(os.Getenv("BEATS")))
	for i := range beats {
		<-ticker.C
		send(2, byte(min(i/50, 1)), time.Since(began))
	}
	for i := range 16 {
		send(1, byte(2+min(i/2, 1)), time.Since(began)+time.Duration(i)*beat) // beyond the wait of the oldest
	}
	for range 20 {
		<-ticker.C
		send(1, 3, time.Since(began)+16*beat)
	}
	time.Sleep(500 * time.Millisecond)
	mu.Lock()
	defer mu.Unlock()
	var lines []string
	for key, d := range delays {
		slices.Sort(d)
		lines = append(lines, fmt.Sprintf("%s %d/%d/%d/%d", key, d[len(d)/2], d[len(d)*9/10], d[len(d)*99/100], d[len(d)-1]))
	}
	slices.Sort(lines)
	stripes := func(from, to protocol.Node, lane protocol.Lane) int {
		return len(links[from].sender(route{to, lane}).link.Load().openStripes())
	}
	fmt.Println(strings.Join(lines, " "), stripes(shardA.At(2), shardA.At(4), protocol.Ordered), stripes(validatorA.At(4), coordinatorA.At(2), protocol.Loose))
}
