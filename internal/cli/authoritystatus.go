package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// A rotation says how far the nodes and the callers have followed the ca.pem beside the cluster file.
type rotation struct {
	Step    pki.Step                     `json:"step"`
	Issuing pki.AuthorityID              `json:"authority"`
	Expires time.Time                    `json:"expires"`
	Sites   [protocol.Sites]siteRotation `json:"sites"`
	Old     []oldCredential              `json:"old_credentials"`
	Next    rotationMove                 `json:"next"`
	Site    string                       `json:"site,omitempty"` // to restart, or to wait for

	trust   pki.Trust
	m       *clustermap.Map
	reports []health.Report
	needed  bool // see [clustermap.Upgrade.Needed]
}

type siteRotation struct {
	Name    string          `json:"name"`
	Left    []protocol.Node `json:"left,omitempty"` // that have yet to restart
	Silent  []protocol.Node `json:"silent,omitempty"`
	Lack    string          `json:"lack,omitempty"`
	Excused bool            `json:"excused"`
}

// A rotationMove is what the operator should do next.
type rotationMove string

const (
	restartSite  = rotationMove(clustermap.RestartSite)
	awaitSites   = rotationMove(clustermap.AwaitSites)
	rotationDone = rotationMove(clustermap.UpgradeDone)

	awaitCallers rotationMove = "callers"
	runReissue   rotationMove = "reissue"
	runFinish    rotationMove = "finish"
)

// An oldCredential is a caller's that is not revoked, and is not from the authority that issues.
type oldCredential struct {
	clustermap.Caller
	State callerState `json:"state"`
}

func (c oldCredential) String() string { return fmt.Sprintf("%s %q", c.Role, c.Name) }

type callerState string

const (
	notReissued callerState = "has no new credential"
	stillUsed   callerState = "still uses the old one"
	notSeen     callerState = "has not called since the nodes started"
	switched    callerState = "uses the new one"
)

// oldCredentials goes by what the nodes have seen. An old credential is in use if it has a connection open, or its holder has made no call with a new one since its last.
func oldCredentials(all []listedCredential, issuing pki.AuthorityID, reports []health.Report) []oldCredential {
	uses := map[string]health.Use{}
	for _, r := range reports {
		for serial, use := range cmp.Or(r.Certificates, new(health.Certificates)).Callers {
			uses[serial] = health.Use{Open: uses[serial].Open + max(use.Open, 0), Began: later(uses[serial].Began, use.Began)}
		}
	}
	type successors struct {
		count int
		began time.Time
	}
	holderOf := func(c listedCredential) clustermap.Caller { return clustermap.Caller{Role: c.Role, Name: c.Name} }
	fresh := map[clustermap.Caller]successors{}
	all = slices.DeleteFunc(slices.Clone(all), func(c listedCredential) bool {
		if s := fresh[holderOf(c)]; c.Accepted && issuing.Issued(c.Serial) {
			fresh[holderOf(c)] = successors{s.count + 1, later(s.began, uses[c.Serial].Began)}
		}
		return !c.Accepted || c.Role.IsNode() || issuing.Issued(c.Serial)
	})
	old := []oldCredential{}
	for _, c := range all {
		s, use, state := fresh[holderOf(c)], uses[c.Serial], switched
		switch {
		case s.count <= 0:
			state = notReissued
		case use.Open > 0 || use.Began.After(s.began):
			state = stillUsed
		case s.began.IsZero():
			state = notSeen
		}
		old, fresh[holderOf(c)] = append(old, oldCredential{c.Caller, state}), successors{s.count - 1, s.began}
	}
	return old
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// lacksTrust reports whether a node has yet to restart with some ca.pem, and with a credential from the authority that issues in it.
func lacksTrust(r health.Report, trust pki.Trust) bool {
	c, active := r.Certificates, trust.Active()
	if c == nil || c.Issuer != string(trust.Issuing()) || len(c.Trusted) != len(active) {
		return true
	}
	return slices.ContainsFunc(active, func(id pki.AuthorityID) bool { return !slices.Contains(c.Trusted, string(id)) })
}

func (o operator) surveyRotation(ctx context.Context, without protocol.SiteSet) (r rotation, err error) {
	if r.trust, err = o.cluster.Trust(); err != nil {
		return r, err
	}
	r.m, r.reports, err = o.nodes.SurveyWays(ctx, surveyTimeout)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return r, err
	} else if r.m.Version == 0 {
		return r, errNobodyAnswers
	}
	plan := r.m.PlanRestarts(without, r.reports, func(report health.Report) bool { return lacksTrust(report, r.trust) })
	if plan.Next == clustermap.RestartAll {
		return r, errors.New("some nodes run a release that cannot change its authority: see `kestrel upgrade status`")
	}
	r.Step, r.Issuing, r.Expires, r.Next, r.Site = r.trust.Step(), r.trust.Issuing(), r.trust.IssuingExpires(), rotationMove(plan.Next), plan.Site
	r.needed = plan.Needed
	r.sortNodes(plan)
	if r.Old = []oldCredential{}; r.Step == pki.Reissued || r.Step == pki.Steady && len(r.trust.Retired()) > 0 {
		r.Old = oldCredentials(o.credentials(r.m), r.Issuing, r.reports)
	}
	switch restarted := r.Next == rotationDone; {
	case r.callersWhose(notReissued) != "", restarted && r.Step == pki.Begun:
		r.Next, r.Site = runReissue, ""
	case r.callersWhose(stillUsed) != "":
		r.Next, r.Site = awaitCallers, ""
	case restarted && (r.Step == pki.Reissued || len(r.Old) > 0):
		r.Next = runFinish
	}
	return r, nil
}

