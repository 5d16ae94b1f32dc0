//go:build !linux

package rawio

import "net"

func writeTrain(c *net.UDPConn, train []byte, packetBytes int) (able bool) {
	if able = len(train) <= packetBytes; able {
		_, _ = c.Write(train)
	}
	return able
}
