//go:build long || race

package cli

import (
	"testing"
)

func TestDemoTwiceOnOneDirectory(t *testing.T) {
	dir := t.TempDir()
	d := startDemo(t, dir)
	d.checkTour("a new network")
	commands := d.suggested(programName())
	if len(commands) < 6 {
		t.Fatalf("the demo suggests only %q", commands)
	}
	for _, command := range commands {
		d.run(command)
	}
	d.t.Setenv(passphraseVariable, "open sesame")
	d.useWallets()
	d.runAStall()
	d.createsNoWalletUnseen()
	d.holdCeremony()
	before := d.expect("audit"+atDemo, "balanced", true)
	if before["minted"] != 1_005_700.0 || before["redeemed"] != 200.0 || before["unspent_value"] != 1_005_500.0 {
		t.Errorf("the audit found %v", before)
	}
	d.stop()
	d.checkNothingListens()

	d = startDemo(t, dir)
	d.checkTour("the same money")
	d.expect("audit"+atDemo, "unspent_value", before["unspent_value"])
	d.expect("wallet pay"+atDemo+" --wallet @new.wallet "+d.address("bob")+" 120", "answer", "confirmed")
}
