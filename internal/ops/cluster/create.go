package cluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// The defaults of a [Plan].
const (
	DefaultAdmissionWindowSeconds = 300
	DefaultOutcomeBucketSeconds   = 10
	DefaultIssuerThreshold        = 2
	DefaultTrialIssuerKeys        = 3
)

// A Plan describes a cluster to create. Layout and Nodes are required, and the
// other fields have defaults.
type Plan struct {
	Layout protocol.Layout
	Nodes  map[protocol.Node]Endpoint // see [Place]

	IssuerThreshold int
	// IssuerKeys were made elsewhere, each by its holder. Without them,
	// TrialIssuerKeys keys are generated here, which suits only a trial.
	IssuerKeys      []money.PublicKey
	TrialIssuerKeys int

	AdmissionWindowSeconds int64
	OutcomeBucketSeconds   int64
	Leaders                Leaders
	Tunables               Tunables
	Shaper                 string
	AuthorityLifetime      time.Duration

	// The rest goes into the first version of the map.
	ProviderLimit   int   // of the provider [DefaultName], in payments a second at each validator; 0: none
	TrialDaySeconds int64 // see [clustermap.Map]
	// RetentionSeconds is how long outcomes are kept, or 0 for ever. It is not checked, so that a test can begin with outcomes that are soon deleted.
	RetentionSeconds int64
	// Level, if set, lets a test begin at the level at which an earlier release founded its clusters. No command sets it.
	Level release.Level
}

// firstMap returns the first version of a cluster's map, which has yet to list any credential.
func (p Plan) firstMap(c *Cluster) *clustermap.Map {
	first := c.Map().Next()
	first.Topology.Level = cmp.Or(p.Level, release.Newest)
	first.Providers[DefaultName] = clustermap.Provider{PaymentsPerSecond: p.ProviderLimit}
	first.TrialDaySeconds = p.TrialDaySeconds
	if p.RetentionSeconds != 0 {
		first.Topology.Retention = protocol.Retention{Seconds: p.RetentionSeconds, From: time.Now().Unix()}
	}
	return first
}

// Create founds a cluster with no money in it, in a directory that is empty or
// missing. The cluster file is written last, so it shows that all else is there.
func Create(dir string, plan Plan) (*Cluster, error) {
	if err := checkEmpty(dir); err != nil {
		return nil, err
	}
	var trialKeys []money.PrivateKey
	if len(plan.IssuerKeys) == 0 {
		for range min(cmp.Or(plan.TrialIssuerKeys, DefaultTrialIssuerKeys), money.MaxOwnerKeys+1) {
			key := money.GenerateKey()
			trialKeys, plan.IssuerKeys = append(trialKeys, key), append(plan.IssuerKeys, key.Public())
		}
	}
	coinKeys, err := coinkey.Generate(rand.Reader)
	if err != nil {
		return nil, err
	}
	c, err := plan.cluster(coinKeys)
	if err != nil {
		return nil, err
	}
	c.path = filepath.Join(dir, FileName)
	if err := c.writeSecrets(plan.firstMap(c), coinKeys, trialKeys, plan.AuthorityLifetime); err != nil {
		return nil, err
	}
	return c, c.Save()
}

// StartWith gives the genesis of a cluster that has never run a value that the shards start with, as the lab needs.
// Every credential names the genesis, so it makes them all again, under a new authority. It also makes one for each further provider, which has no limit.
func (o Offline) StartWith(c *Cluster, minted uint64, providers ...string) error {
	for node := range c.Nodes {
		if _, err := os.Stat(filepath.Join(c.DataDir(node), FoundingMarker)); err != nil && node.Role.HasLog() {
			return fmt.Errorf("%w: only a new cluster can be funded", err)
		}
	}
	for _, path := range []string{c.AuthorityPath(), filepath.Join(c.OfflineDir(), coinKeyName), c.CredentialsDir(), filepath.Join(c.Dir(), "nodes")} {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	c.Genesis.Minted = minted
	c.newest.Store(nil)
	if err := c.writeSecrets(Plan{}.firstMap(c), o.coinKeys, nil, time.Until(o.authority.Expires()), providers...); err != nil {
		return err
	}
	return c.Save()
}

func checkEmpty(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != UnfinishedMarker }) {
		return fmt.Errorf("%s is not empty, and may hold another cluster's keys: choose a new directory", dir)
	}
	return nil
}

// UnfinishedMarker is the file that [Claim] leaves in a directory.
const UnfinishedMarker = "unfinished"

