//go:build amd64 && !purego

package sha256x16

import (
	"golang.org/x/sys/cpu"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
)

// The kernels need no DQ. It is asked for so that GODEBUG=cpu.avx512dq=off turns off all vector code alike.
var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512DQ

// hasSHA is turned off with the rest of our assembly.
var hasSHA = ed25519x8.Supported() && extendedFeatures()>>29&1 == 1

// extendedFeatures returns what every processor with AVX2 reports in leaf 7 of CPUID. Package cpu leaves out the bit for SHA.
func extendedFeatures() uint32

// compressSingle adds one or more blocks to one state, with the processor's instructions for SHA. A state is written as a hash is.
//
//go:noescape
func compressSingle(out, start *[32]byte, first *byte, blocks int, constants *[64]uint32)

// transpose reads a block for each lane. The first is at first, and each of the others laneBytes after the one before.
//
//go:noescape
func transpose(schedule *[16]word, first *byte)

// compress adds a block to the state of some lanes, which have a bit each.
//
//go:noescape
func compress(state *[8]word, schedule *[16]word, constants *[64]uint32, lanes uint16)
