package cli_test

import (
	"bytes"
	"io"
)

// An impatient operator interrupts a command that says it is safe to.
type impatient struct {
	io.Writer
	interrupt func()
}

func (o impatient) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("safe to interrupt")) {
		o.interrupt()
	}
	return o.Writer.Write(line)
}
