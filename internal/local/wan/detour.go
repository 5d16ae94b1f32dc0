package wan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// heldPackets bounds what a detour holds. It is over a second of 1 Gbit/s.
const heldPackets = 1 << 17

// An Uplink is the network device through which a real host reaches the others of its cluster.
type Uplink struct {
	device  string
	address netip.Addr
}

// UplinkTo finds the device that leads to another host. It sends nothing.
func UplinkTo(peer netip.Addr) (Uplink, error) {
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(peer, 1)))
	if err != nil {
		return Uplink{}, err
	}
	defer conn.Close()
	own := conn.LocalAddr().(*net.UDPAddr)
	devices, err := net.Interfaces()
	for _, device := range devices {
		addresses, _ := device.Addrs() // one that has just gone has none
		if slices.ContainsFunc(addresses, func(a net.Addr) bool { n, ok := a.(*net.IPNet); return ok && n.IP.Equal(own.IP) }) {
			return Uplink{device.Name, own.AddrPort().Addr().Unmap()}, nil
		}
	}
	return Uplink{}, errors.Join(fmt.Errorf("no network device leads to %s", peer), err)
}

// Sent returns the bytes that have left by it, or zero where the system does not say.
func (u Uplink) Sent() int64 {
	const sentField = 8 // after the device's name; see proc_net(5)
	text, _ := os.ReadFile("/proc/thread-self/net/dev")
	for line := range strings.Lines(string(text)) {
		name, counts, _ := strings.Cut(strings.TrimSpace(line), ":")
		if fields := strings.Fields(counts); name == u.device && len(fields) > sentField {
			sent, _ := strconv.ParseInt(fields[sentField], 10, 64)
			return sent
		}
	}
	return 0
}

// Harm is what a detour does to the packets that take it. The zero value passes them on at once.
type Harm struct {
	Delay          time.Duration
	Loss           float64 // the share that is lost
	LargestBytes   int     // if set, larger packets are lost
	BytesPerSecond float64 // if set, they queue for a link that carries so much
}

// fates returns a function that says when each packet leaves, if it does.
func (h Harm) fates() func(now time.Time, bytes int) (due time.Time, leaves bool) {
	thin := link{bytesPerSecond: h.BytesPerSecond}
	return func(now time.Time, bytes int) (time.Time, bool) {
		if rand.Float64() < h.Loss || h.LargestBytes > 0 && bytes > h.LargestBytes || thin.queued(now) > routerQueue {
			return now, false
		}
		if h.BytesPerSecond > 0 {
			now = thin.enqueue(now, bytes)
		}
		return now.Add(h.Delay), true
	}
}

// Detour harms what this host sends to some others, until end is called. It needs root, and the program ip.
//
// It routes those packets to a TUN device, and sends on the survivors itself. A firewall's rule would not do, since the
// kernel tells TCP of such a loss. The routes go with the device, so none is left behind however the program ends.
func (u Uplink) Detour(peers []netip.Addr, harm Harm) (end func() error, _ error) {
	name, device, out, err := openDetour(u.device)
	if err != nil {
		return nil, fmt.Errorf("making a fault of the network, which needs root on Linux: %w", err)
	}
	type heldPacket struct {
		due   time.Time
		bytes []byte
	}
	held := make(chan heldPacket, heldPackets)
	var running sync.WaitGroup
	running.Go(func() {
		defer close(held)
		buffer, fate := make([]byte, 1<<16), harm.fates()
		for n, err := device.Read(buffer); err == nil; n, err = device.Read(buffer) {
			if due, leaves := fate(time.Now(), n); leaves {
				held <- heldPacket{due, slices.Clone(buffer[:n])}
			}
		}
	})
	running.Go(func() {
		defer out.Close()
		for p := range held {
			if early := time.Until(p.due); early > 0 {
				time.Sleep(max(early, tick))
			}
			_, _ = out.Write(p.bytes) // a packet may be lost
		}
	})
	finish := func(err error) error {
		defer running.Wait()
		return errors.Join(err, device.Close())
	}
	real, err := net.InterfaceByName(u.device)
	if err != nil {
		return nil, finish(err)
	}
	commands := fmt.Sprintf("link set %s mtu %d txqueuelen %d up\n", name, real.MTU, deviceQueuePackets)
	for _, peer := range peers {
		commands += fmt.Sprintf("route prepend %s dev %s src %s\n", peer, name, u.address)
	}
	if err := runIP(commands); err != nil {
		return nil, finish(err)
	}
	return func() error { return finish(runIP("route flush dev " + name + "\n")) }, nil
}

func runIP(commands string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(commands)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("running ip, of the package iproute2: %w: %s", err, output)
	}
	return nil
}
