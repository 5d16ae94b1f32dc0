//go:build !linux

package gateway

// giveWay does nothing on this system.
func giveWay() {}
