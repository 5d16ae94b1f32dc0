package admin

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// backupsName is the file in which a replica of the map lists the backups that it has heard from.
	backupsName    = "backups.json"
	maxBackups     = clustermap.MaxBackups
	maxStatusBytes = 4 << 10
	// sharedAlarmTime is how long the alarm lasts when two backups have been heard to use one credential.
	sharedAlarmTime = time.Minute
)

// A BackupStatus is what a backup says of itself.
type BackupStatus struct {
	Store    string    `json:"store"`           // is drawn at random when a store is begun
	Place    string    `json:"place,omitempty"` // a hash of the store's name
	Empty    bool      `json:"empty,omitempty"` // the store has no record yet
	BehindMS int64     `json:"behind_ms"`
	BaseAt   time.Time `json:"base_at,omitzero"`
	Troubles []string  `json:"troubles,omitempty"`

	Program health.Program `json:"program,omitzero"`
}

// ErrOtherStore says that a backup has found nothing in the place where it had a store.
var ErrOtherStore = errors.New("this backup has had another store in that place")

// backupsHeard is what a replica of the map has been told by backups. Their names outlive its process, so that
// one which has stopped is never taken for one that was never begun. Only the revocation of its last credential ends that,
// or its going on with another: the same name and the same store make the same backup.
type backupsHeard struct {
	port    Port
	watches bool // as only a replica of the map does

	saving sync.Mutex
	mu     sync.Mutex
	all    []*heardBackup

	taken        []clustermap.Backup // the map's list, when it was last taken up
	takenVersion uint64
}

type heardBackup struct {
	clustermap.Backup // whose store is empty while it is only awaited
	// Reissued says that the serial is not the one under which it was first heard or awaited.
	Reissued bool `json:"reissued,omitempty"`
	// Program is the one that it last ran, which an upgrade must know though the backup has stopped.
	Program health.Program `json:"program,omitzero"`

	status      BackupStatus
	at          time.Time
	formerStore string
	sharedUntil time.Time
	saved       bool
}

func newBackupsHeard(p Port) *backupsHeard {
	h := &backupsHeard{port: p, watches: p.Credential.Role == protocol.Map}
	if !h.watches {
		return h
	}
	text, err := os.ReadFile(h.path())
	if err == nil {
		err = json.Unmarshal(text, &h.all)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Log.Warn("the list of backups is unreadable, so this node will not miss one that has stopped", "error", err)
	}
	if errors.Is(err, fs.ErrNotExist) && h.isRefounded() { // What the old replicas had heard is lost, so any backup may have been begun.
		for _, c := range h.credentials("") {
			h.all = append(h.all, &heardBackup{Backup: clustermap.Backup{Name: c.Name, Serial: c.Serial}})
		}
		if err := h.save(new(heardBackup)); err != nil {
			p.Log.Warn("the list of backups cannot be saved", "error", err)
		}
	}
	h.all = slices.DeleteFunc(h.all, func(b *heardBackup) bool { return b == nil })
	for _, b := range h.all {
		b.at, b.saved = time.Now(), true
	}
	return h
}

func (h *backupsHeard) path() string {
	self, _ := h.port.Credential.Node()
	return filepath.Join(filepath.Dir(h.port.Cluster.DataDir(self)), backupsName)
}

// credentials lists those of backups that the map admits, oldest first. If it lists a serial, only later ones count.
func (h *backupsHeard) credentials(after string) []clustermap.Caller {
	m := h.port.Cluster.Map()
	later := m.Callers[slices.IndexFunc(m.Callers, func(c clustermap.Caller) bool { return c.Serial == after })+1:]
	return slices.DeleteFunc(slices.Clone(later), func(c clustermap.Caller) bool {
		return c.Role != protocol.Backup || !m.Admits(c.Role, c.Name, c.Serial)
	})
}

// refresh brings the list up to the node's copy of the map.
func (h *backupsHeard) refresh() {
	if h.watches {
		h.takeUp(h.port.Cluster.Map())
	}
	h.dropRevoked()
}

