package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// historyFlags are those of `kestrel init` that keep old outcomes from filling the disks.
type historyFlags struct {
	retention string
	archives  []string
	bySite    [protocol.Sites]string
}

func (h *historyFlags) add(flags *pflag.FlagSet) {
	flags.StringArrayVar(&h.archives, "archive", nil, "where coordinators move old outcomes: a directory, or s3://BUCKET/PREFIX; add SITE=PLACE for a site that differs")
	flags.StringVar(&h.retention, "retention", "", "how long outcomes are kept, like 90d (default forever)")
}

// complete reads the flags, and gives a plan its retention.
func (h *historyFlags) complete(plan *cluster.Plan) (err error) {
	if err := h.readArchives(); err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	if h.retention != "" {
		plan.RetentionSeconds, err = parsePeriod(h.retention)
	}
	if err := cmp.Or(err, (&clustermap.Map{TrialDaySeconds: plan.TrialDaySeconds}).CheckRetention(plan.RetentionSeconds)); err != nil {
		return fmt.Errorf("--retention: %w", err)
	}
	if len(plan.IssuerKeys) > 0 && plan.RetentionSeconds == 0 && slices.Contains(h.bySite[:], "") {
		return errors.New("every payment's outcome would stay on the coordinators' disks, until all five sites filled and stopped together: " +
			"give every site an archive with --archive DIR or --archive s3://BUCKET/PREFIX, or a period with --retention")
	}
	return nil
}

func (h *historyFlags) readArchives() error {
	var usual string
	for _, text := range h.archives {
		place := &usual
		name, rest, _ := strings.Cut(text, "=")
		if site, err := protocol.ParseSite(strings.TrimSpace(name)); err == nil {
			place, text = &h.bySite[site], rest
		}
		parsed, err := cluster.ParseArchive(text)
		if err != nil {
			return err
		} else if *place != "" {
			return fmt.Errorf("%s and %s are for the same sites: write SITE=PLACE for one that differs", *place, parsed)
		}
		*place = parsed
	}
	for site, place := range h.bySite {
		h.bySite[site] = cmp.Or(place, usual)
	}
	return nil
}

// write gives a new coordinator its site's archive.
func (h *historyFlags) write(bundle *cluster.Cluster, node protocol.Node) error {
	if place := h.bySite[node.Site]; place != "" && node.Role == protocol.Coordinator {
		return bundle.SetArchive(node, place)
	}
	return nil
}

// advice says what the coordinators' hosts need for their archives, as more of a sentence.
func (h *historyFlags) advice(bundled bool) (text string) {
	if slices.ContainsFunc(h.bySite[:], cluster.InBucket) {
		text = ",\n     and give coordinators the address and keys of their site's own S3 service, in " + cluster.ArchiveEnvironment
	}
	if !slices.ContainsFunc(h.bySite[:], func(place string) bool { return place != "" && !cluster.InBucket(place) }) {
		return text
	} else if bundled {
		return text + ",\n     and mount the archive on the coordinators' hosts first"
	}
	return text + ",\n     and make the coordinators' folders in the archive with `kestrel archive`"
}
