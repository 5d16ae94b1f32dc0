# 495. The kernels for AVX2 needed AVX-512

Mended. 2027-01-08. It was never released, and was in cfd3f4a3 until 72bc37c3.

## How it showed

On a Zen 3, a process died at its first signature, so no cluster started. All tests and both proofs had passed on a Zen 5 with AVX-512 turned off.

## Cause

The generator let a shift read its word from memory. AVX2 has no such instruction, so Go's assembler silently used that of AVX-512. Turning a feature off hides it from a program, but the processor still runs it.

## Mend

A shift now takes a register. `TestTheKernelsForAVX2NeedNoAVX512` assembles the kernels, and refuses any instruction that has AVX-512's prefix. It failed before the mend.
