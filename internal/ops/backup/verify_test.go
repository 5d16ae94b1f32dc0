//go:build long

package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard/coinset"
	"kestrel.example/kestrel/money"
)

// A forger changes the base of a real cluster's store, as if nodes had lied to the backup.
type forger struct {
	Reader
	t    *testing.T
	c    *cluster.Cluster
	base *Base
}

// rewrite replaces the table of one of a group's checkpoints, and leaves every checksum right.
func (f forger) rewrite(group Group, which int, change func(storage.FS, storage.Checkpoint) storage.Checkpoint) {
	ctx, g, dir := f.t.Context(), f.base.Groups[group], must(storage.OpenDir(f.t.TempDir()))
	defer dir.Close()
	stored := newStoredDir(ctx, f.Reader, g.Checkpoints[which].Files)
	cp := must(stored.load(g.Checkpoints[which].Files))
	for _, blob := range cp.Blobs {
		must(storage.WriteBlob(dir, blob.Label, must(storage.ReadBlob(stored, blob, nil))))
	}
	var level release.Level
	var state []byte
	cp = change(dir, must(statemachine.Unwrap(cp, func(c *wire.Codec) { level = c.Level(); c.Rest(&state) })))
	cp = statemachine.Wrap(cp, level, state)
	g.Checkpoints[which].Files = nil
	for _, blob := range append(cp.Blobs, must(storage.WriteBlob(dir, "head", cp.Head))) {
		piece := f.put(must(storage.ReadBlob(dir, blob, nil)))
		g.Checkpoints[which].Files = append(g.Checkpoints[which].Files, File{blob, f.put(piece.Sum[:])})
	}
	f.base.Groups[group] = g
}

func (f forger) put(content []byte) Ref {
	ref := Ref{1, sha256.Sum256(content)}
	must(0, f.putOnce(f.t.Context(), ref.String(), content))
	return ref
}

func (f forger) addCoin(which int) {
	f.rewrite(firstShard, which, func(dir storage.FS, cp storage.Checkpoint) storage.Checkpoint {
		set := must(coinset.Open(dir, cp, coinset.Options{PartBits: f.c.Genesis.PartBits}))
		defer set.Close()
		coin := money.Coin{Output: money.Output{KeyVersion: money.FirstKeyVersion, Owner: f.c.Genesis.Issuer(), Value: 7}}
		set.Add(new(must(must(f.c.OfflineCoinKeys(f.c.OfflineDir())).NewHasher().Hash(&coin))))
		return must(set.Save().Write(dir))
	})
}

