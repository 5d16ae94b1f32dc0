//go:build privileged && (long || race)

package wan

import (
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestADetourHarmsWhatAHostSendsUntilItEnds(t *testing.T) {
	address, listening := netip.MustParseAddr("192.168.7.2"), make(chan net.PacketConn)
	go func() {
		runtime.LockOSThread() // for good, since this thread becomes the other host
		thread, linked := unix.Gettid(), make(chan error)
		must(0, unix.Unshare(unix.CLONE_NEWNET))
		go func() {
			linked <- runIP(fmt.Sprintf("link add near type veth peer name far netns %d\naddress add 192.168.7.1/24 dev near\nlink set near up\n", thread))
		}()
		must(0, <-linked)
		must(0, runIP(fmt.Sprintf("address add %s/24 dev far\nlink set far up\n", address)))
		listening <- must(net.ListenPacket("udp4", address.String()+":0"))
	}()
	far := <-listening
	defer far.Close()
	uplink, near := must(UplinkTo(address)), must(net.Dial("udp4", far.LocalAddr().String()))
	defer near.Close()
	firstOf := func(sizes ...int) (size int, took time.Duration) {
		start := time.Now()
		for _, size := range sizes {
			must(near.Write(make([]byte, size)))
		}
		far.SetReadDeadline(start.Add(patience))
		size, _, err := far.ReadFrom(make([]byte, mtuBytes))
		return must(size, err), time.Since(start)
	}

	const delay = 200 * time.Millisecond
	end := must(uplink.Detour([]netip.Addr{address}, Harm{Delay: delay, LargestBytes: 1000}))
	if size, took := firstOf(1200, 100); size != 100 || took < delay {
		t.Errorf("on the detour, %d bytes came first, after %v", size, took)
	}
	must(0, end())
	before := uplink.Sent()
	if size, _ := firstOf(1200); size != 1200 || uplink.Sent() < before+1200 {
		t.Errorf("afterwards %d bytes came, and %d were counted", size, uplink.Sent()-before)
	}
}
