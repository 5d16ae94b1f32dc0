package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
)

// From level 3 the map lists the backups that have begun a store, so that knowledge outlives any replica's disk, and a new founding.
// The leader puts there what it has heard, and every replica awaits what is there. How far each is behind stays out of the log.

// takeUp awaits each backup that is new in the map's list. What the replica has heard itself since it started goes first.
func (h *backupsHeard) takeUp(m *clustermap.Map) {
	if m.Version <= h.takenVersion {
		return
	}
	for _, listed := range m.Backups {
		if slices.Contains(h.taken, listed) {
			continue
		}
		i := slices.IndexFunc(h.all, func(b *heardBackup) bool { return b.Name == listed.Name && b.Store == listed.Store })
		if i < 0 {
			i = slices.IndexFunc(h.all, func(b *heardBackup) bool { return b.Serial == listed.Serial })
		}
		if i < 0 {
			h.all = append(h.all, &heardBackup{Backup: listed, at: time.Now()})
		} else if b := h.all[i]; b.status.Store == "" && b.Backup != listed {
			b.Backup, b.saved = listed, false
			h.all = slices.DeleteFunc(h.all, func(other *heardBackup) bool { return other != b && other.Serial == b.Serial })
		}
	}
	h.taken, h.takenVersion = m.Backups, m.Version
}

// begun returns what should take the place of a version's list.
func (h *backupsHeard) begun(m *clustermap.Map) (list []clustermap.Backup) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.takeUp(m)
	h.refresh()
	for _, b := range h.all {
		if b.Store != "" && len(list) < clustermap.MaxBackups {
			list = append(list, b.Backup)
		}
	}
	slices.SortFunc(list, func(a, b clustermap.Backup) int { return cmp.Compare(a.Serial, b.Serial) })
	return list
}

// keepListed keeps the map's list up to date whenever the replica leads, until ctx ends.
func (h *backupsHeard) keepListed(ctx context.Context) {
	self, _ := h.port.Credential.Node()
	for sleep.For(ctx, PollInterval) {
		k := h.port.Keeper()
		if k == nil {
			continue
		}
		m, err := k.leading()
		if err != nil || m.Topology.Level < clustermap.Watch.Level() {
			continue
		}
		if list := h.begun(m); !slices.Equal(list, m.Backups) { // if this fails, the next look or the next leader does it
			k.execute(ctx, clustermap.Command{Verb: clustermap.Watch, Backups: list, After: m.Version, Caller: clustermap.NodeCaller(self, h.port.Credential.Generation)})
		}
	}
}
