//go:build long

package attack

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
)

// docs/guarantees.md: "Revoke it as soon as you suspect a theft. That ends the thief's access."
// This thief only answers at its admin port, and says that it leads and is far ahead of the others.
func TestAThiefCannotTalkTheMapOutOfRevokingIt(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	for _, role := range []protocol.Role{protocol.Shard, protocol.Coordinator, protocol.Map} {
		stolen := protocol.Node{Role: role, Site: 4}
		r.Kill(stolen)
		e := r.Config.Nodes[stolen]
		defer serveAs(must(r.Config.NodeCredential(stolen)), e.Address(e.AdminPort), http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/status" {
				http.Error(w, "busy", http.StatusServiceUnavailable)
				return
			}
			lie := &health.Replica{State: health.Leading, Term: math.MaxInt64, Committed: math.MaxInt64}
			json.NewEncoder(w).Encode(health.Report{Node: stolen, Ready: true, Clock: time.Now(), Replica: lie})
		}))()
		time.Sleep(3 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := r.Kestrel(ctx, "credential", "revoke", stolen.String()); err != nil {
			t.Errorf("four sound replicas are up: %v", err)
		}
	}
}

// docs/guarantees.md: "A revoked credential is refused at every port". Every leader has the map that revokes
// the validator. One follower has not, since it has wrong numbers for the others' admin ports, as if those were blocked.
func TestAFollowerWithAnOldMapPassesOnNothingFromARevokedValidator(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	coin, stale := r.mint(money.GenerateKey().Owner(), 1, 1000)[0], protocol.Node{Role: protocol.Coordinator, Site: 0}
	r.blockMapAt(stale)
	if r.leader(protocol.Coordinator, 0) == stale {
		t.Fatal("it leads, so this shows nothing")
	}

	r.revokeInTheMapAlone(t, validatorB.At(4))
	time.Sleep(3 * time.Second)
	f := r.stealValidator()
	swap := f.swap([]protocol.Hash{must(f.hasher.Hash(&coin))}, coin.Value)
	for range 20 {
		f.Send(stale, protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{swap}}))
		time.Sleep(100 * time.Millisecond)
	}
	if must(r.c.Coins(t.Context(), coin))[0] != api.CoinState_COIN_STATE_UNSPENT {
		t.Error("the revoked credential took a coin, by way of a follower")
	}
}

// The coordinator's leader reaches its peers, and no admin port, so only they can tell it of the revocation.
func TestALeaderWithAnOldMapTakesNothingFromARevokedValidator(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	coin, stale := r.mint(money.GenerateKey().Owner(), 1, 1000)[0], r.Config.Ranking(coordinatorB)[0]
	leader := coordinatorB.At(stale)
	r.blockMapAt(leader)
	r.revokeInTheMapAlone(t, validatorB.At(4))
	time.Sleep(3 * time.Second)
	f := r.stealValidator()
	for range 1200 { // it is ranked first, so it soon has the lead again
		f.Send(leader, protocol.Encode(&protocol.Submit{Swaps: []protocol.Swap{f.swap([]protocol.Hash{must(f.hasher.Hash(&coin))}, coin.Value)}}))
		time.Sleep(100 * time.Millisecond)
		if states, err := r.c.Coins(t.Context(), coin); err == nil && states[0] == api.CoinState_COIN_STATE_ABSENT {
			t.Fatal("the revoked credential took a coin")
		}
	}
}

// No admin port is open to a validator, or to any replica of one shard.
func TestNodesThatReachNoAdminPortLearnTheMap(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	stale := []protocol.Node{validatorB}
	for site := range protocol.Site(protocol.Sites) {
		stale = append(stale, protocol.Node{Role: protocol.Shard, Site: site})
	}
	for _, node := range stale {
		r.blockMapAt(node)
	}
	r.revokeInTheMapAlone(t, validatorB.At(4))
	time.Sleep(3 * time.Second)
	versions := map[uint64][]protocol.Node{}
	for _, report := range r.Reports(t.Context()) {
		if report.Node.String() != "validator-0-e" {
			versions[report.MapVersion] = append(versions[report.MapVersion], report.Node)
		}
	}
	if len(versions) != 1 {
		t.Errorf("the nodes have these versions: %v", versions)
	}
}

