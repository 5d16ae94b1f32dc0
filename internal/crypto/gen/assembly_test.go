//go:build tooling

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const assemblyFile = "../ed25519x8/kernels_amd64.s"

// proveAgain runs the second proof. That is made of Python's assertions, which -I keeps the environment from turning off.
func proveAgain(t *testing.T, file string) (string, error) {
	output, err := exec.CommandContext(t.Context(), "python3", "-I", "check_kernels.py", file).CombinedOutput()
	return string(output), err
}

// The generator proves its formulas, but not the instructions that it makes of them.
func TestTheCommittedAssemblyIsProvedFromItsText(t *testing.T) {
	if output, err := proveAgain(t, assemblyFile); err != nil || output != "ten kernels are proved\n" {
		t.Errorf("%v\n%s", err, output)
	}
}

// This also fails if a new kernel is left out of the second proof.
func TestAKernelThatLacksAnInstructionIsNotProved(t *testing.T) {
	text, err := os.ReadFile(assemblyFile)
	if err != nil {
		t.Fatal(err)
	}
	for _, k := range kernels {
		if k.name == "hash" || k.name == "euclid" { // tests cover the one, and each result of the other is checked
			continue
		}
		t.Run(k.name, func(t *testing.T) {
			heading := "TEXT ·" + k.name + "(SB)"
			before, rest, _ := strings.Cut(string(text), heading)
			body, after, _ := strings.Cut(rest, "\tRET\n")
			lines := strings.SplitAfter(body, "\n")
			dropped := lines[len(lines)/2]
			lines[len(lines)/2] = ""
			file := filepath.Join(t.TempDir(), "kernels.s")
			if err := os.WriteFile(file, []byte(before+heading+strings.Join(lines, "")+"\tRET\n"+after), 0o600); err != nil {
				t.Fatal(err)
			}
			if output, err := proveAgain(t, file); err == nil || !strings.Contains(output, "Traceback") {
				t.Errorf("without %q: %v\n%s", dropped, err, output)
			}
		})
	}
}
