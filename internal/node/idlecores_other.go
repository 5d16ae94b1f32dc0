//go:build !linux

package node

import "time"

func idleTime() (idle time.Duration, known bool) { return 0, false }
