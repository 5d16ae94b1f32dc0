package clustermap

import (
	"slices"
	"testing"
)

func TestTheDirectoryNeedsItsLevelAndTakesOnlyHostsWithPorts(t *testing.T) {
	publish := func(name string, addresses ...string) Command {
		return Command{Verb: Publish, Provider: name, Addresses: addresses}
	}
	r, addresses := upgradedRig(t), []string{"one.bank.example:7301", "192.0.2.1:1", "[2001:db8::1]:443"}
	r.want("", operator, Command{Verb: Accept, Provider: "bank", Serial: "abc"})
	r.want("", operator, Command{Verb: Finalise, Level: 1})
	r.want("", operator, Command{Verb: Finalise, Level: 2})
	r.want("needs level 3", operator, publish("bank", addresses...))
	r.want("needs level 3", operator, publish("bank"))
	r.want("", operator, Command{Verb: Finalise, Level: 3})
	r.want("no provider", operator, publish("other", addresses...))
	r.want("up to 8", operator, publish("bank", slices.Repeat(addresses, 3)...))
	for _, bad := range []string{"", "bank.example", "https://bank.example:1", "bank.example:0", "bank.example:65536", ":1", "a b:1", "a/b:1", "me@bank.example:1"} {
		r.want("not an address", operator, publish("bank", bad))
	}
	if r.want("", operator, publish("bank", addresses...)); !slices.Equal(r.Next().Providers["bank"].Receipts, addresses) {
		t.Errorf("the map has %+v", r.Providers["bank"])
	}
	if r.want("", operator, publish("bank")); r.Providers["bank"].Receipts != nil {
		t.Errorf("the map still has %+v", r.Providers["bank"])
	}
}