// dropRevoked forgets each backup whose credential is revoked, unless it has been issued another, under which it is then awaited.
func (h *backupsHeard) dropRevoked() {
	revoked := func(b *heardBackup) bool { return !h.port.Cluster.Map().Admits(protocol.Backup, b.Name, b.Serial) }
	for _, b := range h.all {
		if !revoked(b) {
			continue
		}
		for _, next := range h.credentials(b.Serial) {
			if next.Name == b.Name && !slices.ContainsFunc(h.all, func(other *heardBackup) bool { return other.Serial == next.Serial }) {
				b.Serial, b.Reissued, b.saved = next.Serial, true, false
				break
			}
		}
	}
	h.all = slices.DeleteFunc(h.all, revoked)
}

// isRefounded reports whether this replica founded the map again, for a ledger that went on.
func (h *backupsHeard) isRefounded() bool {
	generation := h.port.Credential.Generation
	return generation > h.port.Cluster.Map().Topology.LastRestore().Version && generation == clustermap.FirstVersion(clustermap.EpochOf(generation))
}

// addTo returns a report with the backups in it.
func (h *backupsHeard) addTo(report health.Report) health.Report {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refresh()
	for _, b := range h.all {
		troubles := slices.Clip(b.status.Troubles)
		if time.Now().Before(b.sharedUntil) {
			troubles = append(troubles, "two backups use this credential, so neither can be watched: issue another")
		}
		report.Backups = append(report.Backups, health.Backup{
			Name: b.Name, Serial: b.Serial, SilentMS: time.Since(b.at).Milliseconds(), BehindMS: b.status.BehindMS, BaseAt: b.status.BaseAt, Troubles: troubles, Program: b.Program,
		})
	}
	return report
}

func (h *backupsHeard) serve(w http.ResponseWriter, r *http.Request) {
	var status BackupStatus
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxStatusBytes))
	if strict.Refused(w, cmp.Or(err, strict.JSON(text, &status), strict.Query(r, nil), strict.Require("store", status.Store != ""))) {
		return
	}
	id, _ := pki.Peer(r.TLS)
	b, saved, err := h.hear(id, status)
	if errors.Is(err, ErrOtherStore) {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	} else if err == nil && !saved {
		err = h.save(b)
	}
	failed(w, err)
}

func (h *backupsHeard) hear(id pki.Identity, status BackupStatus) (_ *heardBackup, saved bool, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.refresh()
	mayHaveBeenHere := func(b *heardBackup) bool {
		if b.Store == "" { // it is only awaited, so its store may have been anywhere
			return b.Serial == id.Serial && !b.Reissued
		}
		return b.Name == id.Name && b.Place == status.Place
	}
	if status.Empty && slices.ContainsFunc(h.all, mayHaveBeenHere) {
		return nil, false, ErrOtherStore
	}
	h.all = slices.DeleteFunc(h.all, func(b *heardBackup) bool {
		return b.Serial != id.Serial && b.Name == id.Name && cmp.Or(b.Store, status.Store) == status.Store
	})
	i := slices.IndexFunc(h.all, func(b *heardBackup) bool { return b.Serial == id.Serial })
	if i < 0 {
		if i = len(h.all); i >= maxBackups {
			return nil, false, errors.New("too many backups have been begun: revoke the credentials of those that have ended")
		}
		h.all = append(h.all, &heardBackup{Backup: clustermap.Backup{Name: id.Name, Serial: id.Serial}})
	}
	b := h.all[i]
	if status.Store != b.status.Store {
		if status.Store == b.formerStore {
			b.sharedUntil = time.Now().Add(sharedAlarmTime)
		}
		b.formerStore = b.status.Store
	}
	b.saved = b.saved && b.Store == status.Store && b.Program == status.Program
	if !status.Empty && b.Place != status.Place {
		b.Place, b.saved = status.Place, false
	}
	b.Store, b.Program, b.status, b.at = status.Store, status.Program, status, time.Now()
	return b, b.saved, nil
}

// save does not hold up reports, whatever the disk does.
func (h *backupsHeard) save(b *heardBackup) error {
	if !h.saving.TryLock() {
		return errors.New("the list of backups is being saved")
	}
	defer h.saving.Unlock()
	h.mu.Lock()
	text, err := json.Marshal(h.all)
	h.mu.Unlock()
	err = cmp.Or(err, cluster.ReplaceFile(h.path(), text, 0o600))
	h.mu.Lock()
	defer h.mu.Unlock()
	b.saved = err == nil
	return err
}
