//go:build stalls && timed

package accidents

import "testing"

// These scenes judge waits by the clock, so they need quiet cores.
var timedScenes = [][]string{
	{"restarts", "LAB=kestrel-lab"},
	{"restarts"},
	{"restarts", "DURABLE=1"},
	{"restarts", "DURABLE=1", "ROUNDS=reboot swap reboot", "LIMIT_MS=30000"},
	{"changed-addresses"},
	{"lost-name-servers", "LOST=c"},
	{"lost-name-servers", "LOST=c", "BANK_KNOWS=1"},
	{"lost-name-servers", "LOST=c e"},
	{"lost-name-servers", "LOST=c e", "BANK_KNOWS=1"},
	{"stalled-log"},
}

func TestPaymentsSettleInTimeAfterAnAccident(t *testing.T) { play(t, timedScenes) }
