//go:build !amd64 || purego

package coinkey

const hasAES = false

const noKernels = "coinkey has no AES of its own for this processor"

func substitute(uint32) uint32 { panic(noKernels) }

func encryptBlocks(*[60]uint32, []block) { panic(noKernels) }
