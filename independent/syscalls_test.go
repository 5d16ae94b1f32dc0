package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestATracerFailsTheRunOnlyIfItKeepsFailing(t *testing.T) {
	for _, failures := range []int{1, traceTries} {
		tries := filepath.Join(t.TempDir(), "tries")
		running := &process{ended: make(chan struct{})}
		err := running.trace(t.Context(), traceTries, "sh", "-c", `echo >>"$0" && [ $(wc -l <"$0") -gt "$1" ]`, tries, fmt.Sprint(failures))
		lines, _ := os.ReadFile(tries)
		if len(lines) != min(failures+1, traceTries) || (err != nil) != (failures == traceTries) {
			t.Errorf("a tracer that fails %d times was run %d times, and the result is %v", failures, len(lines), err)
		}
	}
}
