package cli

import (
	"testing"
	"time"

	"kestrel.example/kestrel/wallet"
)

func TestAReportNamesTheOrdersWhoseDayIsInDoubt(t *testing.T) {
	day := time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC)
	for after, near := range map[time.Duration]bool{-6 * time.Minute: false, -time.Minute: true, time.Minute: true, 12 * time.Hour: false, 24*time.Hour + time.Minute: true} {
		for _, exact := range []bool{false, true} {
			record := wallet.OrderRecord{State: wallet.OrderSettled, Time: day.Add(after), Exact: exact}
			if named := len(nearEdges([]wallet.OrderRecord{record}, day, 5*time.Minute)) > 0; named != (near && !exact) {
				t.Errorf("%s into the day, with exact %t, named is %t", after, exact, named)
			}
		}
	}
}
