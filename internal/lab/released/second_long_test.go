//go:build long

package released

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const founded, upgraded = "1bac1a95.tar.xz", "1bac1a95-upgraded.tar.xz"

func TestTheStoredDataOfTheSecondReleaseOpensWhole(t *testing.T) {
	dir := unpackArchive(t, founded)
	ctx, c := startUnpacked(t, dir)
	wantBank(t, todays(t, dir), readRecord(t, dir), "january")
	wantWhole(ctx, t, c)
}

func TestAClusterThatTheSecondReleaseUpgradedOpensWholeAndIsFinalised(t *testing.T) {
	dir := unpackArchive(t, upgraded)
	ctx, c := startUnpacked(t, dir)
	wantWhole(ctx, t, c)
	kestrel := todays(t, dir)
	kestrel.run("upgrade", "status", "--wait")
	if _, err := kestrel.try("", "upgrade", "finalise"); !strings.Contains(fmt.Sprint(err), "revoke its credential") {
		t.Errorf("beside a backup of unknown release, finalise gives %v", err)
	}
	kestrel.run("credential", "revoke", "--serial", "ca5d5a9077fe082540a4e480940aeed6044d42")
	kestrel.run("upgrade", "finalise")
	kestrel.issue("mint", "3")
	kestrel.wantAudit(minted+readRecord(t, dir).MintedLater+5+3, redeemed+2)
}

// Each restore waits for an admission window, so each has a test of its own, and CI runs them side by side.
func TestTheBackupOfTheSecondReleaseIsRestored(t *testing.T) {
	wantTheBackupToRestore(t, founded, "--retired records --destroyed a,b,c")
}

func TestTheBackupOfAClusterThatTheSecondReleaseUpgradedIsRestored(t *testing.T) {
	wantTheBackupToRestore(t, upgraded, "--destroyed a,b,c,d,e")
}

// wantTheBackupToRestore is told what remains of the sites, as flags of `restore build`.
func wantTheBackupToRestore(t *testing.T, archive, remains string) {
	dir := unpackArchive(t, archive)
	kestrel, told, store := todays(t, dir), readRecord(t, dir), "file://"+dir+"/store"
	kestrel.run("backup", "verify", "--from", store)
	if strings.Contains(archive, "upgraded") { // the load's claims then come from its stored journal
		os.Remove(dir + "/claims/load")
		kestrel.run("wallet", "claims", "--journal", "journal", "--since", "2027-01-01", "--out", "claims/load")
	}
	kestrel.run(append([]string{"restore", "build", "--from", store, "--claims", "claims", "--supply", fmt.Sprint(minted + told.MintedLater - redeemed), "--redeemed", fmt.Sprint(redeemed), "--issuer", kestrel.firstIssuer()}, strings.Fields(remains)...)...)
	if err := os.RemoveAll(dir + "/nodes"); err != nil {
		t.Fatal(err)
	}
	kestrel.run("restore", "fetch", "--from", store, "--out", dir, "--anchors", "memory")
	kestrel.wallet("alice", "mirror", "alice.mirror")

	ctx, c := start(t, dir)
	wantRestored(ctx, t, c, told)
	kestrel.wantAudit(minted+told.MintedLater, redeemed)
	if _, hasBank := told.Said["hotel"]; hasBank {
		wantBank(t, kestrel, told, "january-again") // since the restore has lost that list
	}
	wantWallets(t, kestrel, told)
	wantANewDiskToJoin(ctx, t, c)
}

// wantANewDiskToJoin starts a replica with only its credential, and then with only that and its data.
func wantANewDiskToJoin(ctx context.Context, t *testing.T, c *local.Cluster) {
	node := protocol.Node{Role: protocol.Shard, Group: 1, Site: 4}
	for _, kept := range [][]string{{"credential.pem"}, {"credential.pem", "data"}} {
		c.Kill(node)
		files, err := filepath.Glob(filepath.Dir(c.Config.DataDir(node)) + "/*")
		for _, path := range files {
			if !slices.Contains(kept, filepath.Base(path)) {
				err = errors.Join(err, os.RemoveAll(path))
			}
		}
		if err := errors.Join(err, c.Restart(node), c.WaitReady(ctx)); err != nil {
			t.Fatal(err)
		}
	}
}