var errNobodyAnswers = errors.New("no node has given a copy of the map: see `kestrel status`, and check that this is the latest ca.pem")

func (r *rotation) sortNodes(plan clustermap.Upgrade) {
	for i, s := range plan.Sites {
		r.Sites[i] = siteRotation{Name: s.Name, Lack: s.Lack, Excused: s.Excused}
	}
	for _, node := range r.m.InService() {
		site := &r.Sites[node.Site]
		if i := slices.IndexFunc(r.reports, func(report health.Report) bool { return report.Node == node }); i < 0 {
			site.Silent = append(site.Silent, node)
		} else if lacksTrust(r.reports[i], r.trust) {
			site.Left = append(site.Left, node)
		}
	}
}

// callersWhose names the holders of the old credentials that are in a state.
func (r *rotation) callersWhose(state callerState) string {
	var names []string
	for _, old := range r.Old {
		if old.State == state {
			names = append(names, old.String())
		}
	}
	return strings.Join(slices.Compact(names), ", ")
}

func (r *rotation) waits() bool { return r.Next == awaitSites || r.Next == awaitCallers }

func authorityStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say when the authority expires, how far a rotation has come, and what to do next",
		Long:  "It compares the nodes and the callers with the ca.pem beside the cluster file. It changes nothing, and exits with 1 while you must wait.",
		Args:  cobra.NoArgs,
	}
	out, excused := addPrinter(cmd), addWithoutFlag(cmd, "a `site` that is lost, and is not to be waited for")
	// This saves a loop around the command. It is off so that a look never blocks. Use it between two sites' restarts. See journal/certificates.md.
	wait := cmd.Flags().Bool("wait", false, "wait until there is something to do, or the rotation is done; but only ten minutes for callers that do not call")
	return asOperator(cmd, func(o operator, _ []string) error {
		without, err := excused()
		if err != nil {
			return err
		}
		survey := func() (rotation, error) { return o.surveyRotation(cmd.Context(), without) }
		r, err := survey()
		if *wait {
			r, err = awaitRotation(cmd, r, err, survey)
		}
		if err != nil {
			return err
		}
		if err = out.print(r, "%s", &r); err == nil && r.waits() {
			return errors.New("no site may restart now")
		}
		return err
	})
}

// callersPatience is how long --wait goes on while no caller takes up its new credential. One may never call again.
const callersPatience = 10 * time.Minute

// awaitRotation repeats a survey, from its first result, until there is something to do.
func awaitRotation(cmd *cobra.Command, r rotation, err error, survey func() (rotation, error)) (rotation, error) {
	said, saidAt := "", time.Now()
	for ; err == nil && r.waits() || errors.Is(err, errNobodyAnswers); r, err = survey() {
		if reason := r.advice(); reason != said {
			said, saidAt = reason, time.Now()
			cmd.PrintErrln(reason)
		} else if r.Next == awaitCallers && time.Since(saidAt) >= callersPatience {
			break
		}
		sleep.For(cmd.Context(), admin.PollInterval)
	}
	return r, err
}

func (r *rotation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Authority %s issues the credentials, and expires at %s.", r.Issuing, r.Expires.Format(time.RFC3339))
	for _, id := range r.trust.Active()[1:] {
		fmt.Fprintf(&text, " Authority %s is trusted too.", id)
	}
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "\n\nsite\tnodes to restart\tstate\n")
	for _, s := range r.Sites {
		state := cmp.Or(s.Lack, "ready")
		if s.Excused {
			state += "; excused"
		}
		fmt.Fprintf(w, "%s\t%d\t%s\n", s.Name, len(s.Left), state)
	}
	if len(r.Old) > 0 {
		fmt.Fprint(w, "\ncaller\told serial\tstate\n")
	}
	for _, old := range r.Old {
		fmt.Fprintf(w, "%s\t%s\t%s\n", old, old.Serial, old.State)
	}
	w.Flush()
	return text.String() + "\n" + r.advice()
}

func (r *rotation) advice() string {
	var flags string
	var site siteRotation
	for _, s := range r.Sites {
		if s.Excused {
			flags += " --without " + s.Name
		}
		if s.Name == r.Site {
			site = s
		}
	}
	switch r.Next {
	case restartSite:
		advice := fmt.Sprintf("Unpack the bundles of site %s, and restart its nodes now.", r.Site)
		if slices.ContainsFunc(r.reports, func(report health.Report) bool {
			return report.Node.Site.String() == r.Site && !lacksTrust(report, r.trust)
		}) {
			advice += " These nodes are left: " + strings.Trim(fmt.Sprint(site.Left), "[]") + "."
		}
		return advice
	case awaitCallers:
		return fmt.Sprintf("Wait until these have ca.pem and use their new credentials, since a restart could cut them off: %s. "+
			"To go on without one, revoke its old credential.", r.callersWhose(stillUsed))
	case runReissue, runFinish:
		return fmt.Sprintf("Run `kestrel authority %s%s` now.", r.Next, flags)
	case rotationDone:
		return "No rotation is under way."
	case awaitSites:
		return adviseWait(r.Site, site.Lack, r.needed)
	}
	return "Wait: no node answers."
}
