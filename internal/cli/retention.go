package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol/health"
)

func retentionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retention [PERIOD]",
		Short: "Show or set how long the outcomes of payments are kept",
		Long: fmt.Sprintf(`PERIOD is "forever", or a number with its unit, like 90d. It must be at least %d days.
An older outcome is deleted at all five sites, and its payment is then answered "too old to say".

A longer period takes effect at once. A shorter one is a job that first waits for a day, and this command
does not wait with it. "kestrel status" shows the job, and "kestrel change call-off" or another period ends it.`, clustermap.LeastRetentionDays),
		Example: "  kestrel change retention 90d --dry-run",
		Args:    cobra.MaximumNArgs(1),
	}
	out, dryRun := addPrinter(cmd), addDryRun(cmd)
	return asOperator(cmd, func(o operator, args []string) (err error) {
		command := clustermap.Command{Verb: clustermap.Retain, At: time.Now().Unix()}
		if len(args) > 0 {
			if command.Seconds, err = parsePeriod(args[0]); err != nil {
				return err
			}
		}
		m, err := o.latest(cmd.Context())
		if err == nil && len(args) > 0 {
			m, _, err = o.change(cmd.Context(), *dryRun, command)
		}
		if err != nil {
			return err
		}
		r := retention{Seconds: m.Topology.Retention.Seconds, MapVersion: m.Version, DryRun: *dryRun}
		if job := m.PendingCut(); job != nil {
			r.Cut = &pendingCut{job.Summary(), job.Cut.To.Seconds, time.Unix(job.Cut.To.From-job.Cut.To.Seconds, 0).UTC()}
		}
		return out.print(r, "%s", r)
	})
}

// A retention is what `kestrel change retention` prints.
type retention struct {
	Seconds    int64       `json:"retention_seconds"` // 0: for ever
	Cut        *pendingCut `json:"cut,omitempty"`
	MapVersion uint64      `json:"map_version"`
	DryRun     bool        `json:"dry_run"`
}

type pendingCut struct {
	health.Job
	Seconds       int64     `json:"retention_seconds"`
	DeletesBefore time.Time `json:"deletes_before"`
}

func (r retention) String() string {
	text := "Outcomes are kept for ever."
	if r.Seconds != 0 {
		text = fmt.Sprintf("Outcomes are kept for %s.", clustermap.Period(r.Seconds))
	}
	if r.Cut != nil {
		text += fmt.Sprintf("\n%s\nIt then deletes, for good, the outcome of every payment that expired before %s.", r.Cut.Job, r.Cut.DeletesBefore.Format(time.RFC3339))
	}
	if r.DryRun {
		text = "This is a dry run, and nothing has changed. The result would be:\n" + text
	}
	return text
}

var (
	periodText  = regexp.MustCompile(`^([1-9][0-9]{0,11})\s*(d|days?|h|hours?|s|seconds?)$`)
	unitSeconds = map[byte]int64{'d': 24 * 3600, 'h': 3600, 's': 1}
)

// parsePeriod returns seconds, or 0 for "forever". It takes no bare number and no "m", since either could be misread.
func parsePeriod(text string) (int64, error) {
	plain := strings.ToLower(strings.Join(strings.Fields(text), " "))
	if plain == "forever" || plain == "for ever" {
		return 0, nil
	}
	parts := periodText.FindStringSubmatch(plain)
	if parts == nil {
		return 0, fmt.Errorf(`%q is not a period: write "forever", or a whole number of days, hours or seconds with its unit, like 90d`, text)
	}
	count, err := strconv.ParseInt(parts[1], 10, 64)
	return count * unitSeconds[parts[2][0]], err
}
