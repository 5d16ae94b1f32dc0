package bank

import (
	"net"
	"time"
)

// maxPiecesOnTheWay bounds what one direction of a connection holds. A sender that has more waits.
const maxPiecesOnTheWay = 4096

// distance returns another address for a port, from which its round trip is so long. It loses nothing, and opens connections at once.
func (r *run) distance(address string, roundTrip time.Duration) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	r.cleanUp(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			go carry(near, far, roundTrip/2)
			go carry(far, near, roundTrip/2)
		}
	}()
	return listener.Addr().String(), nil
}

func carry(from, to net.Conn, delay time.Duration) {
	type piece struct {
		bytes []byte
		due   time.Time
	}
	onTheWay := make(chan piece, maxPiecesOnTheWay)
	defer close(onTheWay)
	go func() {
		defer to.Close()
		for p := range onTheWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.bytes) // if that end has gone, the other direction closes this one
		}
	}()
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		onTheWay <- piece{append([]byte(nil), buffer[:n]...), time.Now().Add(delay)}
	}
}
