package bench

import (
	"strings"
	"testing"
)

func TestAPlanOfFaultsThatCannotBeMadeIsRefusedWithTheReason(t *testing.T) {
	for plan, complaint := range map[string]string{
		"late":                       "give its start, name and length",
		"30:late:10":                 "like 1m30s",
		"30s:slow-disk:10s":          "not a fault that a host can make",
		"30s:late:10s, 35s:thin:10s": "at 41.2s or later",
	} {
		if _, err := ParseFaults(strings.Split(plan, ",")); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: got %v, want %q", plan, err, complaint)
		}
	}
}
