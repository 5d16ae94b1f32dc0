//go:build !amd64 || purego

package sha256x16

const hasLanes, hasSHA = false, false

const noKernels = "sha256x16 has no kernels for this processor"

func transpose(*[16]word, *byte) { panic(noKernels) }

func compress(*[8]word, *[16]word, *[64]uint32, uint16) { panic(noKernels) }

func compressSingle(out, start *[32]byte, first *byte, blocks int, constants *[64]uint32) {
	panic(noKernels)
}
