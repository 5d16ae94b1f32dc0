# Hints for signatures, and an equation for P-256

2027-01-10. Current. It follows [a validator's CPU](validator-cpu.md), [AVX2](avx2.md) and [P-256 in lanes](p256.md).

Each payment is checked twice, on two hosts. A validator now gives its checker the two coordinates that a signature leaves out.
