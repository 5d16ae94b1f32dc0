package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// recoveryLimit is how soon after a fault two sites must be to spare again.
const recoveryLimit = 2 * time.Minute

// A status is what `kestrel status --json` prints.
type status struct {
	Level        string
	Summary      string
	Settling     bool
	Problems     []struct{ What string }
	SitesToSpare int `json:"sites_to_spare"`
	MapVersion   int `json:"map_version"`
	Jobs         []jobStatus
	Waits        []wait
	Groups       []GroupStates
	asked        Moment
}

// GroupStates is what a status says of one group's nodes, at sites a to e.
type GroupStates struct {
	Name   string
	States []string
}

type wait struct {
	VouchFor []string `json:"vouch_for"`
}

type jobStatus struct {
	Number         int
	Step, Progress string
}

func askStatus(ctx context.Context, program, clusterFile string) status {
	s := status{asked: now()}
	text, commandErr := command(ctx, program, "status", "--cluster", clusterFile, "--json")
	if err := json.Unmarshal(text, &s); err != nil {
		s.Summary = fmt.Sprint("no status: ", errors.Join(commandErr, err))
	}
	return s
}

func (s *status) state(n node) string {
	for _, g := range s.Groups {
		if g.Name == n.group {
			return g.States[n.site-'a']
		}
	}
	return ""
}

func (s *status) mentions(word string) bool {
	return slices.ContainsFunc(s.Problems, func(p struct{ What string }) bool { return strings.Contains(p.What, word) })
}

func (s *status) ready(members []*member) bool {
	return !slices.ContainsFunc(members, func(m *member) bool { return !isReady(s.state(m.node)) })
}

func isReady(state string) bool {
	return state == "leading" || state == "following" || state == "serving"
}

// watchHealth records the status of somebody else's cluster twice a second. The function that it returns
// ends the watch, once two sites are to spare or recoveryLimit has passed.
func watchHealth(ctx context.Context, o options, record *recorder) (end func(), err error) {
	if s := askStatus(ctx, o.program, o.cluster); s.SitesToSpare != 2 {
		return nil, fmt.Errorf("%s status does not find two sites to spare: %s", o.program, s.Summary)
	}
	look := func() bool {
		asked := now()
		s := askStatus(ctx, o.program, o.cluster)
		h := Health{Asked: asked, At: now(), SitesToSpare: s.SitesToSpare}
		for _, g := range s.Groups {
			h.States = append(h.States, g.States...)
		}
		slices.Sort(h.States)
		h.States = slices.Compact(h.States)
		record.add(func(r *Record) { r.Healths = append(r.Healths, h) })
		return h.SitesToSpare == 2
	}
	watching, stop := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for sleep(watching, 500*time.Millisecond) {
			look()
		}
	}()
	return func() {
		stop()
		<-stopped
		for deadline := now() + Moment(recoveryLimit); !look() && now() < deadline; {
			if !sleep(ctx, 500*time.Millisecond) {
				return
			}
		}
	}, nil
}

// watchedRecoveries finds when two sites were to spare again after each fault that was injected from outside.
// A fault that runs into the next has no recovery of its own, but the limit holds for it all the same.
func (l *ledger) watchedRecoveries(v *verdict) (recoveries []Recovery) {
	if len(l.Healths) == 0 {
		return nil
	}
	for _, f := range l.Faults {
		healthy, unnoticed := never, 0
		var states []string
		for _, h := range l.Healths {
			if h.SitesToSpare == 2 && h.Asked > f.From+clockSlack && h.At < f.To {
				unnoticed++
			}
			if h.Asked < f.To {
				continue
			}
			if h.SitesToSpare == 2 {
				healthy = h.At
				break
			}
			states = append(states, h.States...)
		}
		if unnoticed > 0 {
			v.note("%s: status found two sites to spare %d times meanwhile", f.Name, unnoticed)
		}
		r := Recovery{Fault: f.Name, Took: time.Duration(min(healthy, l.Healths[len(l.Healths)-1].At) - f.To)}
		switch {
		case healthy == never || r.Took > recoveryLimit:
			r.Failed = "two sites were not to spare"
		case slices.ContainsFunc(l.Faults, func(next Fault) bool { return next.To > f.To && next.From < healthy }):
			v.note("%s: ran into the next fault", f.Name)
			continue
		default:
			slices.Sort(states)
			v.note("%s: two sites to spare %v s after it; states on the way: %s",
				f.Name, healthy-f.To, strings.Join(slices.Compact(states), " "))
		}
		recoveries = append(recoveries, r)
	}
	return recoveries
}
