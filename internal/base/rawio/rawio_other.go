//go:build !linux || race

package rawio

import "io"

func of(c conn) io.ReadWriter { return c }
