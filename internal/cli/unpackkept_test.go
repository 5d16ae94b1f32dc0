package cli

import "testing"

func TestAKeptFirstBundlePutsNothingBack(t *testing.T) {
	f := newFounded(t)
	f.write("host/cluster.toml", f.files("host")["cluster.toml"]+"\n# the operator's change\n")
	f.changesNothing("unpack --into host first", "would replace this host's cluster.toml")
	f.renew("checker-0-a")
	f.says("unpack --into host bundles/127.0.0.1", "has its new credential")
	f.changesNothing("unpack --into host first", "would replace this host's nodes/checker-0-a/credential.pem")
}
