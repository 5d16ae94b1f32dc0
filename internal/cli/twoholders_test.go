//go:build long

package cli

import (
	"io"
	"testing"
)

// A slowYes is a holder who answers once something else has happened.
type slowYes func()

func (meanwhile slowYes) Read(p []byte) (int, error) {
	meanwhile()
	return copy(p, "yes\n"), io.EOF
}

func TestAHolderKeepsASignatureThatWasAddedAsItRead(t *testing.T) {
	d := startDemo(t, t.TempDir())
	defer d.stop()
	d.run("mint 1 --order @both.json" + asIssuer)
	root := Root()
	root.SetArgs([]string{"issuer", "sign", d.path("both.json"), "--key", d.path("offline/issuer-1.key")})
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetIn(slowYes(func() {
		if _, err := d.try("", "issuer sign @both.json --yes --key @offline/issuer-2.key"); err != nil {
			d.t.Error(err)
		}
	}))
	if err := root.ExecuteContext(d.t.Context()); err != nil {
		d.t.Fatal(err)
	}
	d.expect("issuer sign @both.json --yes --key @offline/issuer-1.key", "signatures", 2.0)
}
