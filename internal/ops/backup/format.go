// Package backup copies a cluster's checkpoints and logs to a store, and proves that the copy is whole.
//
// A base is two sites' checkpoints of every group, and the number of an audit that was run after them. With the logs
// from there on, that gives the coins at the audit's cut, and every payment since.
//
// Its invariants:
//
//   - No payment waits for a backup. Replicas only keep files and log for it, within their usual bounds.
//   - Nothing rests on one site's word. A run of log is stored once a second site has given its SHA-256, and [Verify]
//     compares the contents of a base's two checkpoints.
//   - An object counts only once the index lists it, and is durable before that. So any step may be killed.
//   - The index is numbered, chained by hash and signed, and all else is named by its SHA-256. So whatever is missing or
//     altered is noticed, and named. Only the loss of all that came after some moment looks like a backup that stopped then.
//   - A store claims only the payments that a restore would have; see [Source.WholeUpTo].
//   - A base that is under way uses only its own objects and those of the newest base, and [Prune] removes neither.
//
// The store holds:
//
//	identity                      the [Record.Store] of all its records
//	probe                         in S3 only; see package store
//	index/NUMBER                  a [Record], about one a second
//	objects/THOUSANDS/NUMBER-SUM  a run of log, a piece of a file, a list of such pieces, a [Base], or part of a [Setup]
//	objects/.../NUMBER-SUM.partN  the rest of one that is too large for the store
//	pruned/NUMBER                 says that the records before this one were removed on purpose
//	builds/                       what package restore has built from it
package backup

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// format is the version of all that the store holds, apart from what the nodes wrote.
const format = 1

const (
	indexFolder   = store.IndexFolder
	objectsFolder = "objects"
	prunedFolder  = "pruned"
	copiedFolder  = "copied"
	numberDigits  = 12
)

func numbered(folder string, number uint64) string {
	return fmt.Sprintf("%s/%0*d", folder, numberDigits, number)
}

// numberIn returns the number with which the last part of a name begins.
func numberIn(name string) (number uint64, ok bool) {
	name = path.Base(name)
	number, err := strconv.ParseUint(name[:min(numberDigits, len(name))], 10, 64)
	return number, err == nil && len(name) >= numberDigits
}

// A Sum is a SHA-256.
type Sum [sha256.Size]byte

// MarshalText implements [encoding.TextMarshaler].
func (s Sum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Sum) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(s)) {
		return errors.New("that is not a SHA-256")
	}
	_, err := hex.Decode(s[:], text)
	return err
}

// A Ref names an object by its content, and by the number of the record that was next when work on it began. So new work never
// takes the name of an old object, which may be being pruned.
type Ref struct {
	Number uint64 `json:"number"`
	Sum    Sum    `json:"sum"`
}

func (r Ref) String() string {
	return fmt.Sprintf("%s-%x", numbered(fmt.Sprintf("%s/%0*d", objectsFolder, numberDigits-3, r.Number/1000), r.Number), r.Sum[:])
}

// A Group is a coordinator or a shard, written like "shard-3".
type Group struct {
	Role   protocol.Role
	Number uint16
}

func (g Group) at(site protocol.Site) protocol.Node {
	return protocol.Node{Role: g.Role, Group: g.Number, Site: site}
}

func (g Group) String() string { return health.GroupName(g.at(0)) }

// Compare puts the coordinators first.
func (g Group) Compare(other Group) int { return g.at(0).Compare(other.at(0)) }

// MarshalText implements [encoding.TextMarshaler].
func (g Group) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (g *Group) UnmarshalText(text []byte) error {
	node, err := protocol.ParseNode(string(text) + "-a")
	*g = Group{node.Role, node.Group}
	return err
}

func groupsOf(m *clustermap.Map) (groups []Group) {
	for _, role := range []protocol.Role{protocol.Coordinator, protocol.Shard} {
		for _, number := range m.Topology.Groups(role) {
			groups = append(groups, Group{role, number})
		}
	}
	return groups
}

// A Record is one step of the index. It lists the runs that are new, and repeats how everything else stands.
type Record struct {
	Store    string `json:"store"` // is drawn at random with the first record
	Number   uint64 `json:"number"`
	Previous Sum    `json:"previous,omitzero"` // of the record before, as it is stored; zero if that could not be read
	// Build is that of the restore which founded the cluster, if any. A restored log starts again, so a store holds only one.
	Build string    `json:"build,omitempty"`
	At    time.Time `json:"at,omitzero"` // when it was written
	// CurrentAt is a moment at which no group of the map had committed more than is stored. See [Source.WholeUpTo] for what that is worth.
	CurrentAt time.Time     `json:"current_at,omitzero"`
	Runs      []Run         `json:"runs,omitempty"`
	Logs      map[Group]Log `json:"logs"`
	Setup     Setup         `json:"setup"`
	Base      BaseRef       `json:"base,omitzero"` // the newest
	// Gap says what the logs lack since that base, if anything.
	Gap string `json:"gap,omitempty"`
	// Damage is the text of a [Damage] that the backup has found, until a new base has left it behind.
	Damage string `json:"damage,omitempty"`
	// Alarms has, by their kinds, those that a restart must not end.
	Alarms map[string]Alarm `json:"alarms,omitempty"`
	// SitesLead is how far most sites' clocks were ahead of the backup's, by which the other times are.
	SitesLead time.Duration `json:"sites_lead_ns,omitzero"`
	// ClocksCompared says that enough had answered since the backup's start for it to know that. No earlier release says so.
	ClocksCompared bool `json:"clocks_compared,omitzero"`
	// Identified says that the store's identity has been written. An earlier release wrote none.
	Identified bool `json:"identified,omitzero"`
}

