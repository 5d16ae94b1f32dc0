package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/cluster"
)

// saveRationsInterval is how much of the providers' use of their rations a crash can forget.
const saveRationsInterval = time.Second

// A rationUse is how many coins of a ration were used up at some time.
type rationUse struct {
	Coins float64   `json:"coins"`
	At    time.Time `json:"at"`
}

// used leaves out the open charges, which nobody would give back after a restart.
func (r *ration) used(now time.Time) rationUse {
	r.mu.Lock()
	defer r.mu.Unlock()
	coins := r.perDay - r.coins.Balance(now)
	for _, c := range r.open {
		coins -= float64(c.coins)
	}
	return rationUse{max(coins, 0), now}
}

// resume charges a new ration with an earlier process's use, less what has been earned since.
func (r *ration) resume(use rationUse, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	earned := r.perDay * max(now.Sub(use.At), 0).Hours() / 24
	r.coins.Spend(max(use.Coins-earned, 0), now)
}

// rationsUsed returns each provider's use, and a count that changes when one adds dust.
func (c *callers) rationsUsed(now time.Time) (uses map[string]rationUse, added uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	uses = map[string]rationUse{}
	maps.Copy(uses, c.usedBefore)
	for id, a := range c.accounts {
		if coins := a.ration.report(); coins > 0 {
			uses[id.Name], added = a.ration.used(now), added+coins
		}
	}
	return uses, added
}

func (g *Gateway) rationsPath() string {
	return filepath.Join(filepath.Dir(g.config.Cluster.DataDir(g.config.Self)), "rations.json")
}

// readRations takes up what an earlier process saved. Payments do not wait for a file that is damaged.
func (g *Gateway) readRations() {
	var uses map[string]rationUse
	text, err := os.ReadFile(g.rationsPath())
	if err == nil {
		err = json.Unmarshal(text, &uses)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.config.Log.Warn("the providers' allowances of extra outputs start afresh", "file", g.rationsPath(), "error", err)
		return
	}
	g.callers.mu.Lock()
	defer g.callers.mu.Unlock()
	g.callers.usedBefore = uses
}

// keepRations saves the providers' use whenever it has grown, and a last time when ctx ends.
func (g *Gateway) keepRations(ctx context.Context) {
	var saved uint64
	for running, failing := true, false; running; {
		running = sleep.For(ctx, saveRationsInterval)
		uses, added := g.callers.rationsUsed(time.Now())
		if added == saved {
			continue
		}
		text, err := json.Marshal(uses)
		if err == nil {
			err = cluster.ReplaceFile(g.rationsPath(), text, 0o600)
		}
		if err == nil {
			saved = added
		} else if !failing {
			g.config.Log.Warn("cannot save what the providers have used of their allowances", "error", err)
		}
		failing = err != nil
	}
}
