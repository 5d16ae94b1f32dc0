//go:build !linux

package transport

// KernelLacks names nothing, since links ask for no settings on this system.
func KernelLacks() []string { return nil }
