package cluster

import (
	"errors"
	"fmt"
	"math"
	"net"
	"slices"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const (
	maxPartBits = 16
	// maxWindowSeconds bounds the outcomes that a coordinator holds in memory.
	maxWindowSeconds = 3600
	// maxPeriodSeconds keeps a period well within a [time.Duration].
	maxPeriodSeconds = 100 * 365 * 24 * 3600
)

// check returns all that is wrong with c, each with its field and its remedy.
func (c *Cluster) check() error {
	if err := c.Genesis.check(); err != nil {
		return err
	}
	var shaperErr error
	if _, _, err := net.SplitHostPort(c.Shaper); c.Shaper != "" && !c.OnDelayLine() && err != nil {
		shaperErr = fmt.Errorf("shaper: %q is not an address: write host:port, or remove the field", c.Shaper)
	}
	return errors.Join(shaperErr, c.Leaders.check(), c.Tunables.check(), clustermap.CheckNodes(c.Nodes))
}

func (g *Genesis) check() error {
	if g.LayoutVersion != protocol.LayoutVersion {
		return fmt.Errorf("genesis.layout_version: is %d, and this program knows %d: use the release that wrote the file",
			g.LayoutVersion, protocol.LayoutVersion)
	}
	return errors.Join(
		present("genesis.network", g.Network),
		present("genesis.coin_key_fingerprint", g.CoinKeyFingerprint),
		present("genesis.tag_key_fingerprint", g.TagKeyFingerprint),
		present("genesis.authority_hash", g.AuthorityHash),
		within("genesis.coordinators", g.Coordinators, 1, clustermap.MaxGroups),
		within("genesis.shards", g.Shards, 1, clustermap.MaxGroups),
		within("genesis.part_bits", g.PartBits, 0, maxPartBits),
		within("genesis.minted", g.Minted, 0, math.MaxInt64),
		within("genesis.admission_window_seconds", g.AdmissionWindowSeconds, 1, maxWindowSeconds),
		within("genesis.outcome_bucket_seconds", g.OutcomeBucketSeconds, 1, maxWindowSeconds),
		g.checkIssuer(),
	)
}

func (g *Genesis) checkIssuer() error {
	if _, err := money.NewOwner(g.IssuerThreshold, g.IssuerKeys...); err != nil {
		return fmt.Errorf("genesis.issuer_keys: %w: list 1 to %d different keys, and no fewer than issuer_threshold", err, money.MaxOwnerKeys)
	}
	for _, key := range g.IssuerKeys {
		if err := key.Check(); err != nil {
			return fmt.Errorf("genesis.issuer_keys: %w: use the key that `kestrel issuer keygen` printed", err)
		}
	}
	return nil
}

func (l Leaders) check() error {
	if !slices.Contains(Placements, l.Placement) {
		return fmt.Errorf("leaders.placement: is %q: use one of %q", l.Placement, Placements)
	}
	if !slices.Equal(slices.Sorted(slices.Values(l.Ranking)), slices.Sorted(slices.Values(DefaultRanking))) {
		return fmt.Errorf("leaders.ranking: is %q: name each of the sites a to e once", l.Ranking)
	}
	return nil
}

func (t Tunables) check() error {
	return errors.Join(
		within("tunables.shard_memory_limit_bytes", t.ShardMemoryLimitBytes, 0, math.MaxInt64),
		within("tunables.outcome_retention_seconds", t.OutcomeRetentionSeconds, 0, maxPeriodSeconds),
		within("tunables.audit_every_seconds", t.AuditEverySeconds, NoScheduledAudits, maxPeriodSeconds),
		within("tunables.log_kept_bytes", t.LogKeptBytes, 0, math.MaxInt64),
		checkLogKept(t.LogKeptBytes),
		within("tunables.peak_payments_per_second", t.PeakPaymentsPerSecond, 0, math.MaxInt32),
		within("tunables.transfer_bytes_per_second", t.TransferBytesPerSecond, 0, math.MaxInt64),
		within("tunables.dust_coins_per_day", t.DustCoinsPerDay, 0, math.MaxInt64),
	)
}

// leastLogKeptBytes is the shortest log that is tested on real processes. A replica that has fetched
// a checkpoint catches up only if its peers' logs still reach back to that once it is loaded.
const leastLogKeptBytes = 1 << 20

func checkLogKept(bytes int64) error {
	if bytes > 0 && bytes < leastLogKeptBytes {
		return fmt.Errorf("tunables.log_kept_bytes: is %d, with which a replica may never catch up: use 0 for the default, or at least %d", bytes, leastLogKeptBytes)
	}
	return nil
}

func within[N int | int64 | uint64](field string, value, least, most N) error {
	if value < least || value > most {
		return fmt.Errorf("%s: is %d: use a number from %d to %d", field, value, least, most)
	}
	return nil
}

func present(field string, value [32]byte) error {
	if value == [32]byte{} {
		return fmt.Errorf("%s: is missing: restore the file that `kestrel init` wrote", field)
	}
	return nil
}
