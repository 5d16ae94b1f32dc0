//go:build long

package kv

import "testing"

func TestAFileOfOverTwoGiBIsMended(t *testing.T) { testMend(t, 2<<30+1<<20) }
