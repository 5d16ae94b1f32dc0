//go:build amd64 && !purego

package sha256x16

import "golang.org/x/sys/cpu"

// The kernels need no DQ. It is asked for so that GODEBUG=cpu.avx512dq=off turns off all vector code alike.
var supported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ

// transpose reads a block for each lane. The first is at first, and each of the others laneBytes after the one before.
//
//go:noescape
func transpose(schedule *[16]word, first *byte)

// compress adds a block to the state of some lanes, which have a bit each.
//
//go:noescape
func compress(state *[8]word, schedule *[16]word, constants *[64]uint32, lanes uint16)