func TestVerifyFindsWhatAStolenNodeHasPutInABase(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	plan := cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}, AdmissionWindowSeconds: 8, OutcomeBucketSeconds: 1}
	running := must(local.Start(ctx, local.Options{Dir: t.TempDir(), Plan: plan}))
	defer running.Close()
	c := running.Config
	mintAndSeal(ctx, t, running)

	credential, whole := must(must(pki.LoadAuthority(c.AuthorityPath())).Issue(protocol.Backup, "test")), &memory{objects: map[string][]byte{}}
	reader := Reader{whole, credential.Trust, c.Genesis.Digest()}
	shipping, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		await(ctx, func() bool { newest, _ := reader.Newest(ctx); return newest.Base.Number != 0 })
	}()
	must(0, Ship(shipping, Config{c, credential, admin.NewBackupClient(c, credential), whole, "", slog.New(slog.DiscardHandler), nil, time.Hour, DefaultBytesPerSecond}))

	auditGroup := Group{protocol.Coordinator, protocol.AuditGroup}
	isSealed := func(f File) bool { return strings.HasPrefix(f.Label, "sealed-") }
	for name, test := range map[string]struct {
		forge func(forger)
		want  string
	}{
		"nothing":              {func(forger) {}, ""},
		"a coin at one site":   {func(f forger) { f.addCoin(0) }, "differ"},
		"a coin at the other":  {func(f forger) { f.addCoin(1) }, "differ"},
		"a coin at both":       {func(f forger) { f.addCoin(0); f.addCoin(1) }, "DOES NOT BALANCE"},
		"an earlier audit":     {func(f forger) { f.base.Audit-- }, "not from before audit"},
		"a later audit":        {func(f forger) { f.base.Audit += 100 }, "has no audit"},
		"a shard that is lost": {func(f forger) { delete(f.base.Groups, firstShard) }, "shard-0"},
		"a sealed file that is lost": {func(f forger) {
			files := f.base.Groups[auditGroup].Checkpoints[0].Files
			must(0, f.Store.Delete(ctx, must(f.pieces(ctx, files[slices.IndexFunc(files, isSealed)]))[0].String()))
		}, "lacks its file sealed-"},
		"a base that ends too soon": {func(f forger) {
			g := f.base.Groups[firstShard]
			g.Closing = max(g.Checkpoints[0].At.Index, g.Checkpoints[1].At.Index)
			f.base.Groups[firstShard] = g
		}, "no view"},
		"a sealed file that is left out": {func(f forger) {
			if !slices.ContainsFunc(f.base.Groups[auditGroup].Checkpoints[0].Files, isSealed) {
				f.t.Fatal("the base has no sealed file")
			}
			f.rewrite(auditGroup, 0, func(dir storage.FS, cp storage.Checkpoint) storage.Checkpoint {
				// The head counts the sealed files in its fifth field, and no digest covers them.
				var numbers [4]int64
				var rest []byte
				version := cp.Head[0]
				code := func(c *wire.Codec) {
					c.Version(version)
					wire.Numbers(c, &numbers[0], &numbers[1], &numbers[2], &numbers[3])
					c.Rest(&rest)
				}
				must(0, wire.Unmarshal(cp.Head, code))
				numbers[3]--
				cp = storage.Checkpoint{Head: wire.Marshal(nil, code), Blobs: cp.Blobs[1:]}
				must(outcome.Open(dir, cp, outcome.Options{BucketSeconds: 1})).Close()
				return cp
			})
		}, "differ"},
	} {
		t.Run(name, func(t *testing.T) {
			f := forger{Reader: reader, t: t, c: c}
			f.Store = whole.clone()
			record := must(f.Newest(ctx))
			f.base = must(f.Reader.base(ctx, record.Base))
			test.forge(f)
			text := encode(f.base)
			record.Base.Sum, record.Number, record.Previous, record.Runs = sha256.Sum256(text), record.Number+1, Sum{}, nil
			name := numbered(indexFolder, record.Number)
			must(0, errors.Join(f.putOnce(ctx, record.Base.object().String(), text), f.putOnce(ctx, name, must(sign(credential, f.Ledger, name, record)))))

			v := must(Verify(ctx, f.Reader, c, must(c.OfflineCoinKeys(c.OfflineDir())), 0, func(string) {}))
			if said := fmt.Sprint(v.Problems); v.Replays != (test.want == "") || !strings.Contains(said, test.want) || v.Replays && (v.Unspent.Value.Lo != 1000 || len(v.Problems) > 0) {
				t.Errorf("it replays: %t, with %+v, and the problems %s", v.Replays, v.Unspent, said)
			}
		})
	}
}

// mintAndSeal mints 1,000, runs an audit, and waits until every replica has sealed the mint's outcome.
func mintAndSeal(ctx context.Context, t *testing.T, running *local.Cluster) {
	provider, auditor := must(running.Config.Connect(ctx, protocol.Provider, "", 0)), must(running.Config.Connect(ctx, protocol.Auditor, "", 0))
	defer provider.Close()
	defer auditor.Close()
	info := provider.Info()
	authority := money.GenesisAuthority(info.Network, info.Issuer)
	p := &money.Payment{
		Network: info.Network, Kind: money.Mint, Amount: 1000, Expiry: info.Expiry(), Inputs: []money.Coin{authority},
		Outputs: []money.Output{authority.Output, {KeyVersion: info.KeyVersion, Owner: info.Issuer, Value: 1000}},
	}
	p.Sign(must(running.Config.TrialIssuerKeys())[:info.Issuer.Threshold()]...)
	result := must(provider.Submit(ctx, p.Encode()))
	sealed := func() (replicas int) {
		provider.Outcomes(ctx, money.Ref{Expiry: time.Now().Unix() - 1}) // which moves log time
		for _, r := range running.Reports(ctx) {
			if r.Coordinator != nil && r.Coordinator.SealedBytes > 0 {
				replicas++
			}
		}
		return replicas
	}
	if must(auditor.Audit(ctx)); !result.Confirmed() || !await(ctx, func() bool { return sealed() == protocol.Sites }) {
		t.Fatalf("the mint is %s, and %d replicas have sealed it", result, sealed())
	}
}
