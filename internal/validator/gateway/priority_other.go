//go:build !linux

package gateway

// lowerPriority does nothing on this system.
func lowerPriority() {}
