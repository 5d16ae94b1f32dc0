package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A revocation is the flags of `kestrel credential revoke`.
type revocation struct {
	serial, certificate string
	unlisted            bool
}

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke [PROVIDER | NODE]",
		Short: "Revoke a provider's credentials, a node's, or any one credential by its serial or certificate",
		Long: `A revocation is never taken back. A serial is refused unless the map lists it, or a file in credentials/
beside the cluster file has it. Revoke any other credential with --certificate.

A revoked node is refused by all others and by clients, until "kestrel change move-replica" gives
it a new credential. The map refuses to revoke a node unless three other sites can do its work.`,
		Args: cobra.MaximumNArgs(1),
	}
	var r revocation
	cmd.Flags().StringVar(&r.serial, "serial", "", "revoke only the credential with this serial")
	cmd.Flags().StringVar(&r.certificate, "certificate", "", "revoke only the credential whose certificate is in this file")
	// This shuts out a credential of which only the serial is left. It is off because a mistyped serial
	// would then shut out nobody. Use it if no copy of the certificate can be found. See journal/credentials.md.
	cmd.Flags().BoolVar(&r.unlisted, "unlisted", false, "with --serial: bar the serial, though nothing shows that any credential has it")
	cmd.MarkFlagsMutuallyExclusive("serial", "certificate")
	return changeCallers(cmd, func(o operator, m *clustermap.Map, args []string) (c clustermap.Command, done string, err error) {
		c = clustermap.Command{Verb: clustermap.Revoke, Provider: strings.Join(args, "")}
		node, notANode := protocol.ParseNode(c.Provider)
		endpoint, inMap := m.Nodes[node]
		var holder clustermap.Caller
		switch _, isProvider := m.Providers[c.Provider]; {
		case cmd.Flags().Changed("certificate"):
			holder, err = o.readHolder(r.certificate)
		case cmd.Flags().Changed("serial"): // even an empty one, which must not stand for all of a provider's
			holder, err = r.holder(o, m)
		case notANode == nil && inMap:
			c.Provider, holder = "", clustermap.NodeCaller(node, endpoint.Generation)
		case isProvider:
			return c, fmt.Sprintf("Revoked all credentials of provider %q.", c.Provider), nil
		case c.Provider == "":
			err = errors.New("name a provider or a node, or give a --serial or a --certificate")
		default:
			err = fmt.Errorf("the map has no provider or node %q, so nothing was revoked: see `kestrel credential list`, and give --serial for an auditor or an operator", c.Provider)
		}
		if c.Serial = holder.Serial; err == nil {
			err = o.checkSpare(cmd.Context(), c)
		}
		return c, revoked(holder, m) + stillAdmitted(holder, m), err
	})
}

// confirmRevocation fails unless what the map has just revoked is also saved outside it.
func (o operator) confirmRevocation(ctx context.Context) (admin.Reach, error) {
	ctx, cancel := o.withChangeTimeout(ctx)
	defer cancel()
	reach := o.nodes.AwaitRevocations(ctx)
	if !reach.Lasts() {
		return reach, fmt.Errorf("the revocation is not confirmed. The map has it, but a coordinator's replicas have saved it at only %s, so it could be lost with the map: "+
			"mend three sites, and revoke it again by its --serial.%s", plural(reach.Saved.Len(), "site"), describeReach(reach))
	}
	return reach, nil
}

// describeReach names the nodes at which a revocation is not known to hold.
func describeReach(reach admin.Reach) (text string) {
	if len(reach.Lacking) > 0 {
		text += fmt.Sprintf("\nThese nodes have not saved that, and may still admit the credential: %v. Stop them, or mend what `kestrel status` names.", reach.Lacking)
	}
	if len(reach.Unreached) > 0 {
		text += fmt.Sprintf("\nThese nodes did not answer: %v. Any that is running admits the credential until it hears from the others.", reach.Unreached)
	}
	return text
}

