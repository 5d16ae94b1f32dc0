package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/money"
)

// A stub is a validator that the client calls with no network. The cluster's clock is an hour ahead of ours.
type stub struct {
	apiconnect.ProviderServiceClient
	apiconnect.AuditServiceClient
	down   connect.Code  // with which a call fails, if its port is closed or its packets are dropped
	cutOff bool          // from the other sites, so it answers Info and can finish no audit
	delay  time.Duration // of Info
	skew   time.Duration // of its own clock
}

func (s stub) Info(ctx context.Context, _ *connect.Request[api.InfoRequest]) (*connect.Response[api.InfoResponse], error) {
	if s.down != 0 {
		return nil, connect.NewError(s.down, errors.New("no connection"))
	}
	if s.delay > 0 { // timers that are due at once crash the race detector under synctest
		select {
		case <-time.After(s.delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return connect.NewResponse(&api.InfoResponse{
		Network: money.Network{}.String(), ProtocolVersion: money.Version, Issuer: money.PublicKey{1}.Owner().String(), ServerTime: time.Now().Add(time.Hour + s.skew).Unix(),
	}), nil
}

func (s stub) RunAudit(context.Context, *connect.Request[api.RunAuditRequest]) (*connect.Response[api.RunAuditResponse], error) {
	if s.cutOff {
		return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("the audit did not finish"))
	}
	return connect.NewResponse(&api.RunAuditResponse{Audit: &api.Audit{Balanced: true}}), nil
}

func (stub) Outcomes(_ context.Context, r *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	response := new(api.OutcomesResponse)
	for _, ref := range r.Msg.Refs {
		reason := api.Reason_REASON_UNDECIDED
		if int64(ref.Expiry) < time.Now().Add(time.Hour).Unix() {
			reason = api.Reason_REASON_EXPIRED
		}
		response.Outcomes = append(response.Outcomes, &api.Outcome{Reason: reason})
	}
	return connect.NewResponse(response), nil
}

func stubbed(t *testing.T, sites ...[]stub) *Client {
	c := &Client{ctx: t.Context(), epoch: time.Now(), config: Config{OneSite: true}}
	c.questions.room = &c.counters.QuestionBytes
	all := make([][]validator, len(sites))
	for i, site := range sites {
		name := string(rune('a' + i))
		c.config.Sites = append(c.config.Sites, Site{Name: name})
		for _, s := range site {
			all[i] = append(all[i], validator{site: name, provider: s, audit: s})
		}
	}
	c.bySite.Store(&all)
	return c
}

// The sites that are cut off are near the auditor, so they are the first to answer, whichever is asked first.
func TestAnAuditGoesRoundSitesThatAreCutOffFromTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := []stub{{cutOff: true}}, []stub{{delay: 10 * infoTimeout}}
		if audit, err := stubbed(t, near, near, far, far, far).Audit(t.Context()); err != nil || !audit.Balanced {
			t.Errorf("got %v, %v", audit, err)
		}
		if _, err := stubbed(t, near, near, near, near, near).Audit(t.Context()); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("with every site cut off: got %v", err)
		}
	})
}

func TestASiteTellsTheTimeThoughOneOfItsValidatorsHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := stubbed(t, slices.Repeat([][]stub{{{delay: time.Hour}, {}}}, money.Sites)...)
		for range 50 {
			if offsets := c.readClocks(t.Context()); len(offsets) < 3 {
				t.Fatalf("only %d sites told the time", len(offsets))
			}
		}
	})
}

func TestASiteAnswersWhileAnyOfItsValidatorsDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sites := slices.Repeat([][]stub{{{down: connect.CodeUnavailable}, {}, {down: connect.CodeDeadlineExceeded}}}, money.Sites)
		for range 200 { // the validators are picked at random
			c := stubbed(t, sites...)
			if _, err := ask(t.Context(), c, infoTimeout, c.fetchInfo); err != nil {
				t.Fatal(err)
			}
			if offsets := c.readClocks(t.Context()); len(offsets) < 3 {
				t.Fatalf("only %d sites told the time", len(offsets))
			}
		}
	})
}

// Too few sites answer for three to agree. A skew of an hour back makes a site agree with the client.
func TestTheClusterSaysWhichClockIsRightWhenTheSitesAreSplit(t *testing.T) {
	right, down := []stub{{}}, []stub{{down: connect.CodeUnavailable}}
	for _, skews := range [][2]time.Duration{{-time.Hour, -time.Hour}, {-time.Hour, -time.Minute}, {time.Hour, time.Hour}, {-time.Hour, time.Hour}} {
		for _, fourth := range [][]stub{right, down} {
			synctest.Test(t, func(t *testing.T) {
				c := stubbed(t, []stub{{skew: skews[0]}}, []stub{{skew: skews[1]}}, right, fourth, down)
				c.clockInDoubt.Store(true)
				if offset := c.checkClock(t.Context(), time.Hour+skews[0]); offset != time.Hour {
					t.Errorf("with clocks off by %v, the cluster's is taken to be %v ahead, not 1h", skews, offset)
				}
			})
		}
	}
}

// Eight seconds are more than half of a short admission window.
func TestAClientThatStartsDoubtsAClockThatIsAFewSecondsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := stubbed(t)
		if c.noteClock(time.Now().Unix() + 8); !c.clockInDoubt.Load() {
			t.Error("it has no doubt")
		}
	})
}

// Our clock is set after Dial, along with those of sites a and b, and no validator runs at e.
func TestARunningClientAsksTheClusterWhenTheSitesAreSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong, right, down := []stub{{skew: -time.Hour}}, []stub{{}}, []stub{{down: connect.CodeUnavailable}}
		c := stubbed(t, wrong, wrong, right, right, down)
		c.clockInDoubt.Store(true)
		if c.followClock(t.Context()); c.clockOffset.Load() != int64(time.Hour) {
			t.Errorf("the cluster's clock is taken to be %v ahead, not 1h", time.Duration(c.clockOffset.Load()))
		}
	})
}

// A mute validator tells the time, but knows no outcome.
type mute struct{ stub }

func (mute) Outcomes(context.Context, *connect.Request[api.OutcomesRequest]) (*connect.Response[api.OutcomesResponse], error) {
	return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("there is no leader"))
}

func TestARunningClientKeepsItsOffsetWhileNobodyCanSayWhichClockIsRight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrong, right, down := []stub{{skew: -time.Hour}}, []stub{{}}, []stub{{down: connect.CodeUnavailable}}
		onlyWrong, leaderless := stubbed(t, wrong, wrong, down, down, down), stubbed(t, wrong, wrong, right, right, down)
		for _, site := range leaderless.validators() {
			site[0].provider = mute{site[0].provider.(stub)}
		}
		for i, c := range []*Client{onlyWrong, leaderless} {
			c.clockOffset.Store(int64(time.Hour))
			c.clockInDoubt.Store(true)
			if c.followClock(t.Context()); c.clockOffset.Load() != int64(time.Hour) {
				t.Errorf("client %d: the offset moved from 1h to %v", i, time.Duration(c.clockOffset.Load()))
			}
		}
	})
}
