//go:build long

package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestNoIssuersAddressIsPaidHoweverManyHaveFollowedIt(t *testing.T) {
	d := newDesk(t)
	d.create("treasury")
	running, err := d.Config.Connect(t.Context(), protocol.Provider, "", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer running.Close()
	await := func(what string, holds func() bool) {
		for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("a minute passed before %s", what)
			}
		}
	}
	keys := []string{d.Config.TrialIssuerKeyPath(0), d.Config.TrialIssuerKeyPath(1)}
	var issuers []string
	for i := range 3 {
		key, order := fmt.Sprint(d.dir, "/key", i), fmt.Sprint(d.dir, "/order", i)
		heir := d.run("", fmt.Sprint("issuer address --threshold 1 ", d.run("", "issuer keygen "+key)["public_key"]))["address"].(string)
		d.run("", "issuer expect + "+heir)
		await("the validators knew of the successor", func() bool {
			_, err := d.try("", "issuer succeed + --wallet @treasury --valid-for 10m --order "+order+" "+heir)
			return err == nil
		})
		await("a running client knew the lineage", func() bool { return running.Info().Lineage.Len() == i })
		issuers = append(issuers, heir)
		for n, issuer := range issuers {
			if _, err := d.try("", "wallet pay + --wallet @treasury "+issuer+" 5"); err == nil || !strings.Contains(err.Error(), "issuer's signing keys") {
				t.Errorf("while issuer %d is expected, paying issuer %d gives %v", i+1, n+1, err)
			}
		}
		for _, key := range append(keys, key) {
			d.run("", "issuer sign --yes "+order+" --key "+key)
		}
		d.run("", "issuer submit + --wallet @treasury "+order)
		keys = []string{key}
	}
}

func TestAMistypedRefIsNotCalledRejected(t *testing.T) {
	c := startChanging(t, smallest)
	ref := c.first.Ref()
	ref.Expiry -= 4096
	c.says(fmt.Sprintf(`payment --json {"expiry":%d,"digest":"%s"}`, ref.Expiry, ref.Digest), `"outcome":"none is recorded under this ref"`)
	c.says(fmt.Sprintf(`payment --json {"id":"%s","expiry":%d,"digest":"%s"}`, ref.ID(c.first.Network), ref.Expiry, ref.Digest), `"outcome":"rejected (expired)"`)
}
