package health

import (
	"fmt"
	"strings"
	"testing"
)

// sceneOf has a letter for each site. Its replicas are p: proven, D: proven with durable anchors, u: unproven,
// r: about to rely on durable anchors, b: barred, e: empty, x: proven but cut off, or -: silent.
func sceneOf(sites string) scene {
	s, led := healthyScene(), strings.Count(sites, "p")+strings.Count(sites, "D") >= 3
	for name, r := range s {
		kind := sites[r.Node.Site]
		if kind == '-' {
			delete(s, name)
		}
		if r.Replica == nil {
			continue
		}
		r.Disk = &Disk{Anchors: anchorsInMemory}
		if kind == 'D' || kind == 'r' {
			r.Disk.Anchors = "/mnt/anchors"
		}
		if kind == 'x' {
			r.Links.Down = allSites
		}
		if kind == 'b' {
			r.Replica.Barred = "it is a copy"
		}
		r.Replica.Unproven, r.Replica.Rebooted, r.Replica.Empty = !strings.ContainsRune("pDx", rune(kind)), kind == 'r', kind == 'e'
		if r.Replica.Unproven || !led {
			r.Ready, r.Replica.State = false, Recovering
		}
	}
	return s
}

func TestAWaitForProofNamesTheSitesAndTheCommand(t *testing.T) {
	for _, test := range []struct{ sites, wait, says, never string }{
		{"ppu--", "[d e] [c] 1 []", "bring back sites d and e|run `kestrel vouch --site c --current-and-only-copy`|can lose confirmed payments", "catches up by itself"},
		{"xp-pu", "[a c] [e] 1 []", "bring back sites a and c|run `kestrel vouch --site e", "catches up by itself"},
		{"uuuu-", "[e] [a b c d] 3 []", "bring back site e|any 3 of `kestrel vouch --site a", "catches up by itself"},
		{"ppuee", "[d e] [c] 1 []", "bring back sites d and e|check the mounts", "catches up by itself"},
		{"ppb--", "[d e] [] 1 [c]", "bring back sites d and e|Barred, because it is a copy: coordinator-0-c|kestrel vouch --name", VouchForSite},
		{"ppbbb", "[] [] 1 [c d e]", "barred directories at sites c, d and e", "safest to bring back"},
		{"pppb-", "", "The others bring it up to date", "kestrel vouch"},
		{"ppr--", "", "", "kestrel vouch"},
		{"uuuuu", "", "", "kestrel vouch"},
		{"pu---", "", "No majority", "kestrel vouch"},
	} {
		status, wait := sceneOf(test.sites).diagnose(), ""
		for _, w := range status.Waits {
			wait += fmt.Sprint(w.Away, w.VouchFor, w.WordsNeeded, w.Barred)
		}
		if wait != test.wait || wait != "" && (status.Level != Critical || !strings.Contains(status.Problems[0].What, "does not end by itself")) {
			t.Errorf("%s: the wait is %q, want %q as the worst problem of %+v", test.sites, wait, test.wait, status.Problems)
		}
		text := fmt.Sprint(status.Problems)
		for part := range strings.SplitSeq(test.says, "|") {
			if !strings.Contains(text, part) || strings.Contains(text, test.never) {
				t.Errorf("%s: want %q and not %q in %s", test.sites, part, test.never, text)
			}
		}
	}
}

func TestTheStatusSaysWhichRebootsWouldMakePaymentsWait(t *testing.T) {
	for _, test := range []struct {
		sites           string
		level           Level
		may, wait, says string
	}{
		{"ppppp", Healthy, "abcde", "[]", "a power cut at sites a, b, c, d or e"},
		{"DDDDp", Healthy, "abcde", "[]", `"/mnt/anchors" at sites a, b, c and d; "memory" at site e`},
		{"ppDD-", Degraded, "abcde", "[[a b]]", "for your word: a+b."},
		{"ppDDe", Degraded, "abcde", "[[a b]]", "for your word: a+b."},
		{"ppD--", Degraded, "de", "[[a] [b]]", "Do not reboot sites a, b or c"},
		{"DDD--", Degraded, "de", "[]", "Do not reboot sites a, b or c"},
		{"ppu--", Critical, "", "[]", `"memory" at sites a, b and c`},
	} {
		status, may := sceneOf(test.sites).diagnose(), ""
		for _, site := range status.Reboots.Sites {
			if site.MayReboot {
				may += site.Site
			}
		}
		if r := status.Reboots; status.Level != test.level || may != test.may || fmt.Sprint(r.WouldWait) != test.wait || !strings.Contains(fmt.Sprint(r.Advice), test.says) {
			t.Errorf("%s is %s with %+v, want %+v", test.sites, status.Level, r, test)
		}
	}
}

func TestAnchorsWhoseDirectoryHasGoneAreNotCountedOn(t *testing.T) {
	s := sceneOf("DDD--")
	s["shard-0-c"].Disk.AnchorsUnusable = true
	if status := s.diagnose(); fmt.Sprint(status.Reboots.WouldWait) != "[[c]]" || !strings.Contains(fmt.Sprint(status.Problems), "anchors is missing on shard-0-c") {
		t.Errorf("got %+v and %+v", status.Reboots, status.Problems)
	}
}
