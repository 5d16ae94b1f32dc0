//go:build long

package released

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
)

// A shell runs the manual's commands. In them, kestrel is today's program, and old is the release.
type shell struct{ today, released program }

func (s shell) try(format string, args ...any) (fields map[string]any, _ error) {
	script := fmt.Sprintf(`kestrel() { "%s" "$@"; }; old() { "%s" "$@"; }; `, s.today.path, s.released.path) + fmt.Sprintf(format, args...)
	var complaint strings.Builder
	cmd := exec.CommandContext(s.today.t.Context(), "sh", "-ec", script)
	cmd.Dir, cmd.Env, cmd.Stderr = s.today.dir, append(os.Environ(), commandVariable+"=1", "XDG_CACHE_HOME="+s.today.dir, "HOME="+s.today.dir), &complaint
	output, err := cmd.Output()
	if json.Unmarshal(output, &fields); err != nil {
		return fields, fmt.Errorf("%s: %w: %s%s", script, err, output, &complaint)
	}
	return fields, nil
}

// get returns a field of what a command prints.
func (s shell) get(field, format string, args ...any) string {
	s.today.t.Helper()
	fields, err := s.try(format, args...)
	if err != nil {
		s.today.t.Fatal(err)
	}
	return fmt.Sprint(fields[field])
}

func (s shell) refused(words, format string, args ...any) map[string]any {
	s.today.t.Helper()
	fields, err := s.try(format, args...)
	if err == nil || !strings.Contains(err.Error(), words) {
		s.today.t.Fatalf("%s: got %v, want an error about %q", format, err, words)
	}
	return fields
}

// This test needs OpenSSL. Traps C7 and F16 are in it too.
func TestFormat3WorksOnAnUpgradedClusterWhileTwoSitesFail(t *testing.T) {
	released := written(t)
	ctx, c := start(t, released.dir)
	s := shell{todays(t, released.dir), released}
	s.get("", `openssl ecparam -name prime256v1 -genkey -noout -out phone.key; openssl ec -in phone.key -pubout -out phone.pem
		kestrel wallet create --no-passphrase --wallet b.wallet; old wallet create --no-passphrase --wallet o.wallet`)
	bank, old := s.get("address", "kestrel wallet address --wallet b.wallet --json"), s.get("address", "old wallet address --wallet o.wallet --json")
	phone := s.get("address", "kestrel wallet add ann --device-key phone.pem --wallet b.wallet --json")
	released.wallet("o", "receive", released.issue("mint", "1000", "--to", old).Receipt)
	s.today.wallet("b", "receive", "--owner", "ann", released.wallet("o", "pay", phone, "300").Receipt)
	s.today.wallet("b", "receive", released.wallet("o", "pay", bank, "300").Receipt)
	s.refused("finalise", "kestrel wallet reserve %s 5 --until 1h --wallet b.wallet", old)

	s.today.run("upgrade", "status", "--wait")
	s.today.run("upgrade", "finalise")
	s.get("", "kestrel keys publish > keys.json")
	for s.get("full_receipt", "kestrel wallet pay %s 1 --wallet b.wallet --json", bank) == "<nil>" && sleep.For(ctx, 100*time.Millisecond) {
	}
	s.get("", "kestrel wallet add shop --wallet b.wallet")
	holders := "--trial-key offline/issuer-1.key --trial-key offline/issuer-2.key"
	for round, treasury := range []string{"issuer", "new0"} {
		s.payByPhoneAndProve(old)
		s.reserve()
		holders = s.succeed(treasury, holders, round)
		c.Kill(c.At(0, 3)...)
	}
	released.wantBalance("o", "default", 440)
	s.today.wantBalance("b", "default", 210)
	s.today.wantBalance("b", "shop", 90)
	if audit := released.run("audit"); !audit.Balanced {
		t.Errorf("the audit is %+v", audit)
	}
}

func (s shell) payByPhoneAndProve(payee string) {
	id := s.refused("exit status 4", "kestrel wallet pay %s 20 --owner ann --wallet b.wallet --json", payee)["id"].(string)
	raw, _ := hex.DecodeString(id)
	os.WriteFile(s.today.dir+"/id", raw, 0o600)
	const sign = "openssl dgst -sha256 -sign phone.key -out signature id; kestrel wallet sign %s signature --owner ann --wallet b.wallet --json"
	s.released.wallet("o", "receive", s.get("receipt", sign, id))
	s.get("", "kestrel wallet prove %s --wallet b.wallet > proof.txt", s.get("full_receipt", sign, id))
	if got := s.get("to", "kestrel receipt verify --keys keys.json proof.txt --json"); got != payee {
		s.today.t.Errorf("the proof is for %s", got)
	}
}

func (s shell) reserve() {
	const payer, shop = " --wallet b.wallet --json", " --wallet b.wallet --owner shop --json"
	reserve := func(until string) string {
		return s.get("token", "kestrel wallet reserve %s 60 --until %s"+payer, s.get("address", "kestrel wallet address"+shop), until)
	}
	captured, released, lapsing := reserve("1h"), reserve("2h"), reserve("8s")
	s.get("", "kestrel wallet take-token %[1]s --until 10m"+shop+"; kestrel wallet capture %[1]s 45"+shop+"; kestrel wallet reclaim %[1]s --captured 45"+payer, captured)
	s.refused("still reserved", "kestrel wallet reclaim %s"+payer, released)
	s.get("", "kestrel wallet release %[1]s"+shop+"; kestrel wallet reclaim %[1]s"+payer, released)
	s.get("", "for i in $(seq 60); do kestrel wallet reclaim %s"+payer+" && exit; sleep 1; done; exit 1", lapsing)
}

// succeed changes the issuer, loses its wallet, and mints from a new one. It returns the new holders.
func (s shell) succeed(treasury, holders string, round int) string {
	var keys, heirs string
	for _, name := range []string{"x", "y"} {
		keys += " " + s.get("public_key", "kestrel issuer keygen %s%d.key --json", name, round)
		heirs += fmt.Sprintf(" --trial-key %s%d.key", name, round)
	}
	heir := s.get("address", "kestrel issuer address --threshold 2 %s --json", keys)
	s.refused("operator expects", "kestrel issuer succeed %s --wallet %s.wallet %s %s", heir, treasury, holders, heirs)
	s.get("", "kestrel issuer expect %s", heir)
	s.get("", "rm -f change.json; for i in $(seq 60); do kestrel issuer succeed %s --wallet %s.wallet --valid-for 10m --order change.json && exit; sleep 1; done; exit 1", heir, treasury)
	s.get("", "for key in %s; do kestrel issuer sign change.json --yes --key $key; done", strings.ReplaceAll(holders+heirs, "--trial-key", ""))
	s.get("", "kestrel issuer submit change.json --wallet %s.wallet", treasury)
	s.refused("not one of the issuer's", "kestrel mint 5 --wallet %s.wallet %s", treasury, holders)
	s.get("", `w="--wallet new%d.wallet"; kestrel wallet create --no-passphrase $w; kestrel issuer recover $w; kestrel mint 50 $w %[2]s; kestrel redeem 20 $w %[2]s`, round, heirs)
	return heirs
}
