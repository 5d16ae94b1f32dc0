package backup

import (
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// A trouble is a kind of alarm. The status shows the latest of each kind.
type trouble int

const (
	storeFails trouble = iota
	nodesFail
	baseFails
	logGap
	storeDamaged
	sitesDiffer
	troubleKinds
)

// lasts says how long each is shown after its cause was last seen. Damage and lies need a person, even once a new base has made up for them.
var lasts = [troubleKinds]time.Duration{
	storeFails: timing.Recover, nodesFail: timing.Recover, baseFails: DefaultBaseEvery, logGap: 2 * time.Minute,
	storeDamaged: 24 * time.Hour, sitesDiffer: 24 * time.Hour,
}

// lastingKinds names those whose causes a backup that is started again would not see, and which the index therefore keeps.
var lastingKinds = map[string]trouble{"gap": logGap, "damage": storeDamaged, "difference": sitesDiffer}

// An Alarm is a trouble as the index keeps it.
type Alarm struct {
	What  string    `json:"what"`
	Until time.Time `json:"until"`
}

const (
	// troubleLogInterval keeps a lasting trouble from filling the log.
	troubleLogInterval = time.Minute
	// maxTroubleBytes lets all troubles fit in one status.
	maxTroubleBytes = 400
)

// troubles is safe for concurrent use.
type troubles struct {
	log *slog.Logger

	mu  sync.Mutex
	all [troubleKinds]struct {
		what            string
		until, loggedAt time.Time
	}
}

func (t *troubles) raise(kind trouble, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, one := time.Now(), &t.all[kind]
	if now.After(one.until) || now.Sub(one.loggedAt) >= troubleLogInterval {
		one.loggedAt = now
		t.log.Error("the backup is in trouble", "error", cause)
	}
	what := fmt.Sprint(cause)
	one.what, one.until = strings.ToValidUTF8(what[:min(len(what), maxTroubleBytes)], ""), now.Add(lasts[kind])
}

func (t *troubles) end(kind trouble) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all[kind].until = time.Time{}
}

func (t *troubles) lasting() map[string]Alarm {
	t.mu.Lock()
	defer t.mu.Unlock()
	alarms := map[string]Alarm{}
	for name, kind := range lastingKinds {
		if one := t.all[kind]; time.Now().Before(one.until) {
			alarms[name] = Alarm{one.what, one.until.UTC()}
		}
	}
	return alarms
}

// recall is the inverse of lasting. A clock that was once ahead does not prolong an alarm.
func (t *troubles) recall(alarms map[string]Alarm) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, kind := range lastingKinds {
		if left := time.Until(alarms[name].Until); left > 0 {
			t.all[kind].what, t.all[kind].until = alarms[name].What, time.Now().Add(min(left, lasts[kind]))
		}
	}
}

func (t *troubles) list() (all []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, one := range t.all {
		if time.Now().Before(one.until) {
			all = append(all, one.what)
		}
	}
	return all
}
