package client

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/dial"
)

// The validator is at an address that only an earlier run was told of.
func TestAClientKeepsItsValidatorsAddressesBetweenRuns(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	host, port, _ := net.SplitHostPort(l.Addr().String())
	state := stateDir(t.TempDir())
	state.save(addressesFile, dial.Hosts{"localhost": {Worked: netip.MustParseAddr(host)}})
	conn, err := defaultDial(state)(t.Context(), "tcp", net.JoinHostPort("localhost", port))
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	for deadline := time.Now().Add(time.Minute); len(loadState[dial.Hosts](state, addressesFile)["localhost"].Found) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the name's present address was not saved")
		}
	}
}
