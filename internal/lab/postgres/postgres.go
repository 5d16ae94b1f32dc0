// Package postgres gives a test, or a program of the lab, real PostgreSQL servers of its own, on Unix sockets. It needs Linux.
package postgres

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// nobody is the user of the servers if the test runs as root, which they refuse.
	nobody    = 65534
	firstPort = 5001
	patience  = 2 * time.Minute
)

// A Group is a primary and its standbys, which end with the test. If there are any standbys, each commit waits for one.
type Group struct {
	t        Owner
	Dir      string // which has the sockets
	programs string
	Primary  *Server
	Standbys []*Server
	ports    int
}

// A Server is one of a group.
type Server struct {
	group   *Group
	port    int
	process *exec.Cmd
	frozen  []string
}

// Start returns once the group can commit.
func Start(t Owner, standbys int) *Group {
	g := &Group{t: t}
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if onPath, err := exec.LookPath("initdb"); err == nil && len(found) == 0 {
		onPath, err = filepath.EvalSymlinks(onPath)
		g.check(err)
		found = append(found, onPath)
	}
	if len(found) == 0 {
		t.Fatal("PostgreSQL's server is not installed: .ci/run installs it")
	}
	var err error
	g.programs = filepath.Dir(found[len(found)-1])
	g.Dir, err = os.MkdirTemp("/tmp", "postgres") // the test's own may be closed to another user, or too long for a socket
	g.check(err)
	t.Cleanup(func() { os.RemoveAll(g.Dir) })
	if os.Geteuid() == 0 {
		g.check(os.Chown(g.Dir, nobody, nobody))
	}
	g.Primary = g.newServer()
	g.run("initdb", "--pgdata", g.Primary.data(), "--username", "kestrel", "--auth", "trust", "--no-sync", "--locale", "C", "--wal-segsize", "4")
	settings := fmt.Sprintf("listen_addresses = ''\nunix_socket_directories = '%s'\nshared_buffers = 32MB\ndynamic_shared_memory_type = mmap\nwal_keep_size = 256MB\nwal_retrieve_retry_interval = 50ms\n", g.Dir)
	if standbys > 0 {
		settings += "synchronous_standby_names = 'ANY 1 (*)'\n"
	} else {
		settings += "fsync = off\n" // so that a busy disk does not look like a lost writer
	}
	g.check(os.WriteFile(filepath.Join(g.Primary.data(), "postgresql.conf"), []byte(settings), 0o600))
	g.Primary.Start()
	for range standbys {
		s := g.copyOfPrimary("--write-recovery-conf")
		s.Start()
		g.Standbys = append(g.Standbys, s)
	}
	g.Primary.Await(fmt.Sprintf("SELECT count(*) = %d FROM pg_stat_replication WHERE state = 'streaming'", standbys))
	return g
}

func (g *Group) check(err error) {
	if g.t.Helper(); err != nil {
		g.t.Fatal(err)
	}
}

func (g *Group) command(program string, args ...string) *exec.Cmd {
	as := []string{"--pdeathsig", "QUIT"}
	if os.Geteuid() == 0 {
		as = append(as, fmt.Sprint("--reuid=", nobody), fmt.Sprint("--regid=", nobody), "--clear-groups")
	}
	cmd := exec.Command("setpriv", slices.Concat(as, []string{filepath.Join(g.programs, program)}, args)...)
	cmd.Dir, cmd.Env = g.Dir, []string{"HOME=" + g.Dir}
	return cmd
}

func (g *Group) run(program string, args ...string) {
	if said, err := g.command(program, args...).CombinedOutput(); err != nil {
		g.t.Fatalf("%s: %v\n%s", program, err, said)
	}
}

func (g *Group) newServer() *Server {
	s := &Server{group: g, port: firstPort + g.ports}
	g.ports++
	g.t.Cleanup(s.Kill)
	return s
}

func (g *Group) copyOfPrimary(args ...string) *Server {
	s := g.newServer()
	g.run("pg_basebackup", append(args, "--dbname", g.Primary.Address(), "--pgdata", s.data(), "--checkpoint", "fast", "--no-sync", "--no-manifest")...)
	return s
}

// Backup returns a server, not yet started, that has what the primary has now.
func (g *Group) Backup() *Server { return g.copyOfPrimary() }

