package listen

import (
	"slices"
	"sync"
)

// knownSources are the addresses from which callers have lately been admitted.
type knownSources struct {
	mu       sync.Mutex
	byHolder map[string][]string // oldest first
	holders  map[string]int      // by source
}

func (k *knownSources) has(source string) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.holders[source] > 0
}

func (k *knownSources) add(holder, source string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.holders == nil {
		k.byHolder, k.holders = map[string][]string{}, map[string]int{}
	}
	sources := k.byHolder[holder]
	if slices.Contains(sources, source) {
		return
	}
	if len(sources) == maxKnownSources {
		if k.holders[sources[0]]--; k.holders[sources[0]] == 0 {
			delete(k.holders, sources[0])
		}
		sources = sources[1:]
	}
	k.byHolder[holder] = append(sources, source)
	k.holders[source]++
}
