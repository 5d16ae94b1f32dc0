package kv

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"

	bolt "go.etcd.io/bbolt"
)

// Putting a row in its place costs a page or more, and a busy store has more rows than its disk takes pages. So a commit
// sweeps only so many into place. If any are left over, it appends its writes to the store's log, and they wait in memory.
// There they are the backlog, in which rows are overwritten or deleted before they cost a page, and neighbours share one.
//
// The backlog is two layers. Updates go to the active one, while the frozen one is swept in order of its keys. Once that is done,
// its part of the log is dropped. So replaying the log over the rows in place always gives the latest state.
var (
	// sweepRows is what every commit sweeps at least, which takes a few milliseconds. Tests lower it.
	sweepRows = 2048
	// maxBacklogRows bounds the backlog's memory, and the time to open a store after a crash. Beyond it, commits sweep more than they add.
	maxBacklogRows = 800_000
)

const (
	// sectionRows is what a sweep counts for each section that it changes, besides the rows, since that costs a page.
	sectionRows = 15
	// sharedSections is how many sections a sweep must change for it to use every core.
	sharedSections = 64
	// dataFill is how full bbolt leaves a page that it splits. Most of a wallet's rows come after their neighbours.
	dataFill = 0.75
	// logMark begins the key of each of the log's records, and of no row.
	logMark = 0
)

var recentBucket = []byte("recent") // the log: records like a mirror's, sealed like rows

type layer struct {
	rows  *tables
	newer *layer // the one that became active after it, which db.mu guards

	// These are set once it is frozen, and guarded by the token.
	version uint64 // of the last commit whose writes it has
	logEnd  logPlace
	next    string // the first key that has not been swept
	swept   int
}

func newLayer() *layer { return &layer{rows: newTables()} }

// replay adds the pairs of a record.
func (l *layer) replay(record []byte) {
	for key, value := range decodePairs(record) {
		if len(value) == 0 {
			value = nil
		}
		l.rows.put(string(key), row{value: value})
	}
}

// A logPlace names a record of the log, and sums up the nonces of all so far.
type logPlace struct {
	Number uint64
	Sum    sum
}

func (p logPlace) nextKey() []byte { return append([]byte{logMark}, recordKey(p.Number+1)...) }

func (p logPlace) after(sealed []byte) logPlace {
	whole := sha256.Sum256(slices.Concat(p.Sum[:], sealed[:nonceBytes]))
	return logPlace{p.Number + 1, sum(whole[:len(sum{})])}
}

// readLog passes on each record that a state names. Do not act on them unless it returns.
func (db *DB) readLog(tx *bolt.Tx, s state, take func(record []byte)) {
	at := s.LogStart
	for at.Number < s.LogEnd.Number {
		sealed := bytes.Clone(bucketIn(tx, recentBucket).get(at.nextKey()))
		record, _, ok := db.keys.unsealRow(at.nextKey(), sealed)
		require(ok, "one of its latest changes cannot be read")
		take(record)
		at = at.after(sealed)
	}
	require(at == s.LogEnd, "one of its latest changes is another copy's")
}

// freeze makes the active layer the one to sweep, unless there is one. The caller holds the token and db.mu.
func (db *DB) freeze() {
	if db.frozen == nil {
		db.frozen, db.active = db.active, newLayer()
		db.frozen.version, db.frozen.newer = db.state.Version+1, db.active
	}
}

// backlog counts the rows that are not in place. The caller holds the token and db.mu.
func (db *DB) backlog() int {
	if db.frozen == nil {
		return db.active.rows.Len()
	}
	return db.active.rows.Len() + db.frozen.rows.Len() - db.frozen.swept
}

// sweepFor returns how much a commit of so many writes must sweep. It rises with the backlog, so that commits stay short
// and even, and a busy store settles at a backlog in which enough rows share a page. The caller holds the token and db.mu.
func (db *DB) sweepFor(writes int) int {
	full := float64(db.backlog()) / float64(maxBacklogRows)
	return sweepRows + int(float64(writes)*(1+sectionRows)*min(full*full, 2))
}

// absorb makes a transaction hold some new records, whose rows are in the backlog. It sweeps about so much: see [sectionRows].
func (db *DB) absorb(inner *bolt.Tx, records [][]byte, most int) error {
	frozen, s := db.frozen, &db.state
	if err := db.sweep(inner, most); err != nil {
		return err
	}
	log := bucketIn(inner, recentBucket).fillTo(1)
	hasRecords := frozen.version == s.Version+1
	if !hasRecords || !frozen.isSwept() {
		for _, record := range records {
			sealed := db.keys.sealRow(s.LogEnd.nextKey(), record, s.Version+1)
			log.set(s.LogEnd.nextKey(), sealed)
			s.LogEnd = s.LogEnd.after(sealed)
		}
	}
	if hasRecords {
		frozen.logEnd = s.LogEnd
	}
	if frozen.isSwept() {
		for at := s.LogStart; at.Number < frozen.logEnd.Number; at.Number++ {
			log.set(at.nextKey(), nil)
		}
		s.LogStart = frozen.logEnd
	}
	return nil
}

func (l *layer) isSwept() bool { return l.swept == l.rows.Len() }

// absorbAll sweeps one whole layer. No update may be under way.
func (db *DB) absorbAll(inner *bolt.Tx) error {
	db.mu.Lock()
	db.freeze()
	db.mu.Unlock()
	return db.absorb(inner, nil, math.MaxInt)
}

