package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
)

func (c *fakeCore) ClockLead() time.Duration { return time.Duration(c.lead.Load()) }

type coreAhead struct{ Core }

func (coreAhead) ClockLead() time.Duration { return time.Hour }

func TestAValidatorGoesByLogTimeWhenThatIsAhead(t *testing.T) {
	config := newRig(t).config
	config.Core = coreAhead{config.Core}
	g, before := New(config), time.Now()
	info := must(providerService{g}.Info(t.Context(), connect.NewRequest(&api.InfoRequest{})))
	if lead := info.Header().Get(api.ClockLeadHeader); lead != "3600" {
		t.Errorf("the lead is given as %q", lead)
	}
	if told := info.Msg.ServerTime; told < before.Add(time.Hour).Unix() || told > time.Now().Add(time.Hour).Unix() {
		t.Errorf("the time told is %v ahead", time.Until(time.Unix(told, 0)))
	}
	if g.queue.AgeSurcharge(protocol.Ref{Expiry: before.Unix() + 60}, before) == 0 {
		t.Error("a question about a sealed outcome costs no more than another")
	}
}
