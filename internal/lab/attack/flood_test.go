//go:build long || race

package attack

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"
)

// flood opens idle connections from two other processes, since one has no more descriptors than a node.
func flood(t *testing.T, address string) (stop func()) {
	var children []*exec.Cmd
	for _, from := range []string{"127.0.0.2", "127.0.0.3"} {
		cmd := exec.Command(os.Args[0], "-test.run", "^TestFloodChild$")
		cmd.Env = append(os.Environ(), "FLOOD="+address, "FROM="+from)
		ok(cmd.Start())
		children = append(children, cmd)
	}
	return func() {
		for _, cmd := range children {
			cmd.Process.Kill()
			cmd.Wait()
		}
	}
}

func TestFloodChild(t *testing.T) {
	if os.Getenv("FLOOD") == "" {
		t.Skip()
	}
	dialer, slots := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(os.Getenv("FROM"))}, Timeout: 2 * time.Second}, make(chan struct{}, 11500)
	for began := time.Now(); time.Since(began) < 45*time.Second; {
		slots <- struct{}{}
		conn, err := dialer.Dial("tcp", os.Getenv("FLOOD"))
		go func() {
			if err == nil {
				conn.(*net.TCPConn).SetLinger(0)
				conn.Read(make([]byte, 1))
				conn.Close()
			}
			<-slots
		}()
	}
}