// Two validators are revoked, their thieves answer in their place with one false list, and two other sites are lost.
func TestTwoRevokedValidatorsStartNoClientWhileTwoSitesAreLost(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	config := must(client.LoadConfig(r.Config.Path(), r.Config.CredentialPath(protocol.Provider, "default")))
	for _, stolen := range []protocol.Node{validatorB, validatorB.At(0)} {
		must(r.Kestrel(t.Context(), "credential", "revoke", stolen.String()))
		r.Kill(stolen)
		_, lies := apiconnect.NewProviderServiceHandler(liar{rig: r, address: r.api(validatorB)})
		defer serveAs(must(r.Config.NodeCredential(stolen)), r.api(stolen), lies)()
	}
	time.Sleep(3 * time.Second)
	r.Kill(r.At(3, 4)...)
	if _, err := client.Dial(t.Context(), config); !errors.Is(err, client.ErrTooFewSites) {
		t.Errorf("Dial returned %v", err)
	}
}

// revokeInTheMapAlone leaves the nodes to learn of a revocation by themselves. The operator's command would hand it to them.
func (r *rig) revokeInTheMapAlone(t *testing.T, node protocol.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	must(r.Admin.Change(ctx, clustermap.Command{Verb: clustermap.Revoke, Serial: node.Serial(0)}))
}

// blockMapAt restarts a node with wrong numbers for the others' admin ports, and the map's peer ports, as if those were blocked.
func (r *rig) blockMapAt(stale protocol.Node) {
	blocked := must(cluster.Load(r.Config.Path()))
	for i, node := range blocked.FileNodes() {
		if e := blocked.Nodes[node]; node != stale {
			e.AdminPort = 1 + i
			if node.Role == protocol.Map {
				e.PeerPort = 100 + i
			}
			blocked.Nodes[node] = e
		}
	}
	r.Stop(stale)
	ok(blocked.Save())
	ok(r.Restart(stale))
	time.Sleep(3 * time.Second)
	ok(r.Config.Save())
}

// The validator is down while the provider is revoked, so the copy of the map on its disk still lists that provider.
func TestARestartedValidatorServesNoProviderThatWasRevokedMeanwhile(t *testing.T) {
	r := start(t, cluster.Plan{Layout: small}, wan.Reference)
	caller := r.http(r.provider("first-bank", 1000))
	r.Stop(validatorB)
	must(r.Kestrel(t.Context(), "credential", "revoke", "first-bank"))
	ok(r.Restart(validatorB))
	for range 30_000 {
		response, err := caller.Post("https://"+r.api(validatorB)+apiconnect.ProviderServiceInfoProcedure, "application/json", strings.NewReader("{}"))
		if err == nil {
			if response.Body.Close(); response.StatusCode != http.StatusForbidden {
				t.Errorf("its first answer is %s", response.Status)
			}
			return
		}
		time.Sleep(time.Millisecond)
	}
	t.Error("it never answers")
}

// A revoked validator that runs on says that it is ready, and turns away every provider that came after it for good.
func TestARevokedNodeStopsByItself(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	revoked := []protocol.Node{validatorB, {Role: protocol.Shard, Site: 4}}
	for _, node := range revoked {
		must(r.Kestrel(t.Context(), "credential", "revoke", node.String()))
	}
	path := r.provider("first-bank", 1000)
	time.Sleep(10 * time.Second)
	for _, node := range revoked {
		if r.Running(node) {
			t.Errorf("%s is still running", node)
		}
	}
	t.Log("a new provider's call there gets:", r.post(r.http(path), "Info", "application/json", []byte("{}")))
}

// The map's leader has its majority, but its cluster file has a wrong admin port for every other node.
func TestANodeIsRevokedThoughTheMapsLeaderReachesNoAdminPort(t *testing.T) {
	r := startDirect(t, cluster.Plan{Layout: small})
	leader := protocol.Node{Role: protocol.Map}
	leader.Site = r.Config.Ranking(leader)[0]
	blocked := must(cluster.Load(r.Config.Path()))
	for i, node := range blocked.FileNodes() {
		if e := blocked.Nodes[node]; node != leader {
			e.AdminPort = 1 + i
			blocked.Nodes[node] = e
		}
	}
	r.Stop(leader)
	ok(blocked.Save())
	ok(r.Restart(leader))
	leads := func(report health.Report) bool { return report.Node == leader && report.Leads() }
	for deadline := time.Now().Add(2 * time.Minute); !slices.ContainsFunc(r.Reports(t.Context()), leads); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the lead never went back to the preferred site")
		}
	}
	ok(r.Config.Save())
	if said, err := r.Kestrel(t.Context(), "credential", "revoke", "shard-0-e"); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
