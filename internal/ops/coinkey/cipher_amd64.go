//go:build amd64 && !purego

package coinkey

import "golang.org/x/sys/cpu"

var hasAES = cpu.X86.HasAES

// substitute puts each byte through AES's S-box, in constant time.
func substitute(word uint32) uint32

//go:noescape
func encryptBlocks(rounds *[60]uint32, blocks []block)
