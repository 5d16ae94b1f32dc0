package transport

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestALinkIsRefusedOnlyIfTheLevelsDoNotOverlap(t *testing.T) {
	at := func(oldest, newest release.Level) []byte {
		return hello{version: protocol.Version, levels: release.Levels{Oldest: oldest, Newest: newest}}.encode()
	}
	for _, c := range []struct {
		hello   []byte
		refusal string
	}{
		{at(release.Oldest, release.Oldest), ""},
		{at(release.Newest, release.Newest+1), ""},
		{at(release.Newest+1, release.Newest+2), "skip no level"},
		{slices.Concat([]byte{36, 11}, make([]byte, 35)), "it speaks version 11"}, // as bccdaaf2 greets
	} {
		if _, err := readHello(bytes.NewReader(c.hello), [32]byte{}); isRefusal(err) != (c.refusal != "") || !strings.Contains(fmt.Sprint(err), c.refusal) {
			t.Errorf("%x: got %v, want %q", c.hello, err, c.refusal)
		}
	}
}
