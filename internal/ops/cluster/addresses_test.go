package cluster

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The name localhost needs no name server.
func TestACommandSavesAddressesWhereItCan(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for name, test := range map[string]struct {
		prepare func(file string) error
		savedIn int
	}{
		"a damaged file is replaced":       {func(file string) error { return os.WriteFile(file, []byte(`{"localhost": {"found": ["x`), 0o644) }, 0},
		"the first file cannot be written": {func(file string) error { return os.Mkdir(file, 0o755) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Setenv("HOME", t.TempDir())
			t.Setenv("XDG_CACHE_HOME", "")
			c := &Cluster{path: filepath.Join(t.TempDir(), FileName)}
			files := c.commandsAddressFiles()
			if err := test.prepare(files[0]); err != nil {
				t.Fatal(err)
			}
			conn, err := c.DirectDialer()(t.Context(), "tcp", strings.Replace(l.Addr().String(), "127.0.0.1", "localhost", 1))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
				if text, err := os.ReadFile(files[test.savedIn]); strings.Contains(string(text), `"worked": "127.0.0.1"`) {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("%s holds %q: %v", files[test.savedIn], text, err)
				}
			}
		})
	}
}
