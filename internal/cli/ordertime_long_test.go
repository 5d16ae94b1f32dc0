//go:build long

package cli

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/wallet"
)

func TestTheClusterSaysWhenAnOrderSettled(t *testing.T) {
	d := newDesk(t)
	d.create("treasury")
	d.run("", "mint 1000 + --wallet @treasury --valid-for 10m --order @mint.json")
	for holder := range 2 {
		d.run("", "issuer sign --yes @mint.json --key "+d.Config.TrialIssuerKeyPath(holder))
	}
	before := time.Now()
	d.run("", "issuer submit + --wallet @treasury @mint.json")
	after := time.Now()
	time.Sleep(3 * time.Second) // by which a guess would be late
	c, err := d.Config.Connect(t.Context(), protocol.Provider, "", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	order, err := wallet.ReadOrder(d.dir + "/mint.json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := wallet.OpenOrCreate(d.dir+"/other", c.Info().Network, c.Info().Issuer)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	for deadline := time.Now().Add(time.Minute); ; {
		records, err := w.Orders(t.Context(), c, order)
		if err == nil && records[0].Exact {
			// Log time trails the clocks, by longer on a busy machine.
			if at := records[0].Time; at.After(after) || at.Before(before.Add(-time.Minute)) {
				t.Errorf("it settled between %s and %s, and is booked at %s", before, after, at)
			}
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the book is %+v: %v", records, err)
		}
		time.Sleep(time.Second)
	}
}
