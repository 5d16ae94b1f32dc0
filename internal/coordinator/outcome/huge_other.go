//go:build !linux

package outcome

func preferHugePages([]byte) {}
