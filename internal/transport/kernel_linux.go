package transport

import "golang.org/x/sys/unix"

// KernelLacks names the settings that links ask for, and that this system does not give. Each makes a lost packet cost less.
func KernelLacks() (lacks []string) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	if unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") != nil {
		lacks = append(lacks, "BBR")
	}
	if unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(lossTimeout.Microseconds())) != nil {
		lacks = append(lacks, "the short timeout for lost packets of Linux 6.15")
	}
	if !grantsPortBuffer(fd) {
		lacks = append(lacks, "a net.core.rmem_max of 2 MiB, without which it takes no datagrams")
	}
	return lacks
}
