package cli

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"kestrel.example/kestrel/money"
)

func TestASignaturesFileMayBeginLikeAByteOrderMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "signature")
	for _, want := range []money.P256Signature{{0xff, 0xfe, 1}, {0xfe, 0xff, 1}, {0xef, 0xbb, 0xbf, 1}} {
		digits := hex.EncodeToString(want[:]) + "\r\n"
		little, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(digits)
		big, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(digits)
		for _, content := range []string{string(want[:]), digits, "\ufeff" + digits, little, big} {
			if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
			if got, err := readDeviceSignature(path); err != nil || got != want {
				t.Errorf("a file of %.12q gives %x: %v", content, got, err)
			}
		}
	}
}
