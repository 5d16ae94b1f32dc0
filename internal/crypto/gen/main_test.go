package main

import (
	"bytes"
	"encoding/hex"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// The proofs say nothing about assembly that was edited, or made by an older generator.
func TestTheKernelsAreThoseThatAreProved(t *testing.T) {
	for name, want := range generate() {
		if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s is out of date: run go generate ./...", name)
		}
	}
}

func TestFalseClaimsAreNotProved(t *testing.T) {
	beginKernel(ifma)
	a, b := loadElement(first, 0), loadElement(second, 0)
	for name, mistake := range map[string]func(){
		"a sum is multiplied without a carry":             func() { a.add(b).mul(b) },
		"a product is stored without a carry":             func() { store(first, 0, a.mul(b)[0], maxLimb) },
		"a difference may be negative":                    func() { a[0].sub(b[0]) },
		"a word overflows":                                func() { a[0].shiftLeft(13) },
		"a factor has over 32 bits":                       func() { a[0].high(18).mul32(b[0].low(8)) },
		"floating point may round a product too coarsely": func() { a.mulByFMA(b.negate()) },
		"a sum of residues is squared without a carry":    func() { loadResidue(first, 0).add(loadResidue(second, 0)).square() },
		// Only one limb in 2^34 would show this in a test.
		"a rare carry is dropped": func() { element{a[0].low(51), a[1], a[2], a[3], a[4]}.proved("copy", a.shadow()) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if cause, _ := recover().(string); !strings.HasPrefix(cause, "not proved") {
					t.Error("it was proved")
				}
			}()
			mistake()
		})
	}
}

// An instruction reads a spilled word for the last time, and its result needs a register when none is free.
func TestASpillDoesNotOverwriteAWordThatIsYetToBeRead(t *testing.T) {
	beginKernel(ifma)
	var words []*word
	for i := range 33 {
		words = append(words, load(second, i, maxLimb).shiftLeft(1))
	}
	// The last of these took the register of the one before it, which is the last to be needed.
	spilled := words[31]
	for i, w := range words[:31] {
		store(first, i, w, ones(64))
	}
	words[31] = words[0].add(spilled)
	for i, w := range words {
		store(third, i, w, ones(64))
	}
	text, _ := assemble()
	before, _, found := strings.Cut(text, "VPADDQ "+spilled.home)
	if !found || strings.Count(before, ", "+spilled.home) != 1 {
		t.Errorf("%s must be written once, and then read:\n%s", spilled.home, text)
	}
}

// The assembler silently uses AVX-512's encoding for operands that AVX2 does not allow. That shows on no processor which has both.
func TestTheKernelsForAVX2NeedNoAVX512(t *testing.T) {
	for _, l := range libraries {
		t.Run(l.name, func(t *testing.T) { needsNoAVX512(t, l) })
	}
}

func needsNoAVX512(t *testing.T, l library) {
	const prefixOfAVX512 = 0x62
	dir := t.TempDir()
	text := bytes.Replace(l.assembly(avx2), []byte("#include"), []byte("#define RODATA 8\n#define NOPTR 16\n//"), 1)
	if err := os.WriteFile(filepath.Join(dir, "kernels.s"), text, 0o600); err != nil {
		t.Fatal(err)
	}
	assembler := exec.CommandContext(t.Context(), "go", "tool", "asm", "-S", "-p", "kernels", "kernels.s")
	assembler.Dir, assembler.Env = dir, append(os.Environ(), "GOARCH=amd64")
	listing, err := assembler.CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, listing)
	}
	dump, vector := regexp.MustCompile(`(?m)^\t0x\w+((?: \w\w){1,16}) `), regexp.MustCompile(`(?m)^\t0x\w+ (\d+) \(.*\)\tV.*`)
	seen := 0
	for function := range strings.SplitSeq(string(listing), " STEXT ") {
		var code []byte
		for _, line := range dump.FindAllStringSubmatch(function, -1) {
			code, _ = hex.AppendDecode(code, []byte(strings.ReplaceAll(line[1], " ", "")))
		}
		for _, line := range vector.FindAllStringSubmatch(function, -1) {
			seen++
			if at, _ := strconv.Atoi(line[1]); code[at] == prefixOfAVX512 {
				t.Errorf("this needs AVX-512: %s", line[0])
			}
		}
	}
	if want := bytes.Count(text, []byte("\tV")); seen != want {
		t.Errorf("the listing has %d of %d vector instructions", seen, want)
	}
}
