package table

import "golang.org/x/sys/unix"

// preferHugePages spares each look-up a walk of the page tables. A kernel that
// declines leaves the table slower but correct.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
