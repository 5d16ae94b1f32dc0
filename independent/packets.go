package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Nodes send no datagrams through the relays of links.go, whose packets are jumbo. With --packets, real ones of 1,500 bytes cross the links instead.
// Site FROM reaches host N of site TO at 10.N.TO.FROM, which the kernel routes to a TUN device, with that host as the source.
// A packet that is written back with its addresses swapped reaches the host, and the replies take the same way.

const (
	tunName = "links"

	// The brief's rates have the loss of its reference network. Lower ones have more, so that they too need parity often.
	referenceLoss, usualLoss = 0.001, 0.005

	garbledOdds = 0.02 // of each mischief, on a link that breaks connections
	thinBytes   = 100_000
	smallBytes  = 200
	routerQueue = 100 * time.Millisecond

	// These are offsets in what the device gives, which begins with ten bytes about offloading.
	ipAt, protocolAt, sourceAt, destinationAt, portsAt, datagramAt = 10, 19, 22, 26, 30, 38
)

// packets carries real packets between the sites, under the faults of its links.
type packets struct {
	*links
	loss     float64
	underWay [5][5]chan packet

	bytes, datagramBytes, datagrams, lostDatagrams, garbled atomic.Int64
}

type packet struct {
	bytes []byte
	due   time.Time
}

func (p packet) isDatagram() bool { return p.bytes[protocolAt] == syscall.IPPROTO_UDP }

func openPackets(l *links, o options) (*packets, error) {
	if devices, err := net.Interfaces(); err != nil || slices.ContainsFunc(devices, func(d net.Interface) bool { return d.Flags&net.FlagUp != 0 }) {
		return nil, errors.Join(errors.New("--packets needs a new network namespace: run it as root under unshare -n"), err)
	}
	p := &packets{links: l, loss: usualLoss}
	if o.stride() > 1 {
		p.loss = referenceLoss
	}
	var queues []*os.File
	for range 1 + runtime.NumCPU()/4 {
		queue, err := openTUN()
		if err != nil {
			return nil, err
		}
		queues = append(queues, queue)
	}
	for i := range 25 {
		p.underWay[i/5][i%5] = make(chan packet, 1<<16)
		go deliver(p.underWay[i/5][i%5], queues[i%len(queues)])
	}
	for _, queue := range queues {
		go p.take(queue)
	}
	_, err := command(l.ctx, "sh", "-ec", `ip link set lo up; ip link set "$1" mtu 1500 txqueuelen 20000 up
		ip address add 10.255.255.254/32 dev "$1"; echo 1 > "/proc/sys/net/ipv4/conf/$1/route_localnet"`, "sh", tunName)
	return p, err
}

// openTUN opens one queue of the device. TCP's segments come in trains, and datagrams one by one. See linux/if_tun.h.
func openTUN() (*os.File, error) {
	const setInterface, setOffload = 0x400454ca, 0x400454d0
	const tun, multiQueue, noPacketInfo, offloadHeader, checksums, tcpTrains = 1, 0x100, 0x1000, 0x4000, 1, 2
	fd, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	var request [40]byte
	copy(request[:], tunName)
	binary.NativeEndian.PutUint16(request[16:], tun|multiQueue|noPacketInfo|offloadHeader)
	_, _, failure := syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), setInterface, uintptr(unsafe.Pointer(&request)))
	if failure == 0 {
		_, _, failure = syscall.Syscall(syscall.SYS_IOCTL, uintptr(fd), setOffload, checksums|tcpTrains)
	}
	if failure != 0 {
		return nil, errors.Join(fmt.Errorf("making a TUN device: %w", failure), syscall.Close(fd))
	}
	return os.NewFile(uintptr(fd), tunName), nil
}

// routesTo returns a node as each other site reaches it.
func (p *packets) routesTo(n node) (map[byte]node, error) {
	host, routes := netip.MustParseAddr(n.Host).As4()[3], map[byte]node{}
	for _, from := range []byte(except(sites, string(n.site))) {
		route := n
		route.Host = fmt.Sprintf("10.%d.%d.%d", host, n.site, from)
		routes[from] = route
	}
	_, err := command(p.ctx, "ip", "route", "replace", fmt.Sprintf("10.%d.0.0/16", host), "dev", tunName, "src", n.Host)
	return routes, err
}

var standIn = regexp.MustCompile(`^10\.(\d+)\.\d+\.\d+:`)

// withoutStandIns gives validators their true addresses. Each lists the others as its own site reaches them.
func (c *clusterFile) withoutStandIns(listed []listing) []listing {
	host := c.nodes[0].Host
	for i := range listed {
		listed[i].Address = standIn.ReplaceAllString(listed[i].Address, host[:strings.LastIndexByte(host, '.')]+".$1:")
	}
	return listed
}

