package released

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// These are the sums of testdata/write.
const minted, redeemed = 1_400_000, 1_000

// A record is what the release told its users.
type record struct {
	Payments []struct {
		Bytes  []byte
		Reason api.Reason // zero if the payment was left in doubt
	}
	Phrase           string // Alice's
	Request, Receipt string // of her purchase at the shop
	UntakenGift      string // a receipt that Bob has yet to take
	MintedLater      uint64 // besides minted
	// Said has the output of some commands of 1bac1a95.
	Said map[string]reply
}

func readRecord(t *testing.T, dir string) (told record) {
	text, err := os.ReadFile(filepath.Join(dir, "told.json"))
	if err == nil {
		err = json.Unmarshal(text, &told)
	}
	if err != nil {
		t.Fatal(err)
	}
	return told
}

// wantWhole checks all that testdata/write left, and then mints 5 and redeems 2.
func wantWhole(ctx context.Context, t *testing.T, c *local.Cluster) {
	told := readRecord(t, c.Config.Dir())
	provider, err := c.Config.Connect(ctx, protocol.Provider, "", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer provider.Close()
	kestrel := todays(t, c.Config.Dir())

	settleDoubts(ctx, t, provider, &told)
	wantLedger(ctx, t, provider, told)
	for len(c.Config.NodesOf(protocol.Shard)) > 2*protocol.Sites {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatal("the drain that was under way never ended")
		}
	}
	wantLedger(ctx, t, provider, told)
	kestrel.wantAudit(minted+told.MintedLater, redeemed)
	if revoked, err := c.Config.Connect(ctx, protocol.Provider, c.Config.CredentialPath(protocol.Provider, "closed-bank"), 0); err == nil {
		revoked.Close()
		t.Error("a provider that was revoked is admitted again")
	}

	wantWallets(t, kestrel, told)
	kestrel.issue("mint", "5")
	kestrel.issue("redeem", "2")
	kestrel.wantAudit(minted+told.MintedLater+5, redeemed+2)
}

// settleDoubts sends again each payment that had no answer, and notes the answer.
func settleDoubts(ctx context.Context, t *testing.T, provider *client.Client, told *record) {
	outcomes := map[api.Reason]int{}
	for i, p := range told.Payments {
		if p.Reason == 0 {
			result, err := provider.Submit(ctx, p.Bytes)
			if err != nil || !result.Final() {
				t.Fatalf("payment %d stays in doubt: %v, %v", i, result, err)
			}
			told.Payments[i].Reason = result.Reason
			outcomes[result.Reason]++
		}
	}
	if t.Log("the payments in doubt ended as", outcomes); len(outcomes) == 0 {
		t.Fatal("no payment was in doubt")
	}
}

// wantLedger checks each payment's outcome, and that just those coins exist which follow from the outcomes.
func wantLedger(ctx context.Context, t *testing.T, provider *client.Client, told record) {
	want, made, spent := map[money.Ref]api.Reason{}, map[money.Coin]bool{}, map[money.Coin]bool{}
	for _, sent := range told.Payments {
		var p money.Payment
		ref, err := p.Decode(sent.Bytes)
		if err != nil {
			t.Fatal(err)
		}
		want[ref] = sent.Reason
		confirmed := client.Result{Reason: sent.Reason}.Confirmed()
		for i := range p.Outputs {
			made[p.Coin(ref.ID(p.Network), i)] = confirmed
		}
		for _, coin := range p.Inputs {
			if confirmed && spent[coin] {
				t.Errorf("%v was spent twice", coin)
			}
			spent[coin] = spent[coin] || confirmed
		}
	}
	for len(want) > 0 {
		refs := slices.Collect(maps.Keys(want))[:min(len(want), 500)]
		results, err := provider.Outcomes(ctx, refs...)
		if ctx.Err() != nil {
			t.Fatalf("%d outcomes were never given: %v", len(want), err)
		}
		for i, result := range results {
			if !result.WorthRetrying() {
				if result.Reason != want[refs[i]] {
					t.Errorf("%v was %v, and is now %v", refs[i], want[refs[i]], result.Reason)
				}
				delete(want, refs[i])
			}
		}
	}
	for coins := range slices.Chunk(slices.Collect(maps.Keys(made)), 500) {
		unspent, err := clients.Unspent(ctx, provider, coins...)
		if err != nil {
			t.Fatal(err)
		}
		for i, coin := range coins {
			if want := made[coin] && !spent[coin]; unspent[i] != want {
				t.Errorf("%v is unspent: %v, want %v", coin, unspent[i], want)
			}
		}
	}
}

func wantWallets(t *testing.T, kestrel program, told record) {
	const alice = 50_000 - 400 - 2_500 - 300
	kestrel.wantBalance("issuer", "default", 1_000_000-redeemed-50_000-900)
	kestrel.wantBalance("shop", "Jose\u0301", 400)
	if kestrel.wallet("shop", "request", "order-1").Paid != true || kestrel.wallet("shop", "request", "order-2").Paid == true {
		t.Error("want the shop's first order paid, and not its second")
	}
	if again := kestrel.wallet("alice", "pay", told.Request, "--yes"); again.Receipt != told.Receipt {
		t.Errorf("paying the request again gave %+v, and not the first receipt", again)
	}
	if _, err := kestrel.try("", "wallet", "receive", told.Receipt, "--wallet", "shop.wallet"); err == nil {
		t.Error("the shop took a receipt again")
	}
	kestrel.wantBalance("alice", "default", alice)
	kestrel.wantBalance("shop", "default", 2_500)

	// Bob's pending payment of 70 settles now, unless it has expired.
	bob := uint64(900 + 300)
	pending := kestrel.wallet("bob", "status").Payments
	if len(pending) != 1 || pending[0].Answer != "confirmed" && pending[0].Answer != "rejected" {
		t.Fatalf("Bob's payments are %+v", pending)
	} else if pending[0].Answer == "confirmed" {
		bob -= 70
	}
	kestrel.wallet("bob", "receive", told.UntakenGift, "--credential", "credentials/provider-first-bank.pem")
	kestrel.wallet("bob", "receive", kestrel.wallet("alice", "pay", kestrel.wallet("bob", "address").Address, "11").Receipt)
	kestrel.wantBalance("bob", "default", bob+11)
	for _, name := range []string{"issuer", "alice", "bob", "shop"} {
		kestrel.wallet(name, "check")
	}

	if err := os.Remove(filepath.Join(kestrel.dir, "alice.wallet")); err != nil {
		t.Fatal(err)
	}
	if _, err := kestrel.try(told.Phrase+"\n", "wallet", "restore", "--wallet", "alice.wallet", "--mirror", "alice.mirror"); err != nil {
		t.Fatal(err)
	}
	kestrel.wantBalance("alice", "default", alice-11)
}
