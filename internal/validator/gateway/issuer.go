package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// This file has the calls about the issuer, which are answered from what the coordinators' last orders have left.

// lineageLife is how long a lineage is served before the coordinators are asked again. An issuer can only
// become a former one after the map has come to expect another, and a new map ends that life at once.
const lineageLife = time.Minute

// pollAuthorities returns each authority once, and whether enough replicas of every coordinator have answered.
func (g *Gateway) pollAuthorities(ctx context.Context) (all []money.Authority, whole bool, _ error) {
	var left [][]byte
	questions, heard, enough := map[uint16]protocol.Polled{}, map[uint16]int{}, 0
	for _, group := range g.config.Cluster.Map().Topology.Coordinators {
		questions[group] = new(protocol.AuthorityAsk)
	}
	err := g.poll(ctx, questions, func(from protocol.Node, answer protocol.Polled) bool {
		if m, ok := answer.(*protocol.Authorities); ok {
			left = append(left, m.Left...)
			if heard[from.Group]++; heard[from.Group] == enoughSites {
				enough++
			}
		}
		return heard[from.Group] >= enoughSites
	})
	slices.SortFunc(left, bytes.Compare)
	for _, raw := range slices.CompactFunc(left, bytes.Equal) {
		if a, err := money.DecodeAuthority(raw); err == nil {
			all = append(all, a)
		}
	}
	return all, enough == len(questions), err
}

// Authorities is the one call of the audit service that runs no audit. Its answer is no longer than a client reads.
func (g *Gateway) Authorities(ctx context.Context, _ *connect.Request[api.AuthoritiesRequest]) (*connect.Response[api.AuthoritiesResponse], error) {
	all, whole, err := g.pollAuthorities(ctx)
	if err != nil {
		return nil, err
	} else if len(all) == 0 && !whole {
		return nil, refusal(connect.CodeUnavailable, "too few of the coordinators' replicas have answered: try again")
	}
	if response := firstThatFit(all); len(response.Authorities) == len(all) {
		return connect.NewResponse(response), nil
	}
	q := coinQuestions{answers: newAnswers[api.CoinState](len(all))}
	for _, a := range all {
		q.coins = append(q.coins, a.Coin)
	}
	states, err := await(ctx, g, q, q.answers)
	if err != nil {
		return nil, err
	}
	var unspent, unknown []money.Authority
	for i, state := range states {
		if state == api.CoinState_COIN_STATE_UNSPENT {
			unspent = append(unspent, all[i])
		} else if state != api.CoinState_COIN_STATE_ABSENT {
			unknown = append(unknown, all[i])
		}
	}
	return connect.NewResponse(firstThatFit(append(unspent, unknown...))), nil
}

func firstThatFit(all []money.Authority) *api.AuthoritiesResponse {
	response := new(api.AuthoritiesResponse)
	for i, a := range all {
		if response.Authorities = append(response.Authorities, a.Append(nil)); proto.Size(response) > api.MaxResponseBytes {
			response.Authorities = response.Authorities[:i]
			break
		}
	}
	return response
}

// A knownLineage is the longest that the coordinators have shown. Providers are answered from it, so that their calls cost those nothing.
type knownLineage struct {
	mu         sync.Mutex
	lineage    *money.Lineage
	text       string
	mapVersion uint64
	complete   *expectation // the last under which every coordinator has answered
	until      time.Time
}

// An expectation lasts until the operator next names an issuer. Meanwhile only that one can join the lineage.
type expectation struct {
	issuer money.Owner
	since  uint64 // a version of the map; if that does not date its issuer, each version counts as a new expectation
}

func (s providerService) Lineage(ctx context.Context, r *connect.Request[api.LineageRequest]) (*connect.Response[api.LineageResponse], error) {
	known := &s.lineage
	known.mu.Lock()
	defer known.mu.Unlock()
	m := s.config.Cluster.Map()
	expected := expectation{m.Topology.Issuer, cmp.Or(m.Topology.IssuerDate.Version, m.Version)}
	if m.Version != known.mapVersion || time.Now().After(known.until) {
		all, whole, err := s.pollAuthorities(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		if whole {
			known.complete = &expected
		}
		slices.SortFunc(all, func(a, b money.Authority) int { return cmp.Compare(b.Lineage.Len(), a.Lineage.Len()) })
		for _, a := range all {
			if a.Lineage.Len() > known.lineage.Len() && a.Lineage.Verify(s.network, s.issuer) == nil {
				text, _ := a.Lineage.MarshalText()
				known.lineage, known.text = a.Lineage, string(text)
			}
		}
		if known.mapVersion, known.until = m.Version, time.Now().Add(lineageLife); !whole {
			known.until = time.Now().Add(timing.GiveUp)
		}
	}
	if (known.complete == nil || *known.complete != expected) && !known.lineage.LeadsTo(m.Topology.Issuer) { // a wallet would take a part of it for the whole
		return nil, refusal(connect.CodeUnavailable, "too few of the coordinators' replicas have answered: try again")
	}
	response := new(api.LineageResponse)
	if uint32(known.lineage.Len()) > r.Msg.KnownSuccessions {
		response.Lineage = known.text
	}
	return connect.NewResponse(response), nil
}
