//go:build long

package cli

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Bug 580. The sites are far apart, so the question is answered while the payment waits.
func TestAnOperatorsQuestionChangesNoProvidersAnswer(t *testing.T) {
	c, coins := startQuiet(t, cluster.Plan{Layout: smallest})
	credential, err := c.Config.Credential(protocol.Operator, "")
	c.check(err)
	web := http.Client{Transport: &http.Transport{TLSClientConfig: credential.ClientConfig()}}
	defer web.CloseIdleConnections()
	for _, p := range c.passOn(coins[:10]) {
		told := make(chan client.Result, 1)
		c.check(c.client.Send(client.Request{Payment: p.Encode(), Deadline: time.Now().Add(time.Minute), Done: func(r client.Result) { told <- r }}))
		for _, validator := range c.Config.NodesOf(protocol.Validator) {
			at := c.Config.Endpoint(validator)
			go func() {
				for _, name := range []string{fmt.Sprint("id=", p.ID()), fmt.Sprint("digest=", p.Ref().Digest)} {
					if response, err := web.Get(fmt.Sprintf("https://%s/outcome?%s&expiry=%d", at.Address(at.AdminPort), name, p.Expiry-3600)); err == nil {
						response.Body.Close()
					}
				}
			}()
		}
		if r := <-told; !r.Confirmed() {
			t.Errorf("the provider is told %s, and later %v", r, c.outcomes([]*money.Payment{p}, time.Minute))
		}
	}
}

// Bug 581.
func TestADamagedReceiptIsNotCalledRejected(t *testing.T) {
	c := startChanging(t, smallest)
	receipt := wallet.Receipt{Ref: c.first.Ref(), Coin: c.first.Coin(c.first.ID(), 0)}
	c.says("payment --json "+receipt.String(), `"outcome":"confirmed"`)
	receipt.Ref.Expiry -= 4096
	c.refused("payment "+receipt.String(), "damaged")
	c.refused(fmt.Sprintf(`payment {"id":"%s","ref":{"expiry":%d,"digest":"%s"}}`, c.first.ID(), receipt.Ref.Expiry, receipt.Ref.Digest), "damaged")
	c.says(fmt.Sprintf(`payment {"expiry":%d,"digest":"%s"}`, receipt.Ref.Expiry, receipt.Ref.Digest), "A mistyped ref gets that answer too")
}

func TestARotationGetsOverItsOperatorsSlips(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	c.run("credential issue provider bank")
	c.run("credential issue auditor leaver")
	leaver, err := c.Config.Credential(protocol.Auditor, c.Config.CredentialPath(protocol.Auditor, "leaver"))
	c.check(err)

	// Bug 586.
	c.refused("authority begin --valid-for 10h", "sooner than the present one")
	c.run("authority begin")
	c.check(os.Remove(filepath.Join(c.Config.OfflineDir(), "authority-next.pem")))
	c.refused("authority reissue", "kestrel authority begin")
	c.says("authority begin", "Made authority")
	c.says("authority begin", "had begun already")

	// Bug 590.
	missed := nodeNamed("validator-0-b")
	c.restart(slices.DeleteFunc(c.Config.AllNodes(), func(n protocol.Node) bool { return n == missed })...)
	c.says("authority status --wait", "These nodes are left: validator-0-b.")
	c.followRotation("", runReissue)

	// Bug 582. A run of reissue was killed once it had written this.
	next, err := cluster.IssuingAuthority(c.Config.OfflineDir(), c.trust().Reissue())
	c.check(err)
	_, err = c.Config.Issue(next, protocol.Provider, "bank", filepath.Join(draftsDir(c.Config), "provider-bank.pem"))
	c.check(err)
	c.run("credential revoke bank")
	c.run("authority reissue")
	c.check(c.AwaitMap(c.ctx))
	if sites := c.admitting("bank"); sites != "" {
		t.Errorf("the revoked provider is let in at %s", sites)
	}

	// Bug 591.
	c.says("credential revoke --serial "+leaver.Serial, "It can still call with ca"+string(next.ID()))
}
