package client_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/roll"
)

func mapReplicas(sites ...protocol.Site) (replicas []protocol.Node) {
	for _, site := range sites {
		replicas = append(replicas, protocol.Node{Role: protocol.Map, Site: site})
	}
	return replicas
}

// signedList returns a list of some sites with its roll, as a real validator gives it. The roll has the signers too.
func signedList(version uint64, listed []*listingSite, signers []protocol.Node) *api.InfoResponse {
	list, r := &api.InfoResponse{MapVersion: version}, roll.Roll{Version: version}
	for _, site := range listed {
		list.Validators, r.Serials = append(list.Validators, site.entry), append(r.Serials, site.entry.Serial)
	}
	for _, signer := range signers {
		r.Serials = append(r.Serials, signer.Serial(1))
	}
	digest := sha256.Sum256(nil)
	list.Roll = &api.SignedRoll{Text: r.String(), MapDigest: digest[:]}
	for _, signer := range signers {
		credential, _ := listed[0].authority.IssueNode(signer, 1, "127.0.0.1") // these fail only if the system has no randomness
		certificate, value, _ := credential.Sign(roll.Statement(network, roll.Hash(digest, r.String())))
		list.Roll.Signatures = append(list.Roll.Signatures, &api.RollSignature{Certificate: certificate, Value: value})
	}
	return list
}

func give(list *api.InfoResponse, sites ...*listingSite) {
	for _, site := range sites {
		site.list.Store(list)
	}
}

// The thief at a is revoked, and d and e are lost. It offers a later roll that shuts out the honest sites.
func TestAFalseRollKeepsNoClientFromStarting(t *testing.T) {
	validators := []protocol.Node{{Role: protocol.Validator}, {Role: protocol.Validator, Site: 1}, {Role: protocol.Validator, Site: 2}}
	for name, signers := range map[string][]protocol.Node{
		"two sites": mapReplicas(0, 1), "one site thrice": mapReplicas(0, 0, 0), "validators": validators, "another text": mapReplicas(0, 1, 2),
	} {
		t.Run(name, func(t *testing.T) {
			sites, config := startWithThief(t)
			give(signedList(2, sites[1:], mapReplicas(0, 1, 2)), sites[1:]...)
			lie := signedList(9, sites[:1], signers)
			if name == "another text" {
				lie.Roll.Signatures = sites[1].list.Load().Roll.Signatures
			}
			give(lie, sites[0])
			sites[3].server.Close()
			sites[4].server.Close()
			c, err := client.Dial(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if asksThief(t, c, sites[0]) {
				t.Error("the client asked the thief")
			}
		})
	}
}

// The three nearest sites give the list from before a's revocation: a is the thief, and b and c are thieves too, or were cut off.
// Sites d and e are up, and have the proof.
func TestAClientHearsTheProofOfItsFarthestSites(t *testing.T) {
	sites, config := startWithThief(t)
	give(signedList(1, sites, mapReplicas(0, 3, 4)), sites...)
	give(signedList(2, sites[1:], mapReplicas(0, 3, 4)), sites[3:]...)
	sites[3].delay.Store(int64(time.Second))
	sites[4].delay.Store(int64(time.Second))
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for deadline := time.Now().Add(10 * time.Second); asksThief(t, c, sites[0]); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the client still asks the thief")
		}
	}
}

// Bug 1603. The thief at a holds the credentials of three replicas of the map, of which the operator has replaced two.
func TestReplacedMapCredentialsKeepNoNewClientFromStarting(t *testing.T) {
	for _, lost := range []int{0, 2} {
		sites, config := startWithThief(t)
		give(signedList(2, sites[1:], mapReplicas(2, 3, 4)), sites[1:]...)
		give(signedList(9, sites[:1], mapReplicas(0, 1, 2)), sites[0])
		for i, site := range sites[1:] {
			if site.delay.Store(int64(50 * time.Millisecond)); i < lost {
				site.server.Close()
			}
		}
		if c := dial(t, config); asksThief(t, c, sites[0]) {
			t.Error("the client asked the thief")
		}
	}
}

// Bug 1604. The second cluster stands for the first after its stolen authority has been replaced.
func TestARollThatAFormerAuthoritySignedDoesNotOutlastARestart(t *testing.T) {
	thieves, before := startWithThief(t)
	give(signedList(9, thieves[:3], mapReplicas(0, 1, 2)), thieves...)
	dial(t, before).Close()

	sites, config := startWithThief(t)
	give(signedList(2, sites, mapReplicas(0, 1, 2)), sites...)
	sites[0].server.Close()
	sites[1].server.Close()
	config.StateDir = before.StateDir
	dial(t, config)
}
