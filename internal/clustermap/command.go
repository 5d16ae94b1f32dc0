package clustermap

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/money"
)

// These bounds keep a faulty tool, or a thief, from making the map too large to work from.
const (
	maxTokenBytes = 64
	// maxChanges is how many commands can be told, afterwards, to have been carried out.
	maxChanges      = 64
	maxJobsUnderWay = 16
	maxGroupsInAJob = 64
	// maxEntries is how many credentials one operator's credential may list or revoke. The map
	// never forgets those, and each operator's credential has its own count, so that a thief
	// cannot use up the room that is needed to revoke it.
	maxEntries = 2000
)

// A Verb says what a command does.
type Verb string

// The verbs, each with the fields of [Command] that it reads. All but the last four are for operators.
const (
	Add          Verb = "add"           // Endpoints, of the nodes that [Map.NewNodes] names
	Remove       Verb = "remove"        // Role and Group, of a shard, a validator or a checker
	Move         Verb = "move"          // Endpoints
	CallOff      Verb = "call-off"      // Job
	Accept       Verb = "accept"        // Provider and Serial
	List         Verb = "list"          // Role, Name and Serial, of an auditor or an operator
	Revoke       Verb = "revoke"        // Provider, Serial or both
	Limit        Verb = "limit"         // Provider and Amount
	Finalise     Verb = "finalise"      // Level and Without
	LimitDust    Verb = "limit-dust"    // Provider and Amount
	Retain       Verb = "retain"        // Seconds and At
	ExpectIssuer Verb = "expect-issuer" // Issuer
	UseCoinKey   Verb = "use-coin-key"  // Amount, which is the version
	Publish      Verb = "publish"       // Provider and Addresses
	Wait         Verb = "wait"          // Job and Seconds; the map's leader says how much is left of a cut's wait
	Watch        Verb = "watch"         // Backups and After; the map's leader lists those that have begun a store
	Claim        Verb = "claim"         // a new replica asks for the right to found its place in its group
	Advance      Verb = "advance"       // After; the map's leader takes the jobs as far as the facts allow
)

// A Command is an entry of the map's log, and the only way to change the map.
type Command struct {
	Format int `json:"format"`
	// Token is chosen by the caller, so that a command whose answer was lost is not carried out twice.
	Token string `json:"token"`
	Verb  Verb   `json:"verb"`

	Role      protocol.Role              `json:"role,omitzero"`
	Group     uint16                     `json:"group,omitzero"`
	Endpoints map[protocol.Node]Endpoint `json:"endpoints,omitzero"`
	Job       uint64                     `json:"job,omitzero"`
	Provider  string                     `json:"provider,omitzero"`
	Name      string                     `json:"name,omitzero"`
	Serial    string                     `json:"serial,omitzero"`
	Amount    int                        `json:"amount,omitzero"`
	Seconds   int64                      `json:"seconds,omitzero"`
	At        int64                      `json:"at,omitzero"`    // the Unix time on the caller's clock
	After     uint64                     `json:"after,omitzero"` // the version for which the facts were gathered
	Level     release.Level              `json:"level,omitzero"`
	Without   protocol.SiteSet           `json:"without,omitzero"` // the sites that are excused
	Issuer    money.Owner                `json:"issuer,omitzero" level:"1"`
	Addresses []string                   `json:"addresses,omitzero" level:"3"`
	Backups   []Backup                   `json:"backups,omitzero" level:"3"`

	// These two go with Issuer; see [protocol.IssuerDate].
	Overrules     uint64 `json:"overrules,omitzero" level:"2"`
	IssuerChanged bool   `json:"issuer_changed,omitzero" level:"2"`

	// The map's leader fills in the rest, whatever the caller sent.
	Caller Caller `json:"caller"`
	Facts  Facts  `json:"facts"`
}

// A Caller is who a command came from, as its certificate says.
type Caller struct {
	Role   protocol.Role `json:"role,omitzero"`
	Name   string        `json:"name"`
	Serial string        `json:"serial"`
}

