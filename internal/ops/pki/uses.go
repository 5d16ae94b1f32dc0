package pki

import (
	"maps"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol/health"
)

// maxUses is how many credentials are remembered. Beyond it, those that are not in use are forgotten.
const maxUses = 4096

// Uses records with which credentials callers have come to a node, so that a rotation can tell who still needs the old authority.
type Uses struct {
	mu       sync.Mutex
	bySerial map[string]health.Use
}

// Begin notes that a credential is in use, until end is called.
func (u *Uses) Begin(serial string) (end func()) {
	u.note(serial, 1)
	return func() { u.note(serial, -1) }
}

// Call notes a call, or a stream's message, on a connection for which [Uses.Begin] has been called.
// Connections last for days, so the order in which they were opened does not say which credential their holder uses now.
func (u *Uses) Call(serial string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if use, known := u.bySerial[serial]; known {
		use.Began = time.Now()
		u.bySerial[serial] = use
	}
}

func (u *Uses) note(serial string, more int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bySerial == nil {
		u.bySerial = map[string]health.Use{}
	} else if len(u.bySerial) >= maxUses {
		maps.DeleteFunc(u.bySerial, func(_ string, use health.Use) bool { return use.Open == 0 })
	}
	use := u.bySerial[serial]
	if use.Open += more; more > 0 {
		use.Began = time.Now()
	}
	u.bySerial[serial] = use
}

// All returns the uses since the process started, by serial.
func (u *Uses) All() map[string]health.Use {
	u.mu.Lock()
	defer u.mu.Unlock()
	return maps.Clone(u.bySerial)
}
