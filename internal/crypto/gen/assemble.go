package main

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
)

// An instruction has its arguments in the assembler's order.
type instruction struct {
	result  *word  // nil for a store
	op      string // with any operands that come before the arguments
	args    []*word
	after   string // a mask, or where to store
	inPlace bool   // the result overwrites the last argument
}

// The kernel that is being made. No kernel has a branch that depends on its data.
var (
	target    *unit
	program   []instruction
	constants map[uint64]*word
	emitted   map[operation]*word
	laneMask  *word // for AVX2: all ones in the lanes of the kernel's mask
)

// pool is the constants of all the kernels of one file.
var pool []uint64

type operation struct {
	op   string
	args [3]*word
}

func beginKernel(u *unit) {
	target, program, constants, emitted = u, nil, map[uint64]*word{}, map[operation]*word{}
	laneMask = load(maskPointer, 0, ones(64))
}

func record(i instruction) *word {
	program = append(program, i)
	return i.result
}

// emit makes no instruction for a result that is a constant, or that an earlier one has worked out.
func emit(result *word, op string, args ...*word) *word {
	if result.min.Cmp(result.max) == 0 {
		return constant(result.min)
	}
	key := operation{op: op}
	if copy(key.args[:], args); emitted[key] == nil {
		emitted[key] = record(instruction{result: result, op: op, args: args})
	}
	return emitted[key]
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
		w.home, w.constant = fmt.Sprintf("constants<>+%d(SB)", target.constantBytes*slices.Index(pool, key)), true
		constants[key] = w
	}
	return constants[key]
}

// load returns the i'th word at a pointer. It is read from there whenever it is needed,
// so a kernel must have done with it before any store that may overwrite it. The proofs do not see that.
func load(pointer string, i int, max *big.Int) *word {
	w := unknown(max)
	w.home = fmt.Sprintf("%d(%s)", wordBytes*i, pointer)
	return w
}

func store(pointer string, i int, w *word, max *big.Int) {
	require(w.max.Cmp(max) <= 0, "%#x is stored where at most %#x is expected", w.max, max)
	record(instruction{op: target.move, args: []*word{w}, after: fmt.Sprintf("%d(%s)", wordBytes*i, pointer)})
}

// An assembler gives each word a register. When none is free, it evicts the word that is needed last.
type assembler struct {
	text      strings.Builder
	registers []*word
	spills    []*word // on the stack, at R14
	reading   []*word // the arguments of the instruction that is being assembled, whose slots it may yet read
}

func (a *assembler) line(format string, args ...any) { fmt.Fprintf(&a.text, "\t"+format+"\n", args...) }

func dead(w *word) bool { return w == nil || len(w.uses) == 0 }

func (a *assembler) freeRegister() int {
	if r := slices.IndexFunc(a.registers, dead); r >= 0 {
		return r
	}
	w := slices.MaxFunc(a.registers, func(v, w *word) int { return v.uses[0] - w.uses[0] })
	r := w.register
	if w.home == "" {
		slot := slices.IndexFunc(a.spills, func(v *word) bool { return dead(v) && !slices.Contains(a.reading, v) })
		if slot < 0 {
			slot, a.spills = len(a.spills), append(a.spills, nil)
		}
		a.spills[slot], w.home = w, fmt.Sprintf("%d(R14)", target.bytes*slot)
		a.line("%s %s, %s", target.move, target.register(r), w.home)
	}
	w.register, a.registers[r] = -1, nil
	return r
}

// copy returns a free register that holds w.
func (a *assembler) copy(w *word) int {
	r := a.freeRegister()
	switch {
	case w.max.Sign() == 0:
		a.line("%s X%d, X%[2]d, X%[2]d", target.xor, r)
	case w.register >= 0:
		a.line("%s %s, %s", target.copy, target.register(w.register), target.register(r))
	case !w.whole():
		a.line("VPBROADCASTQ %s, Z%d", w.home, r)
	default:
		a.line("%s %s, %s", target.move, w.home, target.register(r))
	}
	return r
}

func (a *assembler) assign(w *word, r int) { w.register, a.registers[r] = r, w }

// whole reports whether w's home holds all its lanes.
func (w *word) whole() bool { return !w.constant || target.constantBytes == target.bytes }

// nextUse returns the instruction that reads w after the present one.
func (w *word) nextUse() int {
	if len(w.uses) == 1 {
		return len(program)
	}
	return w.uses[1]
}

// memoryArgument returns which argument may be in memory, or -1.
func (in instruction) memoryArgument() int {
	switch {
	case in.result == nil:
		return -1
	case target == avx2 && len(in.args) == 1: // the assembler would take a shift of memory from AVX-512
		return -1
	case in.op == "VBLENDVPD":
		return 1
	}
	return 0
}

// staysInMemory reports whether w is in no register, and is not worth one. AVX2 has too few to keep a word long.
func (w *word) staysInMemory() bool {
	const soon = 24 // instructions
	return w.register < 0 && w.whole() && (len(w.uses) == 1 || target == avx2 && w.nextUse()-w.uses[0] > soon)
}

func (a *assembler) assemble(in instruction) {
	a.reading = in.args
	op, args, r := in.op, in.args, -1
	if in.inPlace {
		args = args[:len(args)-1]
	}
	if target == avx2 && slices.Contains([]string{"VPADDQ", "VPMULUDQ", "VPAND"}, op) && args[1].register < 0 &&
		(args[0].register >= 0 || args[0].nextUse() < args[1].nextUse()) {
		args = []*word{args[1], args[0]}
	}
	var operands []string
	for i, w := range args {
		if i == in.memoryArgument() && w.staysInMemory() {
			operands = append(operands, w.home)
			continue
		}
		if w.register < 0 {
			a.assign(w, a.copy(w))
		}
		operands = append(operands, target.register(w.register))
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
		operands = append(operands, target.register(r))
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
	a := assembler{registers: make([]*word, target.registers)}
	for _, in := range slices.Backward(needed) {
		a.assemble(in)
	}
	if len(a.spills) == 0 {
		return a.text.String(), 0
	}
	return "\tLEAQ 63(SP), R14\n\tANDQ $-64, R14\n" + a.text.String(), target.bytes*len(a.spills) + 64
}
