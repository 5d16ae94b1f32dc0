//go:build long

package released

import "testing"

const thirdFounded, thirdUpgraded, thirdFinalised = "1952eb96.tar.xz", "1952eb96-upgraded.tar.xz", "1952eb96-finalised.tar.xz"

func TestTheStoredDataOfTheThirdReleaseOpensWhole(t *testing.T) {
	dir := unpackArchive(t, thirdFounded)
	ctx, c := startUnpacked(t, dir)
	wantBank(t, todays(t, dir), readRecord(t, dir), "january")
	wantWhole(ctx, t, c)
}

func TestAClusterThatTheThirdReleaseUpgradedOpensWholeAndIsFinalised(t *testing.T) {
	dir := unpackArchive(t, thirdUpgraded)
	ctx, c := startUnpacked(t, dir)
	kestrel, told := todays(t, dir), readRecord(t, dir)
	wantBank(t, kestrel, told, "january")
	wantWhole(ctx, t, c)
	kestrel.run("upgrade", "status", "--wait")
	kestrel.run("credential", "revoke", "--serial", "ca66581707744ff9d050e191ef88fa86e418e0") // the backup's
	kestrel.run("upgrade", "finalise")
	kestrel.issue("mint", "3")
	kestrel.wantAudit(minted+told.MintedLater+5+3, redeemed+2)
}

func TestAClusterThatTheThirdReleaseFinalisedOpensWhole(t *testing.T) {
	ctx, c := startUnpacked(t, unpackArchive(t, thirdFinalised))
	wantWhole(ctx, t, c)
}

func TestTheBackupOfTheThirdReleaseIsRestored(t *testing.T) {
	wantTheBackupToRestore(t, thirdFounded, "--retired records --destroyed a,b,c")
}

func TestABackupThatTwoReleasesWroteIsRestored(t *testing.T) {
	wantTheBackupToRestore(t, thirdUpgraded, "--destroyed a,b,c,d,e")
}

func TestTheBackupOfAFinalisedClusterIsRestored(t *testing.T) {
	wantTheBackupToRestore(t, thirdFinalised, "--destroyed a,b,c,d,e")
}
