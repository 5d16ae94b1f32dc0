//go:build !linux

package durable

// IsFleeting is false, since only Linux is asked whether a path is in memory, or goes with a container.
func IsFleeting(string) bool { return false }
