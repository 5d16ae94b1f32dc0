//go:build long || tooling

package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// If it waited for its place, it would tell the map that it is fit, and the map would retire the validator that works.
func TestAMovingValidatorThatCouldNotStartFailsBeforeItIsSwappedIn(t *testing.T) {
	for fault, want := range map[string]string{"the API port": "holds the port", "the peer port": "holds the port", "the coin key": "coin.key"} {
		t.Run(fault, func(t *testing.T) {
			f, self := newFounders(t), protocol.Node{Role: protocol.Validator}
			taken := must(net.Listen("tcp", "127.0.0.1:0"))
			defer taken.Close()
			begun := f.Map().Next()
			to := clustermap.Endpoint{Host: "127.0.0.1", Generation: begun.Version} // port 0 is any that is free
			switch port := taken.Addr().(*net.TCPAddr).Port; fault {
			case "the API port":
				to.APIPort = port
			case "the peer port":
				to.PeerPort = port
			}
			begun.Jobs = []*clustermap.Job{{Number: begun.Version, Nodes: []protocol.Node{self}, Step: clustermap.Copying, To: map[protocol.Node]clustermap.Endpoint{self: to}}}
			f.Adopt(begun)
			host, _, err := f.WriteBundle(to.Host, t.TempDir(), f.OfflineDir())
			must(0, err)
			if fault == "the coin key" {
				must(0, os.Remove(filepath.Join(host.Dir(), "nodes", fmt.Sprint(self, ".", to.Generation), "coin.key")))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if err := Run(ctx, Options{Cluster: host, Self: self, Log: slog.New(slog.DiscardHandler)}); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("it ended with %v", err)
			}
		})
	}
}
