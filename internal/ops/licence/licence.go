// Package licence lets each ledger be founded only once.
//
// Hosts that are installed again from their first bundles have the bytes of a first start, and hear the same messages. Only something
// that the first start used up elsewhere can tell the two apart. So a founding replica shows the token of its unpacking, and waits.
// A [Register] in offline/ holds to these rules:
//
//   - It licenses only the ledger that `kestrel init`, or the fetch of a restore, has last announced to it.
//   - It licenses one token for each replica, which it has saved before the replica is told.
//   - Once it has seen that replica run, it licenses not even that token.
//   - It licenses no restore that may have lost payments which are later than its build knows.
//
// A group needs three licensed founders, and has five replicas, so two foundings of it cannot both have enough. See journal/founding-once.md.
package licence

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/uptime"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	folder       = "licences"
	foundingName = "founding.json"
	ranSuffix    = ".ran"
	// clockSlack is how far behind a build's clock may have been. Retiring the old cluster takes longer.
	clockSlack = time.Minute
)

// A Founding is the ledger that may be licensed.
type Founding struct {
	Ledger string `json:"ledger"` // in hexadecimal
	Build  string `json:"build,omitzero"`
	// BuiltAt is the date of a build that may have lost payments. It calls none lost that was admitted later.
	BuiltAt time.Time `json:"built_at,omitzero"`
	// Uptime is that of the build's machine at that date.
	Uptime uptime.Reading `json:"uptime,omitzero"`
}

// Announce makes the ledger of genesis or of a build, whose bundles nobody has had yet, the only one that offline keys license.
func Announce(offline string, c *cluster.Cluster, f Founding) error {
	if c.IsTrial(offline) {
		return nil
	}
	f.Ledger = fmt.Sprintf("%x", c.Genesis.Ledger(f.Build))
	text, err := json.Marshal(f)
	if err := errors.Join(err, durable.MkdirAll(filepath.Join(offline, folder), 0o700)); err != nil {
		return err
	}
	return cluster.ReplaceFile(filepath.Join(offline, folder, foundingName), text, 0o600)
}

// A Register lists the licences that have been given. Any number of processes may use one at once, and be killed.
type Register struct {
	Founding
	files store.Store
}

// Open returns the register in a directory of offline keys.
func Open(offline string) (*Register, error) {
	r, name := new(Register), filepath.Join(offline, folder, foundingName)
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no %s, so these keys license no ledger: name the offline/ that `kestrel init` or `kestrel restore fetch` ran with. "+
			"If an earlier release ran that, and the cluster has never started, destroy the bundles and begin again with this one", name)
	} else if err == nil {
		err = strict.JSON(text, &r.Founding)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if offline, err = filepath.Abs(offline); err == nil {
		r.files, err = store.Open(offline, store.S3Options{}, false)
	}
	return r, err
}

// The reasons for which a replica gets no licence.
var (
	ErrOtherLedger = errors.New("its bundle is not of the ledger that was last made with these offline keys")
	ErrUsed        = errors.New("it has had its licence, and has been installed again since")
)

func (r *Register) name(node protocol.Node) string { return path.Join(folder, r.Ledger, node.String()) }

// grant returns nil once a request is the only one that its replica will ever be granted.
func (r *Register) grant(ctx context.Context, node protocol.Node, request health.LicenceRequest) error {
	if request.Ledger != r.Ledger {
		return ErrOtherLedger
	}
	if _, err := r.files.Get(ctx, r.name(node)+ranSuffix); err == nil {
		return ErrUsed
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	first, err := store.PutOnce(ctx, r.files, r.name(node), []byte(request.Token))
	if err == nil && !first {
		return ErrUsed
	}
	return err
}

// noteRunning ends the licence of a replica, if it has one. A snapshot of the host from before its founding could show the same token.
func (r *Register) noteRunning(ctx context.Context, node protocol.Node) error {
	_, err := r.files.Get(ctx, r.name(node))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		_, err = store.PutOnce(ctx, r.files, r.name(node)+ranSuffix, nil)
	}
	return err
}

// checkDate fails unless the old cluster had stopped by the date of the build. The new hosts' time shows that, if it is known how long
// ago the build was. Otherwise only the operator can say when the old cluster stopped.
func (f Founding) checkDate(hosts, stoppedBy time.Time) error {
	if f.BuiltAt.IsZero() {
		return nil
	}
	date := f.BuiltAt.UTC().Format(time.RFC3339)
	rebuild := fmt.Sprintf("payments that are lost would be called expired: set this machine's clock, destroy the new nodes and their bundles, and build again with --from-build %s --destroyed a,b,c,d,e", f.Build)
	age, known := f.Uptime.Age()
	switch behind := hosts.Add(-age).Sub(f.BuiltAt); {
	case stoppedBy.After(f.BuiltAt):
		return fmt.Errorf("the build is dated %s, when the old cluster still ran, so %s", date, rebuild)
	case !stoppedBy.IsZero(), known && behind <= clockSlack:
		return nil
	case known:
		return fmt.Errorf("by the new hosts' clocks, the build's was %s behind. If the old cluster had stopped even by %s, say when with --stopped-by. Otherwise %s", behind.Round(time.Second), date, rebuild)
	}
	return fmt.Errorf("the build is dated %s, which cannot be checked, since it was made on another machine or before a reboot. Say when the old cluster had stopped, with --stopped-by", date)
}
