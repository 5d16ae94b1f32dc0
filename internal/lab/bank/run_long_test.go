//go:build long

package bank

import (
	"os"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
)

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	m.Run()
}

func TestSalesAndWagesReachTheOtherBankThoughBothLoseTheirWriters(t *testing.T) {
	dir, err := os.MkdirTemp("", "bank") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	t.Setenv("XDG_CACHE_HOME", dir)
	r, err := Run(t.Context(), Options{Dir: dir, SalesPerSecond: 40, Duration: 4 * time.Second, Owners: 300, Instances: 2, Fault: loseInstance, Payroll: 1500, Progress: t.Output()})
	if t.Log(r); err != nil || r.Violations() > 0 || r.Unanswered > 0 {
		t.Error("the run has failed:", err)
	}
}
