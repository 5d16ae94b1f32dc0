package bank

import (
	"context"
	"os"
	"slices"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/postgres"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const (
	loseInstance = "lose-instance" // each bank's writer is killed, and its files are removed
	loseDatabase = "lose-database" // each bank's primary freezes, and a standby is promoted
	deadBank     = "dead-bank"     // a payroll goes to a third bank, which never answers
	twoSites     = "two-sites"     // the two sites that lead most are cut off, for a third of the run
)

// Faults are those that a run can have.
var Faults = []string{loseInstance, loseDatabase, deadBank, twoSites}

const deadName, deadReceipts = "dead", 40_000

// strike returns once the fault is over.
func (r *run) strike(ctx context.Context) (err error) {
	defer postgres.Recover(&err)
	if r.Fault == "" || !sleep.For(ctx, r.Duration/3) {
		return nil
	}
	r.say("%s", r.Fault)
	r.cpu.read()
	switch banks := []*bank{r.payers, r.shops}; r.Fault {
	case loseInstance:
		for _, b := range banks {
			writer, err := b.writer(ctx)
			if err != nil {
				return err
			}
			writer.process.Kill()
			if err := os.RemoveAll(writer.dir); err != nil {
				return err
			}
		}
	case loseDatabase:
		for _, b := range banks {
			b.database.Primary.Freeze()
			b.database.FailOver()
		}
	case deadBank:
		address := wallet.FullAddress(money.GenerateKey().Owner(), deadName)
		return r.payList(ctx, "to the dead", deadReceipts, 1, func(int) (string, account) { return address, account{deadName, ""} })
	case twoSites:
		heal := r.cluster.WAN.Isolate(wan.Sites(r.sitesThatLeadMost(ctx)[:2]...))
		sleep.For(ctx, r.Duration/3)
		heal()
	}
	return nil
}

// sitesThatLeadMost puts the banks' own sites first among those that lead equally.
func (r *run) sitesThatLeadMost(ctx context.Context) (sites []protocol.Site) {
	var led [protocol.Sites]int
	for _, leader := range local.LeadersIn(r.cluster.Reports(ctx)) {
		led[leader.Site]++
	}
	for site := range protocol.Sites {
		sites = append(sites, protocol.Site(site))
	}
	slices.SortStableFunc(sites, func(a, b protocol.Site) int { return led[b] - led[a] })
	return sites
}
