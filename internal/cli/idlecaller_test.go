package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestTheWaitForACallerThatNeverCallsEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cmd, stuck, began := new(cobra.Command), rotation{Next: awaitCallers}, time.Now()
		cmd.SetContext(t.Context())
		cmd.SetErr(t.Output())
		r, err := awaitRotation(cmd, stuck, nil, func() (rotation, error) {
			if time.Since(began) > time.Hour {
				t.Fatal("it still waits")
			}
			return stuck, nil
		})
		if err != nil || !r.waits() {
			t.Errorf("it says to go on with %q, and the error is %v", r.Next, err)
		}
	})
}
