package wan

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"

	"golang.org/x/sys/unix"
)

// openDetour makes a TUN device that gives whole packets, and a way to send such packets by another device.
func openDetour(uplink string) (name string, device *os.File, out io.WriteCloser, _ error) {
	if filtersStrictly(uplink) {
		return "", nil, nil, fmt.Errorf("the kernel would drop what comes back: set net.ipv4.conf.%s.rp_filter to 2", uplink)
	}
	raw, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return "", nil, nil, err
	}
	fd, err := unix.Open(devicePath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", nil, nil, errors.Join(err, unix.Close(raw))
	}
	name = fmt.Sprintf("%s%08x", deviceName, rand.Uint32())
	err = request(fd, name, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) })
	if err = errors.Join(err, unix.BindToDevice(raw, uplink)); err != nil {
		return "", nil, nil, errors.Join(err, unix.Close(raw), unix.Close(fd))
	}
	return name, os.NewFile(uintptr(fd), devicePath), rawSocket(raw), nil
}

// filtersStrictly reports whether the kernel takes a packet only from the device by which it would answer.
func filtersStrictly(device string) bool {
	mode := "0"
	for _, name := range []string{"all", device} {
		text, _ := os.ReadFile("/proc/sys/net/ipv4/conf/" + name + "/rp_filter")
		mode = max(mode, string(bytes.TrimSpace(text)))
	}
	return mode == "1"
}

// A rawSocket sends IPv4 packets that already have their headers.
type rawSocket int

func (s rawSocket) Write(packet []byte) (int, error) {
	const destination, headerBytes = 16, 20
	if len(packet) < headerBytes || packet[0]>>4 != 4 {
		return 0, unix.EAFNOSUPPORT
	}
	return len(packet), unix.Sendto(int(s), packet, 0, &unix.SockaddrInet4{Addr: [4]byte(packet[destination:])})
}

func (s rawSocket) Close() error { return unix.Close(int(s)) }
