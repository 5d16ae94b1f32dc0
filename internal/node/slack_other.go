//go:build !linux

package node

// RelaxTimers does nothing on this system.
func RelaxTimers() {}
