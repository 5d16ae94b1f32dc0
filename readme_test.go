package kestrel

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
)

// The README has two commands. One is running this test, which runs the other
// as a newcomer would: until it says what to do next, then some of that, and then Ctrl-C.
func TestReadmeCommands(t *testing.T) {
	readme, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	var commands []string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllSubmatch(readme, -1) {
		commands = append(commands, string(block[1]))
	}
	if len(commands) != 2 || commands[1] != "go test ./..." {
		t.Fatalf("the README's commands are %q", commands)
	}

	dir := filepath.Join(t.TempDir(), "demo")
	said := runUntilInterrupted(t, append(strings.Fields(commands[0]), "--dir", dir), "Ctrl-C", func(said string) {
		trySuggestions(t, said)
	})
	for _, want := range []string{"confirmed", "rejected (input absent)", "The audit balances", "The console is at", "Stopped"} {
		if !strings.Contains(said, want) {
			t.Fatalf("the demo never said %q:\n%s", want, said)
		}
	}

	c, err := cluster.Load(filepath.Join(dir, cluster.FileName))
	if err != nil {
		t.Fatal(err)
	}
	for node, endpoint := range c.Nodes {
		if conn, err := net.Dial("tcp", endpoint.Address(endpoint.AdminPort)); err == nil {
			conn.Close()
			t.Errorf("%s was left running", node)
		}
	}
}

// trySuggestions pastes the demo's first commands into a shell in another directory.
func trySuggestions(t *testing.T, said string) {
	_, suggestions, _ := strings.Cut(said, "in another terminal:")
	script, _, _ := strings.Cut(suggestions, "# Mint")
	shell := exec.Command("sh", "-ec", script)
	shell.Dir = t.TempDir()
	if out, err := shell.CombinedOutput(); err != nil || !strings.Contains(string(out), "transfer of 250: confirmed") {
		t.Errorf("%s\nended with %v:\n%s", script, err, out)
	}
}

// runUntilInterrupted waits for a line with the cue in it, calls atCue, and interrupts
// the command's process group, as a terminal does. It returns all that the command printed.
func runUntilInterrupted(t *testing.T, words []string, cue string, atCue func(said string)) string {
	cmd := exec.Command(words[0], words[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	out, err := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var said strings.Builder
	for lines := bufio.NewScanner(io.TeeReader(out, &said)); lines.Scan(); {
		if strings.Contains(lines.Text(), cue) {
			atCue(said.String())
			syscall.Kill(-cmd.Process.Pid, syscall.SIGINT)
		}
	}
	cmd.Wait() // "go run" reports the interrupt as a failure
	return said.String()
}

func TestDocumentsLinkOnlyToFilesThatExist(t *testing.T) {
	top, _ := filepath.Glob("*.md")
	nested, _ := filepath.Glob("*/*.md")
	for _, name := range slices.Concat(top, nested) {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, link := range regexp.MustCompile(`\]\(([\w./-]+)(#[\w-]*)?\)`).FindAllSubmatch(text, -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(name), string(link[1]))); err != nil {
				t.Errorf("%s links to %s, which is missing", name, link[1])
			}
		}
	}
}
