package gateway

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// issuersReplicas all say that their last orders have left the same authorities.
type issuersReplicas struct {
	eagerReplicas
	left  [][]byte
	polls atomic.Int32
}

func (r *issuersReplicas) Poll(group uint16, _ protocol.Polled, heard func(protocol.Node, protocol.Polled)) func() {
	r.polls.Add(1)
	for site := range protocol.Site(protocol.Sites) {
		heard(protocol.Node{Role: protocol.Coordinator, Group: group, Site: site}, &protocol.Authorities{Left: r.left})
	}
	return func() {}
}

// unsignedLineage is as long as a true one of the most keys.
func unsignedLineage() *money.Lineage {
	a := money.Authority{Coin: money.Coin{Output: money.Output{Owner: payer.Owner()}}}
	for range money.MaxLineageKeys - 1 {
		p := money.Payment{
			Format: money.Format3, Kind: money.Succession, Lineage: a.Lineage,
			Inputs: []money.Coin{a.Coin}, Outputs: []money.Output{a.Coin.Output}, Signatures: []money.Signature{{Key: payer.Public()}},
		}
		a, _ = p.Leaves(p.ID())
	}
	return a.Lineage
}

func TestTheUnspentAuthorityFitsInWhatAReleasedClientReads(t *testing.T) {
	r, replicas, lineage := newRig(t).at(release.Stamps), new(issuersReplicas), unsignedLineage()
	paid := r.payment()
	must(submit(t.Context(), r.provider(), paid.Encode()))
	present := money.Authority{Coin: paid.Coin(paid.ID(), 0), Lineage: lineage}
	replicas.left = [][]byte{present.Append(nil)}
	for i := range uint16(40) {
		spent := money.Authority{Coin: money.Coin{Index: i, Output: present.Coin.Output}, Lineage: lineage}
		replicas.left = append(replicas.left, spent.Append(nil))
	}
	r.config.Replicas = replicas
	auditor := apiconnect.NewAuditServiceClient(r.as(protocol.Auditor), r.url, connect.WithReadMaxBytes(1<<20))
	response, err := auditor.Authorities(t.Context(), connect.NewRequest(new(api.AuthoritiesRequest)))
	if err != nil || !slices.ContainsFunc(response.Msg.Authorities, func(raw []byte) bool { return bytes.Equal(raw, replicas.left[0]) }) {
		t.Errorf("the unspent authority was not given: %v", err)
	}
}

func TestAForgedLineageIsNotPassedOnAndCallsForItShareOnePoll(t *testing.T) {
	r, forged := newRig(t).at(release.Stamps), money.Authority{Coin: money.Coin{Output: money.Output{Owner: payer.Owner()}}, Lineage: unsignedLineage()}
	replicas := &issuersReplicas{left: [][]byte{forged.Append(nil)}}
	r.config.Replicas = replicas
	for range 5 {
		if got := must(r.provider().Lineage(t.Context(), connect.NewRequest(new(api.LineageRequest)))).Msg.Lineage; got != "" {
			t.Fatal("a lineage that nobody signed is passed on")
		}
	}
	if polls := int(replicas.polls.Load()); polls != int(layout.Coordinators) {
		t.Errorf("five calls made %d polls", polls)
	}
}

// silentReplicas answer no poll.
type silentReplicas struct{ eagerReplicas }

func (*silentReplicas) Poll(uint16, protocol.Polled, func(protocol.Node, protocol.Polled)) func() {
	return func() {}
}

func TestALineageThatTheCoordinatorsHaveNotToldIsNotCalledEmpty(t *testing.T) {
	r := newRig(t).at(release.Stamps)
	r.config.Replicas = new(silentReplicas)
	if response, err := r.provider().Lineage(t.Context(), connect.NewRequest(new(api.LineageRequest))); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("got %v, %v", response, err)
	}
}

// fadingReplicas answer polls until they are away.
type fadingReplicas struct {
	issuersReplicas
	away atomic.Bool
}

func (r *fadingReplicas) Poll(group uint16, question protocol.Polled, heard func(protocol.Node, protocol.Polled)) func() {
	if r.away.Load() {
		return func() {}
	}
	return r.issuersReplicas.Poll(group, question, heard)
}

// The repair of a coordinator changes the map, and every wallet that starts meanwhile needs the lineage.
func TestOnlyANewExpectedIssuerMakesAValidatorDoubtItsLineage(t *testing.T) {
	r, replicas := newRig(t).at(release.Guards), new(fadingReplicas)
	r.config.Replicas = replicas
	askAfter := func(change func(*clustermap.Map)) error {
		r.changeMap(func(m *clustermap.Map) error { change(m); return nil })
		_, err := r.provider().Lineage(t.Context(), connect.NewRequest(new(api.LineageRequest)))
		return err
	}
	expect := func(m *clustermap.Map) { m.Topology.Issuer, m.Topology.IssuerDate.Version = payer.Owner(), m.Version }
	must(0, askAfter(expect))
	replicas.away.Store(true)
	if err := askAfter(func(*clustermap.Map) {}); err != nil {
		t.Errorf("after a change that left the issuer alone: %v", err)
	}
	if err := askAfter(expect); connect.CodeOf(err) != connect.CodeUnavailable { // another may have been the issuer in between
		t.Errorf("once the issuer was expected afresh: %v", err)
	}
}
