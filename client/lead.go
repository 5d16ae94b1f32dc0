package client

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/api"
)

// leads follows [Info.ClockLead].
type leads struct {
	agreed atomic.Int64 // the most that a majority of the sites tell

	mu     sync.Mutex
	bySite map[string]time.Duration
}

// note takes the headers of one site's answer to Info.
func (l *leads) note(site string, header http.Header, majority int) {
	seconds, _ := strconv.ParseUint(header.Get(api.ClockLeadHeader), 10, 32) // absent for 0
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bySite == nil {
		l.bySite = map[string]time.Duration{}
	}
	l.bySite[site] = time.Duration(seconds) * time.Second
	if told := slices.Sorted(maps.Values(l.bySite)); len(told) >= majority {
		l.agreed.Store(int64(told[len(told)-majority]))
	}
}
