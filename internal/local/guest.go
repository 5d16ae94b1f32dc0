package local

import (
	"context"
	"io"
	"os/exec"
)

// A Guest is a process of kestrel beside the cluster, such as a bank's service. It ends with this program.
type Guest struct {
	cmd    *exec.Cmd
	exited chan struct{}
	err    error // set before exited is closed
}

// StartGuest runs kestrel until ctx ends, with some more variables in its environment.
func (c *Cluster) StartGuest(ctx context.Context, stdout, stderr io.Writer, environment []string, args ...string) (*Guest, error) {
	cmd, err := c.command(ctx, args...)
	if err != nil {
		return nil, err
	}
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Env, environment...), stdout, stderr
	g, started := &Guest{cmd: cmd, exited: make(chan struct{})}, make(chan error)
	go runChild(func() ([]byte, error) {
		defer close(g.exited)
		g.err = cmd.Start()
		if started <- g.err; g.err == nil {
			g.err = cmd.Wait()
		}
		return nil, nil
	})
	return g, <-started
}

// PID returns the process's id.
func (g *Guest) PID() int { return g.cmd.Process.Pid }

// Wait returns once the process has ended.
func (g *Guest) Wait() error {
	<-g.exited
	return g.err
}

// Kill ends the process at once, as a crash would.
func (g *Guest) Kill() {
	g.cmd.Process.Kill() // it may have ended
	<-g.exited
}
