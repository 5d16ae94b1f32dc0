package outcome

import "golang.org/x/sys/unix"

// preferHugePages spares each look-up a walk of the page tables. It is only advice.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