// A Run lists a stretch of one group's log, as [storage.AppendRun] writes it.
type Run struct {
	Group    Group            `json:"group"`
	After    storage.Position `json:"after"`
	Last     storage.Position `json:"last"`
	Sites    [2]protocol.Site `json:"sites"` // that gave it, and that gave its sum
	Object   Ref              `json:"object"`
	Previous Sum              `json:"previous,omitzero"` // of the run before, unless shipping began here
}

// A Log says how far a group's log is stored.
type Log struct {
	Last  storage.Position `json:"last"` // whose term is zero until there is a run
	Run   Sum              `json:"run,omitzero"`
	Ended bool             `json:"ended,omitzero"` // the group has left the map
}

// A Setup is the cluster's public files, and the newest signed copy of its map.
type Setup struct {
	Map         Ref    `json:"map"`
	MapVersion  uint64 `json:"map_version"`
	ClusterFile Ref    `json:"cluster_file"`
	Authority   Ref    `json:"authority"`
}

func (s Setup) refs() []Ref {
	return slices.DeleteFunc([]Ref{s.Map, s.ClusterFile, s.Authority}, func(r Ref) bool { return r == Ref{} })
}

// A BaseRef names a base.
type BaseRef struct {
	// Number is that of the record from which on the index lists all the log that it needs.
	Number uint64    `json:"number"`
	At     time.Time `json:"at"` // when it was completed
	Sum    Sum       `json:"sum"`
}

func (b BaseRef) object() Ref { return Ref{b.Number, b.Sum} }

// A Base is where a replay can begin.
type Base struct {
	Audit    uint64              `json:"audit"`
	Groups   map[Group]BaseGroup `json:"groups"`
	Previous BaseRef             `json:"previous,omitzero"`
}

// A BaseGroup is one group's part of a base.
type BaseGroup struct {
	Checkpoints [2]Checkpoint `json:"checkpoints"`
	// Closing is an index that the log reached after the audit had ended. The cut can be read by then.
	Closing uint64 `json:"closing"`
}

// A Checkpoint is one replica's.
type Checkpoint struct {
	Site    protocol.Site    `json:"site"`
	At      storage.Position `json:"at"`
	Members []byte           `json:"members"`
	Files   []File           `json:"files"` // the machine's, and last its head
}

// A File is one of a checkpoint's.
type File struct {
	storage.Blob
	// Pieces is an object that holds the [Sum] of each piece, end to end. Those have its number.
	Pieces Ref `json:"pieces"`
}

// files lists each file of the base once.
func (b *Base) files() (files []File) {
	seen := map[File]bool{}
	for _, group := range b.Groups {
		for _, file := range slices.Concat(group.Checkpoints[0].Files, group.Checkpoints[1].Files) {
			if !seen[file] {
				seen[file], files = true, append(files, file)
			}
		}
	}
	slices.SortFunc(files, func(a, b File) int { return cmp.Compare(a.Name(), b.Name()) })
	return files
}

// signed is a record or a mark of pruning, as it is stored.
type signed struct {
	Statement   json.RawMessage `json:"statement"`
	Certificate []byte          `json:"certificate"`
	Signature   []byte          `json:"signature"`
}

// A statement says whose it is and where it belongs, so that it is good nowhere else.
type statement struct {
	Format int `json:"format"`
	// Ledger is the digest that the cluster's disks name. Logs of two ledgers have the same indexes, and must never be mixed.
	Ledger Sum             `json:"ledger"`
	Name   string          `json:"name"`
	Body   json.RawMessage `json:"body"`
}

func signedText(statement []byte) []byte { return append([]byte("kestrel backup\n"), statement...) }

func sign(credential *pki.Credential, ledger Sum, name string, body any) ([]byte, error) {
	s := signed{Statement: encode(statement{format, ledger, name, encode(body)})}
	var err error
	s.Certificate, s.Signature, err = credential.Latest().Sign(signedText(s.Statement))
	return encode(s), err
}

var errOtherCluster = errors.New("it is of another cluster: name this cluster's own store, or give the cluster file that the store was made with")

// unsign is the inverse of sign.
func unsign(trust pki.Trust, ledger Sum, name string, text []byte, body any) error {
	var s signed
	var said statement
	if json.Unmarshal(text, &s) != nil || json.Unmarshal(s.Statement, &said) != nil {
		return &Damage{name, "it cannot be parsed"}
	}
	switch signer, err := trust.WithRetired().Signer(signedText(s.Statement), s.Certificate, s.Signature); {
	case err != nil || signer.Role != protocol.Backup:
		return &Damage{name, "it is not signed by a backup of this cluster"}
	case said.Format != format:
		return fmt.Errorf("%s has an %w: run the release that wrote it", name, wire.ErrVersion)
	case said.Ledger != ledger:
		return fmt.Errorf("%s: %w", name, errOtherCluster)
	case said.Name != name:
		return &Damage{name, "it holds " + said.Name}
	}
	return json.Unmarshal(said.Body, body)
}

func (s signed) isUnder(trust pki.Trust) bool {
	_, err := trust.Signer(signedText(s.Statement), s.Certificate, s.Signature)
	return err == nil
}

func encode(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}

// A Damage is an object that is missing, or is not what was stored.
type Damage struct{ Object, What string }

func (d *Damage) Error() string { return fmt.Sprintf("%s is damaged: %s", d.Object, d.What) }

func isDamage(err error) bool {
	_, is := errors.AsType[*Damage](err)
	return is
}
