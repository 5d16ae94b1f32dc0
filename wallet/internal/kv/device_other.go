//go:build !linux

package kv

// openDirect finds no device, since only Linux is known to read past pages that are cached and mapped.
func openDirect(string) (device, error) { return nil, nil }
