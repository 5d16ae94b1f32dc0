//go:build long || tooling

package planted

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

func TestOnlyATestThatFailsBecauseOfTheBugIsACatch(t *testing.T) {
	root := t.TempDir()
	if err := os.CopyFS(root, toy); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ test, search, replace, want string }{
		{"TestTwo", "1  +  1", "3", "<nil>"},
		{"TestTwo", "1 + 1", "2", "missed it"},
		{"TestTwo", "1 + 1", "three", "does not build"},
		{"TestTwo", "1 + 2", "3", "0 times"},
		{"TestTwo", "1", "3", "2 times"},
		{"TestTwo", "return", "select {}; return", "no test passed or failed"},
		{"TestFour", "1 + 1", "3", "no test passed or failed"},
		{"TestThree", "1 + 1", "4", "with no bug planted"},
	} {
		bug, err := parse("toy", fmt.Sprintf("Wrong.\n\ncaught by . %s\n\nin toy.go\n- %s\n+ %s", c.test, c.search, c.replace))
		if err != nil {
			t.Fatal(err)
		}
		findings, err := Trial{Root: root, Workers: 1, Patience: time.Minute}.Run(t.Context(), []Bug{bug})
		if err == nil {
			err = findings[0].Err
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
}
