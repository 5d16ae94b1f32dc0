//go:build long

package backup_test

import (
	"testing"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
)

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	m.Run()
}