// Address names every server that the group has so far.
func (g *Group) Address() string {
	var ports []string
	for i := range g.ports {
		ports = append(ports, fmt.Sprint(firstPort+i))
	}
	return address(strings.Join(slices.Repeat([]string{g.Dir}, g.ports), ","), strings.Join(ports, ","))
}

func address(hosts, ports string) string {
	return fmt.Sprintf("host=%s port=%s user=kestrel dbname=postgres", hosts, ports)
}

// FailOver does what a manager such as Patroni would once the primary is gone: it promotes the standby that has most, and has the others follow that.
func (g *Group) FailOver() {
	received := make(map[*Server]int64)
	for _, s := range g.Standbys { // first, so that the old primary can commit no more
		s.Set("primary_conninfo", "")
	}
	for _, s := range g.Standbys {
		s.Await("SELECT count(*) = 0 FROM pg_stat_wal_receiver")
		var bytes int64
		g.check(s.query("SELECT (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint", &bytes))
		received[s] = bytes
	}
	slices.SortFunc(g.Standbys, func(a, b *Server) int { return int(received[b] - received[a]) })
	g.Primary, g.Standbys = g.Standbys[0], g.Standbys[1:]
	g.Primary.Exec("SELECT pg_promote()")
	for _, s := range g.Standbys {
		s.Set("primary_conninfo", g.Primary.Address())
	}
}

func (s *Server) data() string { return filepath.Join(s.group.Dir, fmt.Sprint(s.port)) }

// Address names this server alone.
func (s *Server) Address() string { return address(s.group.Dir, fmt.Sprint(s.port)) }

// PID returns the id of the running server's first process.
func (s *Server) PID() int { return s.process.Process.Pid }

// Socket returns the path of the server's socket.
func (s *Server) Socket() string { return filepath.Join(s.group.Dir, fmt.Sprint(".s.PGSQL.", s.port)) }

// Start returns once the server answers.
func (s *Server) Start() {
	log, err := os.OpenFile(s.data()+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	s.group.check(err)
	defer log.Close()
	s.process = s.group.command("postgres", "-D", s.data(), "-p", fmt.Sprint(s.port))
	s.process.Stderr = log
	s.group.check(s.process.Start())
	s.Await("SELECT true")
}

// Freeze stops the server's processes where they are. Like a machine that has died, it closes no connection.
func (s *Server) Freeze() {
	parent := fmt.Sprint(s.process.Process.Pid)
	s.group.check(exec.Command("kill", "-STOP", parent).Run())
	children, err := exec.Command("pgrep", "-P", parent).Output()
	s.group.check(err)
	s.frozen = append(strings.Fields(string(children)), parent)
	s.signalFrozen("-STOP")
}

// Thaw undoes [Server.Freeze].
func (s *Server) Thaw() {
	s.signalFrozen("-CONT")
	s.frozen = nil
}

func (s *Server) signalFrozen(signal string) {
	if len(s.frozen) > 0 {
		exec.Command("kill", append([]string{signal}, s.frozen...)...).Run() // one may just have ended
	}
}

// Kill ends the server at once, as a crash would.
func (s *Server) Kill() {
	if s.process != nil {
		exec.Command("kill", "-QUIT", fmt.Sprint(s.process.Process.Pid)).Run()
		s.Thaw()
		s.process.Wait()
		s.process = nil
	}
}

// Set changes a setting.
func (s *Server) Set(name, value string) {
	s.Exec(fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value))
	s.Exec("SELECT pg_reload_conf()")
	s.Await(fmt.Sprintf("SELECT current_setting('%s') = '%s'", name, value))
}

// Exec runs some SQL.
func (s *Server) Exec(sql string) { s.group.check(s.query(sql)) }

// Await returns once a query gives true.
func (s *Server) Await(sql string) {
	for began, holds := time.Now(), false; ; time.Sleep(10 * time.Millisecond) {
		err := s.query(sql, &holds)
		if err == nil && holds {
			return
		} else if time.Since(began) > patience {
			said, _ := os.ReadFile(s.data() + ".log")
			s.group.t.Fatalf("%s has not come true: %v\n%s", sql, err, said)
		}
	}
}

func (s *Server) query(sql string, into ...any) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgx.Connect(ctx, s.Address())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if len(into) > 0 {
		return conn.QueryRow(ctx, sql).Scan(into...)
	}
	_, err = conn.Exec(ctx, sql)
	return err
}