// NodeCaller returns one generation of a node as a caller.
func NodeCaller(node protocol.Node, generation uint64) Caller {
	return Caller{node.Role, node.String(), node.Serial(generation)}
}

// A Change records the version that an operator's command made.
type Change struct {
	Token   string `json:"token"`
	Version uint64 `json:"version"`
}

// Encode returns the command as an entry of the log, or the body of a request.
func (c Command) Encode() []byte {
	c.Format = format
	return encode(c)
}

// DecodeCommand is the inverse of [Command.Encode].
func DecodeCommand(text []byte) (c Command, err error) {
	err = json.Unmarshal(text, &c)
	if c.Format > format {
		return c, fmt.Errorf("the command has an %w: run the release that wrote it", wire.ErrVersion)
	}
	return c, cmp.Or(err, checkFields(text))
}

// NeedsReports reports whether the command is judged by the nodes' reports.
func (c Command) NeedsReports() bool {
	_, _, ofANode := protocol.HolderOf(c.Serial)
	return slices.Contains([]Verb{Finalise, UseCoinKey, Remove, Move, CallOff, Advance}, c.Verb) || c.Verb == Revoke && ofANode
}

// Made returns a version that has the effect of the command with a token, if that was carried
// out lately. For a command that began a job, it is the job's number.
func (m *Map) Made(token string) (version uint64, made bool) {
	for _, change := range m.Changes {
		if change.Token == token {
			return change.Version, true
		}
	}
	for _, job := range m.Jobs {
		for _, founder := range job.Founders {
			if founder == token {
				return m.Version, true
			}
		}
	}
	return 0, false
}

// Apply returns the version that a command makes of m, or else why the command is refused.
// It depends on nothing but its arguments, so every replica decides alike.
func (m *Map) Apply(c Command) (*Map, error) {
	if err := c.authorize(m); err != nil {
		return nil, err
	}
	if err := m.allows(c); err != nil {
		return nil, err
	}
	// The reports may be from before commands that came first, so a node that is now revoked or replaced counts as silent.
	c.Facts.Reports = slices.DeleteFunc(slices.Clone(c.Facts.Reports), func(r health.Report) bool {
		generation := m.Nodes[r.Node].Generation
		return !m.Knows(r.Node, generation) || r.Serial != "" && r.Serial != r.Node.Serial(generation)
	})
	next := m.Next()
	unchanged := next.Encode()
	if err := c.carryOut(next); err != nil {
		return nil, err
	}
	if c.Caller.Role == protocol.Operator {
		next.Changes = lastOf(append(next.Changes, Change{c.Token, next.Version}), maxChanges)
	}
	changed := next.Encode()
	switch {
	case bytes.Equal(changed, unchanged):
		return nil, errors.New("there is nothing to change")
	case len(changed) > MaxBytes/2 && (c.Verb == Add || c.Verb == Move || c.Verb == Accept || c.Verb == List || len(c.Addresses) > 0):
		return nil, errors.New("the map is too large to take more")
	case next.Epoch() != m.Epoch():
		return nil, errors.New("the map has used all the versions of its epoch: run `kestrel change refound-map`")
	}
	next.MadeAt = c.Facts.Now.UTC()
	if err := errors.Join(next.Check(), next.keeps(m)); err != nil {
		return nil, err
	}
	if err := next.allows(next); err != nil {
		return nil, err
	}
	return next, nil
}

// authorize checks the caller against this very version, and not against a node's copy, which may be older.
func (c Command) authorize(m *Map) error {
	node, generation, isNode := protocol.HolderOf(c.Caller.Serial)
	inService := isNode && m.Knows(node, generation) && generation <= m.Version
	_, repeated := m.Made(c.Token)
	leaders := c.Verb == Advance || c.Verb == Wait || c.Verb == Watch
	switch {
	case leaders && inService && node.Role == protocol.Map:
		return nil
	case c.Token == "" || len(c.Token) > maxTokenBytes || repeated:
		return errors.New("a command needs a token that has not been used")
	case c.Verb == Claim && inService:
		return nil
	case c.Verb == Claim || leaders || c.Caller.Role != protocol.Operator:
		return fmt.Errorf("%s %q may not give the command %q", c.Caller.Role, c.Caller.Name, c.Verb)
	case !m.Admits(c.Caller.Role, c.Caller.Name, c.Caller.Serial):
		return errors.New("use an operator's credential that has not been revoked")
	}
	return nil
}

