package main

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// An instruction has its arguments in the assembler's order, so only the first may be in memory.
type instruction struct {
	result  *word  // nil for a store
	op      string // with any operands that come before the arguments
	args    []*word
	after   string // a mask, or where to store
	inPlace bool   // the result overwrites the last argument
}

var (
	program   []instruction    // of the kernel that is being made; no kernel has a branch
	constants map[uint64]*word // of that kernel
	pool      []uint64         // the constants of all kernels
)

func record(i instruction) *word {
	program = append(program, i)
	return i.result
}

func emit(result *word, op string, args ...*word) *word {
	return record(instruction{result: result, op: op, args: args})
}

func emitInPlace(result *word, op string, args ...*word) *word {
	return record(instruction{result: result, op: op, args: args, inPlace: true})
}

func constant(n *big.Int) *word {
	w, key := newWord(n, n, n), n.Uint64()
	if !slices.Contains(pool, key) {
		pool = append(pool, key)
	}
	if constants[key] == nil {
		w.home, w.constant = fmt.Sprintf("constants<>+%d(SB)", 8*slices.Index(pool, key)), true
		constants[key] = w
	}
	return constants[key]
}

// load returns the i'th word at a pointer. It is read from there whenever it is needed,
// so a kernel must have done with it before any store that may overwrite it. The proofs do not see that.
func load(pointer string, i int, max *big.Int) *word {
	w := unknown(max)
	w.home = fmt.Sprintf("%d(%s)", 64*i, pointer)
	return w
}

func store(pointer string, i int, w *word, max *big.Int) {
	require(w.max.Cmp(max) <= 0, "%#x is stored where at most %#x is expected", w.max, max)
	record(instruction{op: "VMOVDQU64", args: []*word{w}, after: fmt.Sprintf("%d(%s)", 64*i, pointer)})
}

// An assembler gives each word a register. When none is free, it evicts the word that is needed last.
type assembler struct {
	text      strings.Builder
	registers [32]*word
	spills    []*word // on the stack, at R14
	reading   []*word // the arguments of the instruction that is being assembled, whose slots it may yet read
}

func (a *assembler) line(format string, args ...any) { fmt.Fprintf(&a.text, "\t"+format+"\n", args...) }

func dead(w *word) bool { return w == nil || len(w.uses) == 0 }

func (a *assembler) freeRegister() int {
	if r := slices.IndexFunc(a.registers[:], dead); r >= 0 {
		return r
	}
	w := slices.MaxFunc(a.registers[:], func(v, w *word) int { return v.uses[0] - w.uses[0] })
	r := w.register
	if w.home == "" {
		slot := slices.IndexFunc(a.spills, func(v *word) bool { return dead(v) && !slices.Contains(a.reading, v) })
		if slot < 0 {
			slot, a.spills = len(a.spills), append(a.spills, nil)
		}
		a.spills[slot], w.home = w, fmt.Sprintf("%d(R14)", 64*slot)
		a.line("VMOVDQU64 Z%d, %s", r, w.home)
	}
	w.register, a.registers[r] = -1, nil
	return r
}

// copy returns a free register that holds w.
func (a *assembler) copy(w *word) int {
	r := a.freeRegister()
	switch {
	case w.max.Sign() == 0:
		a.line("VPXORQ X%d, X%[1]d, X%[1]d", r)
	case w.register >= 0:
		a.line("VMOVDQA64 Z%d, Z%d", w.register, r)
	case w.constant:
		a.line("VPBROADCASTQ %s, Z%d", w.home, r)
	default:
		a.line("VMOVDQU64 %s, Z%d", w.home, r)
	}
	return r
}

func (a *assembler) assign(w *word, r int) { w.register, a.registers[r] = r, w }

func (a *assembler) assemble(in instruction) {
	a.reading = in.args
	op, args, r := in.op, in.args, -1
	if in.inPlace {
		args = args[:len(args)-1]
	}
	var operands []string
	for i, w := range args {
		if w.register < 0 && i == 0 && in.result != nil && len(w.uses) == 1 && !w.constant {
			operands = append(operands, w.home)
			continue
		}
		if w.register < 0 {
			a.assign(w, a.copy(w))
		}
		operands = append(operands, fmt.Sprint("Z", w.register))
	}
	if in.inPlace {
		last := in.args[len(args)]
		if r = last.register; r < 0 || len(last.uses) > 1 {
			r = a.copy(last)
		}
	}
	for _, w := range in.args {
		w.uses = w.uses[1:]
	}
	if in.after != "" {
		operands = append(operands, in.after)
	}
	if in.result != nil {
		if r < 0 {
			r = a.freeRegister()
		}
		a.assign(in.result, r)
		operands = append(operands, fmt.Sprint("Z", r))
	}
	a.line("%s %s", op, strings.Join(operands, ", "))
}

// assemble returns the text of the program, without what no store depends on, and the stack that it needs.
func assemble() (text string, stackBytes int) {
	var needed []instruction
	for i, in := range slices.Backward(program) {
		if in.result == nil || !dead(in.result) {
			needed = append(needed, in)
			for _, w := range in.args {
				w.uses = slices.Insert(w.uses, 0, i)
			}
		}
	}
	var a assembler
	for _, in := range slices.Backward(needed) {
		a.assemble(in)
	}
	if len(a.spills) == 0 {
		return a.text.String(), 0
	}
	return "\tLEAQ 63(SP), R14\n\tANDQ $-64, R14\n" + a.text.String(), 64 * (len(a.spills) + 1)
}