// wantRestored lets a rejection of the last seconds have another reason, since nobody claims those.
func wantRestored(ctx context.Context, t *testing.T, c *local.Cluster, told record) {
	provider, err := c.Config.Connect(ctx, protocol.Provider, "", 0)
	if err != nil {
		t.Fatal(err)
	}
	defer provider.Close()
	lost, rejected := c.Config.Map().Topology.LastRestore().Lost, []int{}
	for i, sent := range told.Payments {
		ref, _ := new(money.Payment).Decode(sent.Bytes)
		if result := (client.Result{Reason: sent.Reason}); result.Final() && !result.Confirmed() && ref.Expiry >= lost.From {
			told.Payments[i].Reason, rejected = 0, append(rejected, i)
		}
	}
	settleDoubts(ctx, t, provider, &told)
	for _, i := range rejected {
		if (client.Result{Reason: told.Payments[i].Reason}).Confirmed() {
			t.Errorf("payment %d was rejected, and is now confirmed", i)
		}
	}
	wantLedger(ctx, t, provider, told)
}

// wantBank checks the orders, and the bank's owners, each of whom had 1,000. By now all that was pending or reserved has expired.
// It finishes the pending list under some key.
func wantBank(t *testing.T, kestrel program, told record, listKey string) {
	hotel := told.Said["hotel"].Address
	bank := func(owner string, args ...string) reply {
		t.Helper()
		return kestrel.wallet("bank", append(args, "--owner", owner)...)
	}
	refused := func(code int, command string, args ...any) {
		t.Helper()
		if _, err := kestrel.try("", strings.Fields(fmt.Sprintf(command, args...))...); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("exit status %d:", code)) {
			t.Errorf("%s: want exit code %d, got %v", command, code, err)
		}
	}
	for name, again := range map[string]reply{
		"keyed.order": kestrel.run("issuer", "submit", "keyed.order", "--wallet", "issuer.wallet"),
		"keyed":       bank("keyed", "pay", hotel, "10", "--idempotency-key", "invoice-1"),
		"captured":    bank("guest", "reserve", hotel, "100", "--until", "1h", "--idempotency-key", "stay-1"),
		"capture":     kestrel.wallet("hotel", "capture", told.Said["captured"].Token, "60"),
	} {
		if first := told.Said[name]; !again.Repeated || again.ID != first.ID || again.Receipt != first.Receipt || again.Token != first.Token {
			t.Errorf("%s was %+v, and its repeat is %+v", name, first, again)
		}
	}
	refused(1, "issuer submit lapsed.order --wallet issuer.wallet")
	refused(6, "wallet pay %s 11 --idempotency-key invoice-1 --owner keyed --wallet bank.wallet", hotel)
	refused(1, "wallet pay %s 30 --idempotency-key regretted --owner cancelled --wallet bank.wallet", hotel)

	for _, list := range [][]string{{"wages.csv", "--idempotency-key", "january"}, {"bonus.csv"}} {
		bank("listed", slices.Concat([]string{"pay-list", "--out", list[0] + ".again"}, list)...)
		first, _ := os.ReadFile(filepath.Join(kestrel.dir, list[0]+".paid.csv"))
		if again, err := os.ReadFile(filepath.Join(kestrel.dir, list[0]+".again")); err != nil || string(again) != string(first) {
			t.Errorf("the outcomes of %s were\n%s\nand are now\n%s (%v)", list[0], first, again, err)
		}
	}
	bank("guest", "receive", told.Said["capture"].Receipt)
	bank("guest", "reclaim", told.Said["reserved"].Token)
	bank("cancelling", "status")
	bank("listing", "status")
	bank("listing", "pay-list", "wages.csv", "--idempotency-key", listKey, "--out", "finished.csv")
	kestrel.wallet("hotel", "receive", told.Said["keyed"].Receipt)

	for owner, paid := range map[string]uint64{"keyed": 10, "listed": 21 + 22 + 23, "guest": 60, "cancelled": 0, "cancelling": 0, "listing": 21 + 22} {
		if got := bank(owner, "balance"); got.Spendable != 1000-paid || got.Reserved != 0 {
			t.Errorf("%s has paid %d, and has the balance %+v", owner, paid, got)
		}
	}
	kestrel.wantBalance("hotel", "default", 60+10)
	kestrel.wallet("bank", "check", "--all")
}
