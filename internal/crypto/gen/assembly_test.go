//go:build tooling

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// proveAgain runs the second proof. That is made of Python's assertions, which -I keeps the environment from turning off.
func proveAgain(t *testing.T, fileAndKernels ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), "python3", append([]string{"-I", "check_kernels.py"}, fileAndKernels...)...).CombinedOutput()
	return string(output), err
}

// eachAssemblyFile runs a test for each, with the names of its kernels that must be proved.
func eachAssemblyFile(t *testing.T, test func(t *testing.T, file string, u *unit, names []string)) {
	for _, l := range libraries {
		var names []string
		for _, k := range l.kernels {
			if k.name != "hash" && k.name != "euclid" { // tests cover the one, and each result of the other is checked
				names = append(names, k.name)
			}
		}
		for _, u := range l.units {
			t.Run(l.name+"/"+u.name, func(t *testing.T) { test(t, l.assemblyFile(u), u, names) })
		}
	}
}

// The generator proves its formulas, but not the instructions that it makes of them.
func TestTheCommittedAssemblyIsProvedFromItsText(t *testing.T) {
	eachAssemblyFile(t, func(t *testing.T, file string, _ *unit, names []string) {
		if output, err := proveAgain(t, file); err != nil || output != "proved: "+strings.Join(names, " ")+"\n" {
			t.Errorf("%v\n%s", err, output)
		}
	})
}

// This also fails if a new kernel is left out of the second proof.
func TestAKernelThatLacksAnInstructionIsNotProved(t *testing.T) {
	eachAssemblyFile(t, func(t *testing.T, file string, u *unit, names []string) {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range names {
			heading := "TEXT ·" + name + u.name + "(SB)"
			before, rest, _ := strings.Cut(string(text), heading)
			body, after, _ := strings.Cut(rest, "\tRET\n")
			lines := strings.SplitAfter(body, "\n")
			dropped := lines[len(lines)/2]
			lines[len(lines)/2] = ""
			file := filepath.Join(t.TempDir(), "kernels.s")
			if err := os.WriteFile(file, []byte(before+heading+strings.Join(lines, "")+"\tRET\n"+after), 0o600); err != nil {
				t.Fatal(err)
			}
			if output, err := proveAgain(t, file, name); err == nil || !strings.Contains(output, "Traceback") {
				t.Errorf("%s without %q: %v\n%s", name, dropped, err, output)
			}
		}
	})
}
