//go:build long || tooling

package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestTheStatusNamesReplicasOfTheMapThatCannotAskEachOtherToSign(t *testing.T) {
	for _, walled := range []bool{false, true} {
		memnet.Run(t, func(t *testing.T) {
			b := newBed(t)
			for node, l := range b.listeners {
				c := b.client(b.credential(node, 0))
				if walled {
					c.dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("blocked") }
				}
				go readyPort(c, func() {}).Serve(t.Context(), l)
			}
			m, reports, _ := b.operator().SurveyWays(t.Context(), attemptTimeout)
			if problems := fmt.Sprint(m.Diagnose(reports).Problems); strings.Contains(problems, "admin port is answered from map-0-a to map-0-b") != walled {
				t.Errorf("walled is %t, and the problems are %s", walled, problems)
			}
		})
	}
}

// readyPort is that of a sound node, on the one machine that all share.
func readyPort(c *Client, pinging func()) Port {
	r := health.Report{Node: must(c.credential.Node()), Ready: true, Machine: "one", MapVersion: 1, Validator: &health.Validator{Checkers: []protocol.Node{}}}
	if r.Node.Role.HasLog() {
		r.Validator, r.Replica = nil, &health.Replica{State: health.Following, Witness: true}
	}
	return Port{
		Cluster: c.cluster, Credential: c.credential, Client: c, Log: slog.New(slog.DiscardHandler), Keeper: func() *Keeper { return nil },
		Report:    func() health.Report { return r },
		Unreached: func(context.Context, []protocol.Node) []protocol.Node { pinging(); return nil },
	}
}

// No API port is open here.
func TestASurveyOfWaysKnocksAndSpreadsOutOneMachinesPings(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		grown := b.cluster.Map().Next()
		for _, node := range (protocol.Layout{Coordinators: 4, Shards: 4}).Nodes(protocol.Coordinator, protocol.Shard) {
			grown.Nodes[node] = grown.Nodes[self]
		}
		for node, at := range grown.Nodes {
			b.listeners[node] = must(memnet.Listen(t))
			at.AdminPort = b.listeners[node].Addr().(*net.TCPAddr).Port
			grown.Nodes[node] = at
		}
		operator := b.operator()
		operator.cluster.Nodes = grown.Nodes
		operator.cluster.Adopt(grown)
		var moments sync.Map
		for node, l := range b.listeners {
			go readyPort(b.client(b.credential(node, 0)), func() { moments.Store(time.Now().UnixNano(), nil) }).Serve(t.Context(), l)
		}
		_, reports, _ := operator.SurveyWays(t.Context(), attemptTimeout)
		if turns := len(maps.Collect(moments.Range)); turns < 10 || !reports[0].Validator.Shut {
			t.Errorf("the nodes took %d turns, and shut is %t", turns, reports[0].Validator.Shut)
		}
	})
}
