//go:build long

package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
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
	if _, err := d.try("", "issuer expect + "+heir); !strings.Contains(fmt.Sprint(err), "has not logged it") {
		t.Fatalf("with no coordinator running, it gives %v", err)
	}
	if _, err := d.try("", fmt.Sprint("issuer expect + ", d.Config.Genesis.Issuer())); !strings.Contains(fmt.Sprint(err), "does not answer") {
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

func TestTheFirstIssuerIsNotExpectedOnceItHasBeenReplaced(t *testing.T) {
	d := newDesk(t)
	d.create("treasury")
	heir := d.newHeir()
	d.run("", "issuer expect + "+heir)
	d.awaitIssuers("the validators knew of the successor", func() bool {
		_, err := d.try("", "issuer succeed + --wallet @treasury --valid-for 10m --order @order "+heir)
		return err == nil
	})
	for _, key := range []string{d.Config.TrialIssuerKeyPath(0), d.Config.TrialIssuerKeyPath(1), "@heir.key"} {
		d.run("", "issuer sign --yes @order --key "+key)
	}
	d.awaitIssuers("the succession settled", func() bool {
		_, err := d.try("", "issuer submit + --wallet @treasury @order")
		return err == nil
	})
	d.awaitIssuers("two sites had applied it", func() bool {
		return twoSitesSay(d.Reports(t.Context()), func(r health.Report) bool { return r.Coordinator.IssuerChanged })
	})
	if _, err := d.try("", fmt.Sprint("issuer expect + ", d.Config.Genesis.Issuer())); !strings.Contains(fmt.Sprint(err), "has been replaced") {
		t.Errorf("it gives %v", err)
	}
}
