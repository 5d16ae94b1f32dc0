//go:build long

package wallet_test

import "testing"

func TestManyRandomHistories(t *testing.T) { runHistories(t, 32, 600) }
