package claims

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

var listed = []Claim{{Payment: []byte("one")}, {Payment: []byte("two"), Unanswered: true}, {Turn: []byte("three")}}

func signedFile(t testing.TB) string {
	authority, _ := pki.NewAuthority("test")
	credential, _ := authority.Issue(protocol.Provider, "bank")
	var file strings.Builder
	if _, err := Write(&file, money.Network{1}, Period{5, 9}, credential.ClientConfig().Certificates[0], func(yield func(Claim, error) bool) {
		_ = yield(listed[0], nil) && yield(listed[1], nil) && yield(listed[2], nil)
	}); err != nil {
		t.Fatal(err)
	}
	return file.String()
}

func TestAFileSurvivesAnEditorAndNoChange(t *testing.T) {
	file := signedFile(t)
	for text, want := range map[string]string{
		file: "",
		"\ufeff" + strings.ReplaceAll(file, "\n", " \r\n") + "\r\n": "",
		strings.TrimSpace(file):                              "",
		strings.Replace(file, "unanswered", "confirmed", 1):  "has been changed",
		file[:strings.Index(file, "signed")]:                 "cut short",
		strings.Replace(file, "covers 5", "covers 4", 1):     "has been changed",
		strings.Replace(file, "covers 5", "covers today", 1): "two times",
		file + file:                              "after the signature",
		strings.Replace(file, "1 01", "1 02", 1): "for this cluster",
	} {
		var got []Claim
		_, err := Read(strings.NewReader(text), money.Network{1}, func(c Claim) error { got = append(got, c); return nil })
		if want == "" && (err != nil || !reflect.DeepEqual(got, listed)) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q gives %v and the error %v, want %q", text, got, err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(signedFile(f)))
	f.Fuzz(func(t *testing.T, text []byte) {
		var got []Claim
		if _, err := Read(bytes.NewReader(text), money.Network{1}, func(c Claim) error { got = append(got, c); return nil }); err == nil && !reflect.DeepEqual(got, listed) {
			t.Errorf("the claims %v pass under the signature", got)
		}
	})
}