// An edit is a row on its way to its place.
type edit struct {
	key           string
	value, sealed []byte
}

// A rewrite is the edits of one section, and then the sections that replace it.
type rewrite struct {
	span
	edits      []edit
	result     []branch
	reshelving // in a store that hides its keys
}

// sweep puts the frozen layer's next rows in their places, and leaves the new root in db.nextRoot.
func (db *DB) sweep(inner *bolt.Tx, most int) error {
	frozen, t := db.frozen, db.treeIn(inner)
	edits, rewrites := t.plan(db.nextRoot, frozen, most)
	if frozen.swept += len(edits); len(edits) == 0 {
		return nil
	}
	frozen.next = edits[len(edits)-1].key + "\x00"
	root := span{branch: db.nextRoot}
	if err := db.hashSections(t, rewrites, frozen.version); err != nil {
		return err
	}
	t.file(db.state.Tree, rewrites, bucketIn(inner, spareBucket))
	db.nextRoot = t.saveRoot(db.state.Tree, t.rebuild(db.state.Tree, root, edits, &rewrites))
	return nil
}

// file changes bbolt's rows as some rewrites say.
func (t tree) file(saved *savedTree, rewrites []rewrite, spares bucket) {
	data := t.data.fillTo(dataFill)
	set := func(key, filed, sealed []byte) {
		if data.set(filed, sealed); key[0] == Precious {
			spares.fillTo(dataFill).set(filed, sealed) // which only [Salvage] reads, so that no one lost page loses the row
		}
	}
	for _, r := range rewrites {
		if t.names != nil {
			t.reshelve(saved, r, set)
			continue
		}
		for _, e := range r.edits {
			key := []byte(e.key)
			set(key, key, e.sealed)
		}
	}
}

// share calls visit for each of a node's children, with the edits that fall in it.
func (n node) share(parent span, edits []edit, visit func(span, []edit)) {
	for i := range n {
		child, count := n.child(i, parent), 0
		if len(edits) > 0 && child.holds(edits[0].key) {
			count = sort.Search(len(edits), func(j int) bool { return !child.holds(edits[j].key) })
		}
		visit(child, edits[:count])
		edits = edits[count:]
	}
}

// plan returns a frozen layer's next rows, and a rewrite for each section that they fall in, in order.
func (t tree) plan(root branch, frozen *layer, most int) (edits []edit, rewrites []rewrite) {
	first := 0                                                         // of the last section's edits
	edits = make([]edit, 0, min(most, frozen.rows.Len()-frozen.swept)) // the rewrites share it, so it must not move
	for key, r := range frozen.rows.from(frozen.next) {
		if len(edits)+len(rewrites)*sectionRows >= most {
			break
		}
		if len(rewrites) == 0 || !rewrites[len(rewrites)-1].holds(key) {
			rewrites, first = append(rewrites, rewrite{span: t.find(root, key)}), len(edits)
		}
		edits = append(edits, edit{key: key, value: r.value})
		rewrites[len(rewrites)-1].edits = edits[first:]
	}
	return edits, rewrites
}

// rebuild returns the branches that replace one. It uses up the rewrites in the order of [tree.plan].
func (t tree) rebuild(saved *savedTree, s span, edits []edit, rewrites *[]rewrite) (branches []branch) {
	if s.link == nil {
		branches, *rewrites = (*rewrites)[0].result, (*rewrites)[1:]
		return branches
	}
	n := t.node(s.branch)
	branches = make([]branch, 0, len(n)+2)
	n.share(s, edits, func(child span, edits []edit) {
		if len(edits) == 0 {
			branches = append(branches, child.branch)
		} else {
			branches = append(branches, t.rebuild(saved, child, edits, rewrites)...)
		}
	})
	return t.saveNodes(saved, s.low, s.link.number, branches)
}

// hashSections seals the edits and works out each rewrite's result. The transaction must not have changed any row yet.
func (db *DB) hashSections(t tree, rewrites []rewrite, version uint64) error {
	run := func(t tree, some []rewrite) {
		var old section
		var merged []sealedRow
		for i := range some {
			t.read(some[i].span, &old)
			merged = db.merge(merged[:0], old.rows, some[i].edits, version)
			some[i].result = cutSections(some[i].low, merged)
			if t.names != nil {
				some[i].reshelving = planReshelving(old.rows, merged)
			}
		}
	}
	if len(rewrites) < sharedSections {
		run(t, rewrites)
		return nil
	}
	cores := runtime.GOMAXPROCS(0)
	errs := make([]error, len(rewrites))
	var workers sync.WaitGroup
	for from, some := range evenly(rewrites, (len(rewrites)+cores-1)/cores) {
		workers.Go(func() {
			errs[from] = db.store.view(func(tx *bolt.Tx) error {
				run(db.treeIn(tx), some)
				return nil
			})
		})
	}
	workers.Wait()
	return errors.Join(errs...)
}

// merge seals some edits, and appends the rows of a section as they leave it.
func (db *DB) merge(merged, old []sealedRow, edits []edit, version uint64) []sealedRow {
	for i := range edits {
		e, key := &edits[i], []byte(edits[i].key)
		for ; len(old) > 0 && string(old[0].key) <= e.key; old = old[1:] {
			if string(old[0].key) < e.key {
				merged = append(merged, old[0])
			}
		}
		if e.value != nil {
			e.sealed = db.keys.sealRow(key, e.value, version)
			merged = append(merged, splitSealed(key, e.sealed))
		}
	}
	return append(merged, old...)
}
