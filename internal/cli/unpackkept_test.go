package cli

import "testing"

func TestAKeptFirstBundlePutsNothingBack(t *testing.T) {
	f := newFounded(t)
	for path, text := range f.files("first") {
		f.write("second/"+path, text)
	}
	edited := f.files("host")["cluster.toml"] + "\n# the operator's change\n"
	f.write("host/cluster.toml", edited)
	if f.says("unpack --into host first", "had that credential already"); f.files("host")["cluster.toml"] != edited {
		t.Error("the cluster file has gone back")
	}
	f.renew("validator-0-a")
	f.says("unpack --into host bundles/127.0.0.1", "has its new credential")
	f.changesNothing("unpack --into host second", "validator-0-a has had another credential")
}
