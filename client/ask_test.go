package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/provider/sender"
)

func TestAQuestionGoesRoundASilentHomeAndLaterOnesFollowItForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{ctx: t.Context(), epoch: time.Now()}
		c.bySite.Store(&[][]validator{{{site: "a"}}, {{site: "b"}}})
		homeIsSilent := true
		expect := func(when, site string, wait time.Duration) {
			began := time.Now()
			got, _ := ask(t.Context(), c, infoTimeout, func(ctx context.Context, v validator) (string, error) {
				if v.site == "a" && homeIsSilent {
					<-ctx.Done()
				}
				return v.site, nil
			})
			if took := time.Since(began); got != site || took != wait {
				t.Errorf("%s, site %s answered after %v", when, got, took)
			}
			synctest.Wait()
		}
		expect("at first", "b", infoTimeout)
		expect("just afterwards", "b", 0)
		homeIsSilent = false
		time.Sleep(sender.Probation)
		expect("later", "a", 0)
	})
}
