//go:build !unix

package kv

import "os"

// giveOwnerOf has nothing to do where a new file takes its rights from its directory.
func giveOwnerOf(string, *os.File) {}