func (p *packets) take(queue *os.File) {
	for buffer := make([]byte, ipAt+1<<16); ; {
		n, err := queue.Read(buffer)
		if err != nil {
			return
		}
		to, from := buffer[destinationAt+2], buffer[destinationAt+3]
		if n < datagramAt || buffer[ipAt] != 0x45 || max(to-'a', from-'a') >= byte(len(sites)) {
			continue // it is not plain IPv4 to a site
		}
		b := slices.Clone(buffer[:n])
		copy(b[sourceAt:destinationAt], buffer[destinationAt:])
		copy(b[destinationAt:portsAt], buffer[sourceAt:])
		switch ports := binary.BigEndian; {
		case b[protocolAt] != syscall.IPPROTO_TCP && b[protocolAt] != syscall.IPPROTO_UDP:
		case ports.Uint16(b[portsAt:]) < ports.Uint16(b[portsAt+2:]): // a reply, since nodes listen on low ports
			p.send(packet{b, time.Now()}, to, from)
		default:
			p.send(packet{b, time.Now()}, from, to)
		}
	}
}

// send loses a packet, or puts it on its way.
func (p *packets) send(k packet, from, to byte) {
	size := len(k.bytes) - ipAt
	if p.has(from, to, cut) || size > 1200 && p.has(from, to, blackHole) || p.loses(from, to, size) {
		return
	}
	queued, fits := p.enqueue(from, to, size)
	if !fits {
		return
	}
	p.carried[from-'a'][to-'a'].Add(int64(size))
	lost := rand.Float64() < p.loss
	if p.count(k, lost); lost {
		return
	}
	k.due = k.due.Add(queued + p.delay(from, to))
	way := p.underWay[from-'a'][to-'a']
	if k.isDatagram() && len(k.bytes) > datagramAt && p.has(from, to, resetting) {
		p.garble(k, way)
	} else {
		way <- k
	}
}

// count leaves out the time before the first datagram, as before an upgrade, and those so small that they may only test the path.
func (p *packets) count(k packet, lost bool) {
	size := int64(len(k.bytes) - ipAt)
	if k.isDatagram() && size > smallBytes {
		p.datagrams.Add(1)
		if p.datagramBytes.Add(size); lost {
			p.lostDatagrams.Add(1)
		}
	}
	if p.datagrams.Load() > 0 {
		p.bytes.Add(size)
	}
}

// enqueue says how long a packet waits for a limited link, if its router has room.
func (p *packets) enqueue(from, to byte, size int) (wait time.Duration, fits bool) {
	rate := p.bytesPerSecond.Load()
	if p.has(from, to, thin) {
		rate = thinBytes
	}
	for free := &p.freeAt[from-'a'][to-'a']; rate > 0; {
		was, at := free.Load(), int64(now())
		if was-at > int64(routerQueue) {
			return 0, false
		}
		if end := max(was, at) + int64(size)*int64(time.Second)/rate; free.CompareAndSwap(was, end) {
			return time.Duration(end - at), true
		}
	}
	return 0, true
}

// garble now and then spoils a datagram, sends it again later, or lets others overtake it. The kernel checks no sum of a local packet.
func (p *packets) garble(k packet, way chan<- packet) {
	later := func() { time.AfterFunc(rand.N(time.Second), func() { way <- k }) }
	switch int(rand.Float64() / garbledOdds) {
	case 0:
		k.bytes[datagramAt+rand.IntN(len(k.bytes)-datagramAt)] ^= 1 << rand.IntN(8)
		way <- k
	case 1:
		way <- k
		later()
	case 2:
		later()
	default:
		way <- k
		return
	}
	p.garbled.Add(1)
}

func deliver(way <-chan packet, queue *os.File) {
	for k := range way {
		if early := time.Until(k.due); early > 0 {
			time.Sleep(max(early, time.Millisecond))
		}
		_, _ = queue.Write(k.bytes) // a failure is one more loss
	}
}

// claim fails a run whose nodes kept to TCP, or whose device lost more than the links were meant to, because the tester fell behind.
func (p *packets) claim(record *recorder) {
	const sentField, droppedField = 10, 12 // see proc_net(5)
	text, _ := os.ReadFile("/proc/self/net/dev")
	var sent, dropped float64
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(strings.Replace(line, ":", " ", 1)); fields[0] == tunName {
			_, _ = fmt.Sscan(fields[sentField]+" "+fields[droppedField], &sent, &dropped) // they stay 0, which fails
		}
	}
	record.claimed(dropped < p.loss*sent, "the tester took %.0f packets, and came too late for %.0f", sent, dropped)
	percent := 100 * p.datagramBytes.Load() / max(p.bytes.Load(), 1)
	record.claimed(percent > 0, "%d datagrams of over %d bytes had %d%% of the bytes between sites, and %d were lost; %d of any size were spoiled, repeated or overtaken",
		p.datagrams.Load(), smallBytes, percent, p.lostDatagrams.Load(), p.garbled.Load())
}

// garbleLinks garbles what the two sites that lead most send, and then all that any site does while its leaders are killed.
func (s *injector) garbleLinks() error {
	if s.cluster.packets == nil {
		return errors.New("the plan garbled needs --packets")
	}
	for _, senders := range []string{s.ranked()[:2], sites} {
		s.last = "the datagrams of sites " + senders + " are garbled"
		s.cluster.during(drawn, s.last, func() {
			defer s.cluster.impair(resetting, senders, sites)()
			if sleep(s.ctx, 2*s.hold); senders == sites {
				_ = s.killLeaders() // it cannot fail
			}
		})
	}
	return nil
}
