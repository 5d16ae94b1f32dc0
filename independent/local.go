package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A local is a cluster of real processes on loopback.
type local struct {
	*clusterFile
	options
	links
	record    *recorder
	file      string
	processes map[string]*process
}

type process struct {
	*os.Process
	killed atomic.Bool
	ended  chan struct{}
}

func command(ctx context.Context, name string, args ...string) error {
	if text, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", name, args[0], err, text)
	}
	return nil
}

func startLocal(ctx context.Context, o options, record *recorder) (*local, error) {
	l := &local{options: o, record: record, processes: map[string]*process{}}
	l.ctx = ctx
	l.program, _ = filepath.Abs(filepath.Join(o.out, "kestrel"))
	dir := filepath.Join(o.out, "cluster")
	l.file = filepath.Join(dir, "cluster.toml")
	if err := command(ctx, "go", "build", "-o", l.program, "kestrel.example/kestrel/cmd/kestrel"); err != nil {
		return nil, err
	}
	args := []string{
		"init", "--dir", dir, "--trial-issuer-keys", "3", "--base-port", fmt.Sprint(freePorts(80)),
		"--validators", "1", "--coordinators", "2", "--shards", "3", "--admission-window-seconds", "60",
	}
	for _, site := range sites {
		args = append(args, "--site", string(site)+"=127.0.0.1")
	}
	err := command(ctx, l.program, args...)
	if err != nil {
		return nil, err
	}
	if l.clusterFile, err = readClusterFile(l.file); err != nil {
		return nil, err
	}
	if err = l.routeThroughLinks(); err == nil {
		err = errors.Join(l.start(l.nodes), l.awaitHealth())
	}
	if err != nil {
		l.close()
		return nil, err
	}
	return l, nil
}

// freePorts finds n free ports in a row, below those that the kernel hands out.
func freePorts(n int) int {
	for {
		base, free := 10_000+rand.IntN(20_000), 0
		for ; free < n; free++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", base+free))
			if err != nil {
				break
			}
			listener.Close()
		}
		if free == n {
			return base
		}
	}
}

func (l *local) siteFile(site byte) string {
	return filepath.Join(l.dir, "cluster-"+string(site)+".toml")
}

// routeThroughLinks gives each site a cluster file in which the other sites' peer ports are relays.
func (l *local) routeThroughLinks() error {
	for _, site := range []byte(sites) {
		var changes []string
		for _, n := range l.nodes {
			if n.site != site {
				port, err := l.open(site, n)
				if err != nil {
					return err
				}
				changes = append(changes, "peer_port = "+n.peerPort+",", "peer_port = "+port+",")
			}
		}
		if err := os.WriteFile(l.siteFile(site), []byte(strings.NewReplacer(changes...).Replace(l.text)), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (l *local) start(nodes []node) error {
	for _, n := range nodes {
		logs, err := os.OpenFile(filepath.Join(l.out, n.name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		if err != nil {
			return err
		}
		cmd := exec.Command(l.program, "node", "--cluster", l.siteFile(n.site), "--name", n.name)
		cmd.Stderr = logs
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2") // thirty nodes share this machine
		if err := errors.Join(cmd.Start(), logs.Close()); err != nil {
			return err
		}
		p := &process{Process: cmd.Process, ended: make(chan struct{})}
		l.processes[n.name] = p
		go func() {
			if err := cmd.Wait(); !p.killed.Load() {
				l.record.addMishap(fmt.Sprintf("%s ended by itself at %v: %v", n.name, now(), err))
			}
			close(p.ended)
		}()
	}
	return nil
}

func (l *local) signal(nodes []node, signal syscall.Signal) {
	for _, n := range nodes {
		if p := l.processes[n.name]; p != nil {
			if signal == syscall.SIGKILL {
				p.killed.Store(true)
			}
			_ = p.Signal(signal) // if it has ended, that is on record
		}
	}
}

func (l *local) kill(nodes []node) {
	l.signal(nodes, syscall.SIGKILL)
	for _, n := range nodes {
		if p := l.processes[n.name]; p != nil {
			<-p.ended
		}
	}
}

// close ends the nodes and removes their data. The logs stay.
func (l *local) close() {
	l.kill(l.nodes)
	os.RemoveAll(l.dir)
	os.Remove(l.program)
}

func (l *local) status() status { return askStatus(l.ctx, l.program, l.file) }

func (l *local) awaitHealth() error {
	for deadline := time.Now().Add(recoveryLimit); ; {
		s := l.status()
		if s.SitesToSpare == 2 {
			return nil
		}
		if !sleep(l.ctx, 500*time.Millisecond) || time.Now().After(deadline) {
			return fmt.Errorf("not healthy: %+v", s)
		}
	}
}

func (l *local) where(match func(node) bool) (nodes []node) {
	for _, n := range l.nodes {
		if match(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (l *local) at(sites string) []node {
	return l.where(func(n node) bool { return strings.IndexByte(sites, n.site) >= 0 })
}

func (l *local) leaders() []node {
	s := l.status()
	return l.where(func(n node) bool {
		for _, g := range s.Groups {
			if g.Name == n.group && g.States[n.site-'a'] == "leading" {
				return true
			}
		}
		return false
	})
}
