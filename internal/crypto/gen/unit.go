package main

import (
	"fmt"
	"slices"
	"strings"
)

// A unit is a set of vector instructions. Each keeps the same numbers in memory in the same way, so the Go code serves both.
type unit struct {
	name, letter         string
	registers, bytes     int // how many, and how wide
	constantBytes        int // in the pool
	move, copy, and, xor string
}

var (
	ifma = &unit{"IFMA", "Z", 32, 64, 8, "VMOVDQU64", "VMOVDQA64", "VPANDQ", "VPXORQ"}
	avx2 = &unit{"AVX2", "Y", 16, 32, 32, "VMOVDQU", "VMOVDQA", "VPAND", "VPXOR"}
)

// wordBytes is the size of a word in memory, where it always has eight lanes.
const wordBytes = 64

func (u *unit) register(r int) string { return fmt.Sprint(u.letter, r) }

// A kernel's pointers arrive in these registers, in order. Besides them it may
// take rows, which go to rowRegisters, and lastly a mask of lanes, which goes to K1.
const first, second, third, fourth = "AX", "BX", "CX", "DX"

// AVX2 has no K1. It keeps the mask's bits in a register, and looks up four at a time in a table.
const passesLeft, maskBits, maskPointer = "R10", "R11", "R12"

// wrap returns a kernel's body with the instructions that fetch its arguments, and the arguments' size.
// AVX2 has four lanes, and so goes through the body twice.
func (u *unit) wrap(k kernel, body string) (text string, bytes int) {
	var once, before, after string
	names := k.arguments()
	for i, name := range names {
		if i == len(names)-1 && strings.HasSuffix(k.parameters, " mask") {
			if u == ifma {
				before += fmt.Sprintf("\tMOVBLZX %s+%d(FP), DX\n\tKMOVB DX, K1\n", name, bytes)
			} else {
				once += fmt.Sprintf("\tMOVBLZX %s+%d(FP), %s\n", name, bytes, maskBits)
				before += fmt.Sprintf("\tMOVQ %s, DX\n\tANDQ $15, DX\n\tSHLQ $5, DX\n\tLEAQ masks<>(SB), %s\n\tADDQ DX, %[2]s\n", maskBits, maskPointer)
				after += fmt.Sprintf("\tSHRQ $4, %s\n", maskBits)
			}
			bytes++
			break
		}
		pointer := []string{first, second, third, fourth}[i]
		once += fmt.Sprintf("\tMOVQ %s+%d(FP), %s\n", name, bytes, pointer)
		after += fmt.Sprintf("\tADDQ $%d, %s\n", u.bytes, pointer)
		if bytes += 8; name == "rows" {
			for lane, register := range rowRegisters[:u.bytes/8] {
				before += fmt.Sprintf("\tMOVQ %d(%s), %s\n", 8*lane, pointer, register)
			}
		}
	}
	if u == ifma {
		return once + before + body, bytes
	}
	return fmt.Sprintf("%s\tMOVQ $2, %s\npass:\n%s\tSUBQ $1, %[2]s\n\tJNE pass\n", once, passesLeft, before+body+after), bytes
}

// data returns the tables that follow a file's kernels.
func (u *unit) data() string {
	var lanes, masks []uint64
	for _, n := range pool {
		lanes = append(lanes, slices.Repeat([]uint64{n}, u.constantBytes/8)...)
	}
	if u == ifma {
		return table("constants", lanes)
	}
	for i := range uint64(16 * 4) {
		masks = append(masks, -(i / 4 >> (i % 4) & 1))
	}
	return table("constants", lanes) + table("masks", masks)
}

func table(name string, numbers []uint64) string {
	var text strings.Builder
	for i, n := range numbers {
		fmt.Fprintf(&text, "\nDATA %s<>+%d(SB)/8, $%#x", name, 8*i, n)
	}
	fmt.Fprintf(&text, "\nGLOBL %s<>(SB), RODATA|NOPTR, $%d\n", name, 8*len(numbers))
	return text.String()
}
