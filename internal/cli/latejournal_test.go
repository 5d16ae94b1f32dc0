package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Bug 902. The program's container was replaced ten minutes ago, or two hours ago.
func TestAJournalThatWasBegunLateDoesNotSayThatItsClaimsAreWhole(t *testing.T) {
	file := filepath.Join(initTrial(t), "cluster.toml")
	for age, whole := range map[time.Duration]bool{10 * time.Minute: false, 2 * time.Hour: true} {
		journal, out := t.TempDir(), filepath.Join(t.TempDir(), "claims")
		lines := fmt.Appendf(nil, "C%d AAAA\nC%d AAAA\n", time.Now().Add(-age).Unix(), time.Now().Unix())
		if err := os.WriteFile(filepath.Join(journal, "payments-1.journal"), lines, 0o600); err != nil {
			t.Fatal(err)
		}
		err := execute(t.Context(), "", io.Discard, "wallet", "claims", "--cluster", file, "--journal", journal, "--since", "1h", "--out", out)
		text, _ := os.ReadFile(out)
		if err != nil || !strings.Contains(string(text), "\nconfirmed ") || strings.Contains(string(text), "\ncovers ") != whole {
			t.Errorf("a journal that is %s old gives %v and\n%s", age, err, text)
		}
	}
}
