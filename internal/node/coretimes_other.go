//go:build !linux

package node

func readCoreTimes() (t coreTimes, known bool) { return t, false }