func (c Command) carryOut(m *Map) (err error) {
	switch reports := c.Facts.Reports; c.Verb {
	case Add:
		if err := cmp.Or(c.checkNew(m), c.checkFree(m)); err != nil {
			return err
		}
		_, err = m.Add(c.Endpoints)
	case Remove:
		switch c.Role {
		case protocol.Shard:
			_, err = m.DrainShard(c.Group, reports)
		case protocol.Validator, protocol.Checker:
			_, err = m.removeEverywhere(c.Role, c.Group, reports)
		default:
			err = errors.New("only shards and validators can be removed, and spare checkers")
		}
	case Move:
		if err := c.checkFree(m); err != nil {
			return err
		}
		_, err = m.Move(c.Endpoints, reports)
	case CallOff:
		_, err = m.CallOff(c.Job, c.Facts)
	case Accept, List, Revoke:
		err = c.changeCredentials(m)
	case Limit:
		err = m.Limit(c.Provider, c.Amount)
	case Finalise:
		err = m.finalise(c.Level, c.Without, c.Facts)
	case LimitDust:
		err = m.LimitDust(c.Provider, c.Amount)
	case Publish:
		err = m.Publish(c.Provider, c.Addresses)
	case Retain:
		err = m.retain(c.Seconds, min(c.At, c.Facts.Now.Unix())) // so one clock that is ahead deletes nothing early
	case ExpectIssuer:
		m.Topology.Issuer, err = c.Issuer, c.Issuer.Check()
		m.dateIssuer(protocol.IssuerDate{Overrules: c.Overrules, Changed: c.IssuerChanged})
	case UseCoinKey:
		err = m.useCoinKey(c.Amount, reports)
	case Wait:
		err = m.countDown(c.Job, c.Seconds)
	case Watch:
		err = m.watch(c.Backups, c.After)
	case Claim:
		node, _, _ := protocol.HolderOf(c.Caller.Serial)
		m.ClaimFounding(node, c.Token)
	case Advance:
		if c.After+1 != m.Version {
			return errors.New("the facts were gathered for another version")
		}
		m.advanceJobs(c.Facts)
	default:
		err = fmt.Errorf("%q is not a command", c.Verb)
	}
	return err
}

// checkNew requires the nodes of the next groups of one role.
func (c Command) checkNew(m *Map) error {
	nodes := sorted(c.Endpoints)
	if len(nodes) == 0 || nodes[0].Role == protocol.Map {
		return errors.New("name new validators, checkers, coordinators or shards")
	}
	role, groups := nodes[0].Role, len(nodes)/protocol.Sites
	next, err := m.NewNodes(role, groups)
	switch {
	case err != nil:
		return err
	case !slices.Equal(nodes, next):
		return fmt.Errorf("the next node to add is %s, perhaps because another change came first: run the command again", next[0])
	case role == protocol.Shard && len(m.Topology.Goal.Shards)+groups > m.Ranges:
		return fmt.Errorf("genesis cut the coins into %d ranges, so there is no use for more shards than that", m.Ranges)
	}
	return nil
}

// checkFree requires addresses that no other process has, or is about to have.
func (c Command) checkFree(m *Map) error {
	users := addresses{}
	for _, known := range []map[protocol.Node]Endpoint{m.Nodes, m.Arriving()} {
		for _, node := range sorted(known) {
			_ = users.take(node, known[node]) // a node that is starting is in both
		}
	}
	for _, node := range sorted(c.Endpoints) {
		if err := users.take(node, c.Endpoints[node]); err != nil {
			return err
		}
	}
	return CheckSites(c.Endpoints, m.Nodes, m.Arriving())
}

func lastOf[T any](list []T, n int) []T { return list[max(len(list)-n, 0):] }