// Claim marks an empty directory as that of a trial cluster that is being made. If the mark is there already, an earlier
// try was interrupted before any node ran, and Claim removes what it left. The caller removes the mark when it is done.
func Claim(dir string) error {
	marker := filepath.Join(dir, UnfinishedMarker)
	if _, err := os.Stat(marker); err == nil {
		for _, name := range []string{FileName, checkersName, "ca.pem", "offline", "credentials", "nodes", ".new-*"} { // the last are drafts
			left, _ := fs.Glob(os.DirFS(dir), name)
			for _, name := range left {
				if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
					return err
				}
			}
		}
	}
	if err := checkEmpty(dir); err != nil {
		return err
	}
	return os.WriteFile(marker, nil, 0o600)
}

func (p Plan) cluster(coinKeys *coinkey.Keys) (*Cluster, error) {
	genesis, err := p.genesis(coinKeys)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Version: Version, Shaper: p.Shaper, Genesis: genesis, Leaders: p.Leaders, Tunables: p.Tunables, Nodes: p.Nodes}
	c.Leaders.Placement = cmp.Or(c.Leaders.Placement, DefaultPlacement)
	if c.Leaders.Ranking == nil {
		c.Leaders.Ranking = DefaultRanking
	}
	if len(c.Nodes) != len(FirstNodes(p.Layout)) {
		return nil, errors.New("the plan's nodes are not those of its layout")
	}
	return c, c.check()
}

func (p Plan) genesis(coinKeys *coinkey.Keys) (Genesis, error) {
	g := Genesis{
		LayoutVersion:          protocol.LayoutVersion,
		Coordinators:           p.Layout.Coordinators,
		Shards:                 p.Layout.Shards,
		PartBits:               p.Layout.PartBits,
		IssuerThreshold:        cmp.Or(p.IssuerThreshold, DefaultIssuerThreshold),
		IssuerKeys:             p.IssuerKeys,
		CoinKeyFingerprint:     coinKeys.Fingerprint(),
		TagKeyFingerprint:      coinKeys.TagKey().Fingerprint(),
		AdmissionWindowSeconds: cmp.Or(p.AdmissionWindowSeconds, DefaultAdmissionWindowSeconds),
		OutcomeBucketSeconds:   cmp.Or(p.OutcomeBucketSeconds, DefaultOutcomeBucketSeconds),
	}
	if err := g.checkIssuer(); err != nil {
		return g, err
	}
	rand.Read(g.Network[:])
	coin := money.GenesisAuthority(g.Network, g.Issuer())
	hash, err := coinKeys.NewHasher().Hash(&coin)
	g.AuthorityHash = Bytes32(hash)
	return g, err
}

func (c *Cluster) writeSecrets(first *clustermap.Map, coinKeys *coinkey.Keys, trialKeys []money.PrivateKey, lifetime time.Duration, providers ...string) error {
	authority, err := pki.NewAuthorityFor(c.Genesis.authorityName(), cmp.Or(lifetime, pki.DefaultLifetime))
	if err != nil {
		return err
	}
	errs := []error{
		authority.Save(c.AuthorityPath()),
		pki.WriteSecret(filepath.Join(c.OfflineDir(), coinKeyName), coinKeys.Marshal()),
		ReplaceFile(c.CAPath(), authority.CertificatePEM(), 0o644),
	}
	for i, key := range trialKeys {
		errs = append(errs, pki.WriteSigningKey(c.TrialIssuerKeyPath(i), key))
	}
	for _, role := range []protocol.Role{protocol.Provider, protocol.Auditor, protocol.Operator} {
		id, err := c.Issue(authority, role, DefaultName, c.CredentialPath(role, DefaultName))
		if errs = append(errs, err); role == protocol.Provider {
			first.Accept(id.Name, id.Serial)
		} else {
			first.Callers = append(first.Callers, clustermap.Caller{Role: role, Name: id.Name, Serial: id.Serial})
		}
	}
	for _, name := range providers {
		id, err := c.Issue(authority, protocol.Provider, name, c.CredentialPath(protocol.Provider, name))
		first.Accept(id.Name, id.Serial)
		errs = append(errs, err)
	}
	offline := Offline{authority, coinKeys, c.IsTrial(c.OfflineDir()) || c.Genesis.Minted > 0} // anyone can spend what the lab has funded
	errs = append(errs, offline.SignFirst(c, first))
	c.Adopt(first)
	for node := range c.Nodes {
		errs = append(errs, offline.writeFounder(c, node))
	}
	return cmp.Or(errs...)
}