// checkSpare refuses to revoke a node that the map would give up, if pings show that payments need it. The map's leader cannot ask for those.
func (o operator) checkSpare(ctx context.Context, c clustermap.Command) error {
	node, generation, ofANode := protocol.HolderOf(c.Serial)
	if !ofANode {
		return nil
	}
	m, reports, err := o.nodes.SurveyWays(ctx, surveyTimeout)
	if status := m.Diagnose(reports); err != nil || m.Nodes[node].Generation != generation || !status.Needs(node, reports) {
		return err
	}
	_, _, refusal := o.change(ctx, true, c) // which says more, if there is one
	return cmp.Or(refusal, fmt.Errorf("payments would stop, so the cluster cannot spare %s: mend what `kestrel status` names first, or cut its host off", node))
}

// holder finds whose credential has the serial.
func (r revocation) holder(o operator, m *clustermap.Map) (clustermap.Caller, error) {
	serial, err := pki.ParseSerial(r.serial)
	if err != nil {
		return clustermap.Caller{}, err
	}
	if holder, known := m.Holder(serial); known {
		return holder, nil
	}
	for _, holder := range o.unlisted(m) {
		if holder.Serial == serial {
			return holder, nil
		}
	}
	if !r.unlisted {
		err = fmt.Errorf("no known credential has the serial %s, so nothing was revoked: copy it from `kestrel credential list`. "+
			"If that lacks the credential, give its file with --certificate, or else add --unlisted", serial)
	}
	return clustermap.Caller{Serial: serial}, err
}

// revoked says what the revocation of one credential does to a map.
func revoked(holder clustermap.Caller, m *clustermap.Map) string {
	switch node, generation, ofANode := protocol.HolderOf(holder.Serial); {
	case holder.Name == "":
		return fmt.Sprintf("The serial %s is barred. Nothing shows that any credential has it, so check it digit by digit.", holder.Serial)
	case slices.Contains(m.Revoked, holder.Serial), ofANode && !m.Knows(node, generation):
		return fmt.Sprintf("The credential %s of %s %q was already shut out.", holder.Serial, holder.Role, holder.Name)
	}
	return fmt.Sprintf("Revoked the credential %s of %s %q.", holder.Serial, holder.Role, holder.Name)
}

// stillAdmitted names a holder's other credentials. During a rotation, each has two.
func stillAdmitted(holder clustermap.Caller, m *clustermap.Map) string {
	var serials []string
	for _, other := range m.Credentials() {
		if same := other.Role == holder.Role && other.Name == holder.Name; same && other != holder && m.Admits(other.Role, other.Name, other.Serial) {
			serials = append(serials, other.Serial)
		}
	}
	if len(serials) == 0 {
		return ""
	}
	return " It can still call with " + strings.Join(serials, ", ") + "."
}

func callerOf(id pki.Identity) clustermap.Caller {
	return clustermap.Caller{Role: id.Role, Name: id.Name, Serial: id.Serial}
}

// readHolder returns whose certificate is in a file.
func (o operator) readHolder(path string) (clustermap.Caller, error) {
	trust, err := pki.LoadTrust(o.cluster.CAPath())
	if err != nil {
		return clustermap.Caller{}, err
	}
	id, err := trust.WithRetired().ReadHolder(path)
	return callerOf(id), err
}

// unlisted returns the holders of those files in credentials/ that a map does not know. It passes over any other file.
func (o operator) unlisted(m *clustermap.Map) (holders []clustermap.Caller) {
	files, _ := os.ReadDir(o.cluster.CredentialsDir()) // an operator need not have the directory
	for _, file := range files {
		if holder, err := o.readHolder(filepath.Join(o.cluster.CredentialsDir(), file.Name())); err == nil {
			if _, known := m.Holder(holder.Serial); !known && !slices.Contains(holders, holder) {
				holders = append(holders, holder)
			}
		}
	}
	return holders
}
