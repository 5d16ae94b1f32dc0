package cluster

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// Bug 295.
func TestAHostsFileIsReadAsItsWriterMeantOrRefusedWithItsLine(t *testing.T) {
	read := func(text string) ([]Host, error) {
		path := filepath.Join(t.TempDir(), "hosts.txt")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadHosts(path)
	}
	const clean = "# ours\na = a1.example/validator, 10.0.0.1/coordinator+shard\nb = fd00::1\n"
	want := hostsOf("a=a1.example/validator,10.0.0.1/coordinator+shard", "b=fd00::1")
	for _, text := range []string{
		clean, "\ufeff" + clean, must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)),
		strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", "\r"),
		strings.NewReplacer(" ", "\u00a0", "+", " + ", "/", "\t/ ").Replace(clean),
	} {
		if got, err := read(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
	for _, hosts := range []string{"b1.example b2.example", "10.0.0.2 10.0.0.3", "10.0.0.256", "10.0.2", "010.0.0.2", "0.0.0.0", "b1.example,", "b1.example:7400"} {
		if got, err := read("a = a1.example\r\nb = " + hosts); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gave %v, %v", hosts, got, err)
		}
	}
	// No hosts at all would mean "wherever they fit" to a command that adds nodes.
	if got, err := read("# none yet\n"); err == nil || !strings.Contains(err.Error(), "names no host") {
		t.Errorf("an empty file gave %v, %v", got, err)
	}
}
