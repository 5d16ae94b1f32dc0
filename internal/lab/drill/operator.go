package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// An operator follows docs/restore.md.
type operator struct {
	*drill
	dir, store string
	destroyed  []protocol.Site
	logTime    int64 // that the new cluster starts at
}

// A plan is what the operator reads of `kestrel restore plan --json`.
type plan struct {
	Supply, Redeemed json.Number
	LogTime          int64 `json:"log_time"`
	Orders           []struct{ ID money.ID }
	Claims           []struct{ Verdict string }
}

func (op *operator) issueBackupCredential(ctx context.Context) error {
	if _, err := os.Stat(op.cluster.Config.CredentialPath(protocol.Backup, cluster.DefaultName)); err == nil {
		return nil
	}
	_, err := op.cluster.Kestrel(ctx, "credential", "issue", "backup", cluster.DefaultName)
	return err
}

// run keeps what a command prints, for whoever looks into a drill that has failed.
func (op *operator) run(ctx context.Context, result any, args ...string) error {
	op.say("kestrel %s %s", args[0], args[1])
	output, err := op.cluster.Kestrel(ctx, append(args, "--json")...)
	if err == nil {
		err = os.WriteFile(filepath.Join(op.dir, args[1]+".json"), output, 0o600)
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(output, result)
}

func (op *operator) restore(ctx context.Context) error {
	c, sources := op.cluster, []string{"--from", op.store}
	c.Kill(c.EveryNode()...)
	for _, site := range op.destroyed {
		sources = append(sources, "--destroyed", site.String())
	}
	if records := filepath.Join(op.dir, "records"); len(op.destroyed) < protocol.Sites {
		if err := op.run(ctx, nil, "restore", "retire", "--out", records, "--for-good", "--lost-disks"); err != nil {
			return err
		}
		sources = append(sources, "--retired", records)
	}
	if claims := filepath.Join(op.dir, "claims"); !op.NoClaims {
		if err := op.load.awaitJournals(ctx); err != nil {
			return err
		}
		if err := os.Mkdir(claims, 0o700); err != nil {
			return err
		}
		if err := op.run(ctx, nil, "wallet", "claims", "--journal", op.load.journal, "--since", "48h", "--out", filepath.Join(claims, "default.claims")); err != nil {
			return err
		}
		sources = append(sources, "--claims", claims)
		for _, id := range op.load.answers.confirmedOrders() {
			sources = append(sources, "--choose", id.String())
		}
	}
	var p plan
	if err := op.run(ctx, &p, slices.Concat([]string{"restore", "plan"}, sources)...); err != nil {
		return err
	}
	supply, redeemed := p.Supply.String(), p.Redeemed.String() // without claims, the issuer can only accept that
	if !op.NoClaims {
		inDoubt := func(id money.ID) bool {
			return slices.ContainsFunc(p.Orders, func(o struct{ ID money.ID }) bool { return o.ID == id })
		}
		made, destroyed := op.load.answers.totals(inDoubt)
		supply, redeemed = fmt.Sprint(c.Config.Genesis.Minted+made-destroyed), fmt.Sprint(destroyed)
	}
	if err := op.run(ctx, &p, slices.Concat([]string{"restore", "build", "--supply", supply, "--redeemed", redeemed, "--issuer", c.Config.Genesis.Issuer().String()}, sources)...); err != nil {
		return err
	}
	for _, claim := range p.Claims {
		if claim.Verdict == "redone" {
			op.RedoneOnClaims++
		}
	}
	op.logTime = p.LogTime
	if err := op.run(ctx, nil, "restore", "fetch", "--from", op.store, "--out", c.Config.Dir(), "--anchors", string(c.Anchors)); err != nil {
		return err
	}
	if op.load.answers.noteRestore(); op.Fetched != nil {
		if err := op.Fetched(ctx, c); err != nil {
			return err
		}
	}
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.StartRestored(starting)
}
