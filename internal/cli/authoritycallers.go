package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A caller's new credential waits in credentials/new until the map lists it. So a program that follows
// its file never takes up one that would be refused, and a run that was interrupted leaves none listed but lost.

func draftsDir(c *cluster.Cluster) string { return filepath.Join(c.CredentialsDir(), "new") }

// reissueCallers gives each holder as many credentials from an authority as it has from others, and returns the new files.
func (o operator) reissueCallers(ctx context.Context, authority *pki.Authority) (paths []string, err error) {
	if paths, err = o.publishDrafts(ctx); err != nil {
		return nil, err
	}
	for _, old := range oldCredentials(o.credentials(o.cluster.Map()), authority.ID(), nil) {
		if old.State == notReissued {
			if _, err := o.cluster.Issue(authority, old.Role, old.Name, filepath.Join(draftsDir(o.cluster), o.successorsName(old.Caller))); err != nil {
				return nil, err
			}
		}
	}
	more, err := o.publishDrafts(ctx)
	for _, holder := range o.unlisted(o.cluster.Map()) { // as is the one that `kestrel authority replace` leaves
		if err == nil && holder.Serial == o.id.Serial && authority.ID().Issued(holder.Serial) {
			_, _, err = o.change(ctx, false, listing(holder))
		}
	}
	return append(paths, more...), err
}

// successorsName returns that of the file in credentials/ which holds a credential, or else one that is free.
func (o operator) successorsName(old clustermap.Caller) string {
	dir := o.cluster.CredentialsDir()
	files, _ := os.ReadDir(dir) // an operator need not have the directory
	for _, file := range files {
		if holder, err := o.readHolder(filepath.Join(dir, file.Name())); err == nil && holder == old {
			return file.Name()
		}
	}
	drafts, _ := os.ReadDir(draftsDir(o.cluster))
	usual := filepath.Base(o.cluster.CredentialPath(old.Role, old.Name))
	for name, n := usual, 2; ; name, n = fmt.Sprintf("%s.%d.pem", strings.TrimSuffix(usual, ".pem"), n), n+1 {
		if !slices.ContainsFunc(slices.Concat(files, drafts), func(file fs.DirEntry) bool { return file.Name() == name }) {
			return name
		}
	}
}

// publishDrafts has the map list the credentials that are waiting, and moves them into credentials/.
func (o operator) publishDrafts(ctx context.Context) (paths []string, _ error) {
	drafts, err := os.ReadDir(draftsDir(o.cluster))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, draft := range drafts {
		path := filepath.Join(draftsDir(o.cluster), draft.Name())
		credential, err := pki.LoadCredential(path, o.cluster.CAPath())
		if err != nil || !o.isWanted(credential) { // its writing may have been interrupted
			if err := os.Remove(path); err != nil {
				return nil, err
			}
			continue
		}
		if _, listed := o.cluster.Map().Holder(credential.Serial); !listed {
			if _, _, err := o.change(ctx, false, listing(callerOf(credential.Identity))); err != nil {
				return nil, err
			}
		}
		paths = append(paths, filepath.Join(o.cluster.CredentialsDir(), draft.Name()))
	}
	o.nodes.AwaitValidators(ctx, o.cluster.Map().Version)
	for _, path := range paths {
		if err := durable.Rename(filepath.Join(draftsDir(o.cluster), filepath.Base(path)), path); err != nil {
			return nil, err
		}
	}
	return paths, os.Remove(draftsDir(o.cluster))
}

// isWanted reports whether the map lists a draft and admits it, or else whether its holder is still owed one. The holder may have been revoked since it was written.
func (o operator) isWanted(draft *pki.Credential) bool {
	m := o.cluster.Map()
	if _, listed := m.Holder(draft.Serial); listed || slices.Contains(m.Revoked, draft.Serial) {
		return m.Admits(draft.Role, draft.Name, draft.Serial)
	}
	return slices.ContainsFunc(oldCredentials(o.credentials(m), draft.Issuer, nil), func(old oldCredential) bool {
		return old.State == notReissued && old.Role == draft.Role && old.Name == draft.Name
	})
}

// replaceOperator writes a default operator's credential that needs no cluster, unless there is one that works.
func replaceOperator(c *cluster.Cluster, trust pki.Trust, offline string) error {
	if _, err := c.Credential(protocol.Operator, ""); err == nil {
		return nil
	}
	authority, err := cluster.IssuingAuthority(offline, trust)
	if err != nil {
		return err
	}
	path := c.CredentialPath(protocol.Operator, cluster.DefaultName)
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	_, err = c.Issue(authority, protocol.Operator, cluster.DefaultName, path)
	return err
}
