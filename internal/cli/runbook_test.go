//go:build long || race

package cli

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// It leaves running as many validators as the page says.
func TestTheStepsForAnAuditMismatchEndInAnAudit(t *testing.T) {
	layout := smallest
	layout.Validators = 2
	c, _ := startQuiet(t, cluster.Plan{Layout: layout})
	page, err := os.ReadFile("../../docs/operating.md")
	c.check(err)
	words := regexp.MustCompile("(?m)^\\| `KestrelAuditMismatch` .*top every validator but one(?: at each of (\\w+) sites)?").FindStringSubmatch(string(page))
	sites := 1 + slices.Index([]string{"", "two", "three", "four", "five"}, words[1])

	c.run("credential revoke default")
	c.Stop(slices.DeleteFunc(c.Config.NodesOf(protocol.Validator), func(n protocol.Node) bool {
		return n.Group == 1 && int(n.Site) >= protocol.Sites-sites
	})...)
	if text := c.run("audit --json"); !strings.Contains(text, `"balanced":true`) {
		t.Errorf("the audit says %s", text)
	}
}
