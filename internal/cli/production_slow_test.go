//go:build long || tooling

package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestInitRefusesTwoSitesOnOneHost(t *testing.T) {
	for hosts, refused := range map[string]bool{
		"a1 b1 c1 d1 e1":                                    false,
		"a1 b1 c1 d1 a1":                                    true,
		"a1 b1 c1 d1 B1":                                    true,
		"a1 b1 c1 2001:db8::1 2001:db8:0::1":                true,
		"a1 b1 c1 localhost 127.0.0.2":                      true,
		"127.0.0.1 127.0.0.1 127.0.0.1 127.0.0.1 127.0.0.2": false,
	} {
		dir, err := initOn(t, false, hosts)
		if _, missing := os.Stat(dir); refused != strings.Contains(fmt.Sprint(err), "could not lose any two sites") || refused != (missing != nil) {
			t.Errorf("on %s: got %v, and the directory: %v", hosts, err, missing)
		}
		if _, err := initOn(t, true, hosts); err != nil {
			t.Errorf("a trial on %s: %v", hosts, err)
		}
	}
}
