package rawio

import (
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeTrain reports false if the kernel or the network card cannot cut the train. It does not wait for room in the socket.
func writeTrain(c *net.UDPConn, train []byte, packetBytes int) (able bool) {
	raw, err := c.SyscallConn()
	if err != nil {
		return true
	}
	var errno syscall.Errno
	_ = raw.Control(func(fd uintptr) {
		option := struct {
			unix.Cmsghdr
			packetBytes uint16
		}{unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}, uint16(packetBytes)}
		option.SetLen(unix.CmsgLen(2))
		part := unix.Iovec{Base: &train[0]}
		part.SetLen(len(train))
		message := unix.Msghdr{Iov: &part, Iovlen: 1}
		if len(train) > packetBytes {
			message.Control = (*byte)(unsafe.Pointer(&option))
			message.SetControllen(int(unsafe.Sizeof(option)))
		}
		_, _, errno = syscall.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&message)), 0)
	})
	return errno != unix.EIO && errno != unix.EINVAL
}
