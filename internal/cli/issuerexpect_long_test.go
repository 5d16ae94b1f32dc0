//go:build long

package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// newHeir makes a key in the file heir.key, and returns the address of an issuer with that one holder.
func (d *desk) newHeir() string {
	return d.run("", fmt.Sprint("issuer address --threshold 1 ", d.run("", "issuer keygen @heir.key")["public_key"]))["address"].(string)
}

func (d *desk) awaitIssuers(what string, holds func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.t.Fatalf("two minutes passed before %s", what)
		}
	}
}

func TestAnIssuerIsNotCalledExpectedWhileACoordinatorIsSilent(t *testing.T) {
	d := newDesk(t)
	heir, coordinators := d.newHeir(), d.Config.Map().Topology.Nodes(protocol.Coordinator)
	d.Kill(coordinators...)
	if _, err := d.try("", "issuer expect + "+heir); !strings.Contains(fmt.Sprint(err), "may still take") {
		t.Fatalf("with no coordinator running, it gives %v", err)
	}
	if _, err := d.try("", fmt.Sprint("issuer expect + ", d.Config.Genesis.Issuer())); !strings.Contains(fmt.Sprint(err), "nothing was changed") {
		t.Fatalf("calling it off gives %v", err)
	}
	if err := d.Restart(coordinators...); err != nil {
		t.Fatal(err)
	}
	if err := d.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	d.run("", "issuer expect + "+heir)
	d.run("", fmt.Sprint("issuer expect + ", d.Config.Genesis.Issuer()))
}

func TestTheFirstIssuerIsExpectedAgainAndReturns(t *testing.T) {
	d := newDesk(t)
	d.create("treasury")
	insist := func(command string) {
		d.awaitIssuers(command+" succeeded", func() bool {
			_, err := d.try("", command)
			return err == nil
		})
	}
	for i, next := range []string{d.newHeir(), d.Config.Genesis.Issuer().String()} {
		d.run("", "issuer expect + "+next)
		d.awaitIssuers("the map said whether the issuer has changed", func() bool {
			m, _ := d.Admin.Latest(t.Context())
			return m.Topology.Issuer.String() == next && m.Topology.IssuerDate.Changed == (i > 0)
		})
		order := fmt.Sprint("@order", i)
		insist("issuer succeed + --wallet @treasury --valid-for 10m --order " + order + " " + next)
		for _, key := range []string{d.Config.TrialIssuerKeyPath(0), d.Config.TrialIssuerKeyPath(1), "@heir.key"} {
			d.run("", "issuer sign --yes "+order+" --key "+key)
		}
		insist("issuer submit + --wallet @treasury " + order)
	}
	insist("redeem 5 + --wallet @treasury --trial-key " + d.Config.TrialIssuerKeyPath(0) + " --trial-key " + d.Config.TrialIssuerKeyPath(1))
}
