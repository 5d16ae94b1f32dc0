//go:build long || tooling

package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// The bundle's copy of the map is from before the replica was founded, and has replaced the node's own.
func TestAReplicaWhoseBundleIsUnpackedAgainStarts(t *testing.T) {
	n, dir := claimant(t)
	inBundle := n.Cluster.Map()
	granted := inBundle.Next()
	granted.ClaimFounding(n.Self, fmt.Sprintf("%x", sha256.Sum256(must(os.ReadFile(filepath.Join(n.DataDir, claimName))))))
	n.Cluster.Adopt(granted)
	must(0, n.foundIfNew(t.Context(), dir))

	n.Cluster = must(cluster.Load(n.Cluster.Path()))
	n.Cluster.Adopt(inBundle)
	n.admin = admin.NewClient(n.Cluster, must(n.Cluster.NodeCredential(n.Self)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
	defer cancel()
	if err := n.foundIfNew(ctx, dir); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it should wait for the map, and ended with %v", err)
	}
	time.AfterFunc(time.Second/2, func() { n.Cluster.Adopt(granted) })
	if err := n.foundIfNew(t.Context(), dir); err != nil || !slices.Contains(must(dir.List()), storage.ManifestName) {
		t.Errorf("the directory has %v, and the error is %v", must(dir.List()), err)
	}
}

// It learns of the move as it starts, and its successor has the new API port open.
func TestAValidatorThatWasMovedWhileItWasDownOpensNoPort(t *testing.T) {
	f, self := newFounders(t), protocol.Node{Role: protocol.Validator}
	n := &node{Options: Options{Cluster: f.Cluster, Self: self, Log: slog.New(slog.DiscardHandler)}, credential: must(f.NodeCredential(self))}
	n.admin = admin.NewClient(f.Cluster, n.credential)
	n.loop = newLoop(n.Log, func(error) {})
	f.RunAs(self, 0)
	successor := must(net.Listen("tcp", "127.0.0.1:0"))
	defer successor.Close()
	moved := f.Map().Next()
	moved.Nodes[self] = clustermap.Endpoint{Host: "127.0.0.1", APIPort: successor.Addr().(*net.TCPAddr).Port, Generation: moved.Version}
	f.Adopt(moved)

	ctx, leave := context.WithCancel(t.Context())
	leave() // as keepMap does once it has saved that version
	if _, err := n.openValidator(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("it ended with %v", err)
	}
}

// Its host has been renumbered in the cluster file, which changes no certificate.
func TestAValidatorWhoseCertificateIsForAnotherHostGivesTheRemedy(t *testing.T) {
	for host, complains := range map[string]bool{"127.0.0.1": false, "localhost": true} {
		f, self, log := newFounders(t), protocol.Node{Role: protocol.Validator}, new(strings.Builder)
		f.Nodes[self] = clustermap.Endpoint{Host: host}
		n := &node{Options: Options{Cluster: f.Cluster, Self: self, Log: slog.New(slog.NewTextHandler(log, nil))}, credential: must(f.NodeCredential(self))}
		n.admin, n.loop = admin.NewClient(f.Cluster, n.credential), newLoop(n.Log, func(error) {})
		must(n.openValidator(t.Context())).(*validatorRole).providers.Close()
		if strings.Contains(log.String(), "kestrel credential renew validator-0-a") != complains {
			t.Errorf("at %s it logs %q", host, log)
		}
	}
}
