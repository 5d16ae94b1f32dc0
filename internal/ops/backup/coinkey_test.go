package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestVerifyRefusesKeysWithWhichTheStoreCouldNotBeRestored(t *testing.T) {
	withRig(t, func(r *rig) {
		ctx, reader := r.t.Context(), Reader{r.store, r.credential.Trust, r.Genesis.Digest()}
		stale := must(r.OfflineCoinKeys(r.OfflineDir()))
		latest, m := must(stale.Add(rand.Reader)), must(r.ReadMap(protocol.Node{Role: protocol.Map}))
		m.Topology.CoinKeys, m.Signatures = latest.Later(), nil
		must(0, must(cluster.ReadOffline(r.OfflineDir(), r.Cluster)).SignFirst(r.Cluster, m))
		record, signed, name := Record{Store: "test", Number: 1}, cluster.EncodeCopy(m), numbered(indexFolder, 1)
		record.Setup.Map = Ref{1, sha256.Sum256(signed)}
		must(0, reader.putOnce(ctx, record.Setup.Map.String(), signed))
		must(0, reader.putOnce(ctx, name, must(sign(r.credential, reader.Ledger, name, record))))

		if _, err := Verify(ctx, reader, r.Cluster, stale, 0, func(string) {}); err == nil || !strings.Contains(err.Error(), "lacks version 1") {
			t.Errorf("with the stale keys: %v", err)
		}
		if _, err := Verify(ctx, reader, r.Cluster, latest, 0, func(string) {}); !errors.Is(err, ErrNoBase) {
			t.Errorf("with the latest keys: %v", err)
		}
	})
}
