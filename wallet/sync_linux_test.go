package wallet_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// failSyncs makes the kernel fail every sync of an open file by the calling thread.
func failSyncs(path string) error {
	var descriptor int
	for _, entry := range must(os.ReadDir("/proc/self/fd")) {
		if name, _ := os.Readlink("/proc/self/fd/" + entry.Name()); name == path {
			descriptor = must(strconv.Atoi(entry.Name()))
		}
	}
	const load, ifEqual, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	const callOffset, firstArgumentOffset = 0, 16
	filter := []unix.SockFilter{
		{Code: load, K: callOffset},
		{Code: ifEqual, K: unix.SYS_FDATASYNC, Jf: 3}, // bbolt uses fsync only when it makes a file longer
		{Code: load, K: firstArgumentOffset},
		{Code: ifEqual, K: uint32(descriptor), Jf: 1},
		{Code: give, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	check(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return errno
	}
	return nil
}

// A process that is killed loses no write, synced or not, and cutting a disk's power needs root. This needs neither.
func TestPaymentIsNotSentUnlessEachFileWasSynced(t *testing.T) {
	for i, w := range []testWallet{create(t), mirrored(t), mirrored(t)} {
		t.Run(strconv.Itoa(i), func(t *testing.T) {
			l := newLedger()
			w.receiveAll(t, l, l.give(w.Address(), 1, 100))
			runtime.LockOSThread() // the thread and its filter end with this goroutine
			if err := failSyncs(must(filepath.EvalSymlinks([]string{w.path, w.path, w.store.Mirror()}[i]))); err != nil {
				t.Fatal("this test needs seccomp filters: ", err)
			}
			_, err := w.Pay(t.Context(), onlyOne{l, t, money.Ref{}}, stranger, 30)
			wantErrorIs(t, err, unix.EIO)
			wantErrorIs(t, err, wallet.ErrPending)
		})
	}
}
