package kv

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
)

// An update runs on its caller's goroutine, and its writes are visible to later transactions at once. They join a group, which
// one of its callers then commits for all. No transaction returns before everything that it can have seen is saved.

// A group is the updates that share a commit.
type group struct {
	number uint64
	adding sync.Mutex // guards writes while the group is open
	writes []edit
	led    atomic.Bool // some caller has undertaken to commit it
	quiet  bool        // see [DB.Convert]
	done   chan struct{}
	err    error // set before done is closed
}

func later(a, b *group) *group {
	if a == nil || b != nil && b.number > a.number {
		return b
	}
	return a
}

// A part is the rows that one name stands for, such as an owner's. What those are is up to the caller.
type part struct {
	sync.Mutex
	name  partName
	users int    // guarded by its partSet
	last  *group // the latest that wrote to it
}

// Locks are taken in this order: a first part, db.running, db.alone, second parts. So no name, whoever chooses it, may lead to both kinds.
type partName struct {
	text     string
	isSecond bool
}

// A partSet has some of the parts that are in use. There are many sets, so that few transactions meet at one lock.
type partSet struct {
	sync.Mutex
	parts map[partName]*part
}

func (db *DB) setOf(name partName) *partSet {
	return &db.parts[maphash.String(hashSeed, name.text)%uint64(len(db.parts))]
}

func (db *DB) usePart(name partName) *part {
	set := db.setOf(name)
	set.Lock()
	defer set.Unlock()
	p := set.parts[name]
	if p == nil {
		if p = (&part{name: name}); set.parts == nil {
			set.parts = make(map[partName]*part)
		}
		set.parts[name] = p
	}
	p.users++
	return p
}

func (db *DB) leavePart(p *part) {
	set := db.setOf(p.name)
	set.Lock()
	defer set.Unlock()
	if p.users--; p.users == 0 {
		delete(set.parts, p.name)
	}
}

// Also locks a second part for the rest of an update, which must not have read it, and must then write to it. No first part may stand for its rows.
func (t *Tx) Also(text string) {
	if name := (partName{text, true}); !t.isAlone && !slices.ContainsFunc(t.others, func(p *part) bool { return p.name == name }) {
		p := t.db.usePart(name)
		p.Lock()
		t.others = append(t.others, p)
		t.db.mu.RLock()
		defer t.db.mu.RUnlock()
		for ; t.newest.newer != nil; t.newest = t.newest.newer { // the part may have changed since the transaction began
			t.layers = slices.Insert(t.layers, 0, t.newest.newer.rows)
		}
	}
}

var errNotAlone = errors.New("the update must run alone")

// Alone lets an update use every row. If others may be running, it abandons the update, which is then run again by itself.
func (t *Tx) Alone() {
	if !t.isAlone {
		panic(errNotAlone)
	}
}

// Update runs change once, alone, and saves what it wrote unless it fails. After any
// error but [ErrUncertain], nothing was saved or ever will be.
func (db *DB) Update(change func(*Tx) error) error {
	db.alone.Lock()
	g, err := db.run(true, true, change)
	db.lastAlone = later(db.lastAlone, g)
	g = db.last.Load()
	db.alone.Unlock()
	return cmp.Or(db.await(g), err) // even a refusal may rest on a write that was not saved
}

// Convert is [DB.Update] for a change of format, before any other update. Trying it on a copy makes no other copy count as old.
func (db *DB) Convert(change func(*Tx) error) error {
	db.open.quiet = true
	defer func() { db.open.quiet = false }()
	return db.Update(change)
}

// UpdatePart is [DB.Update] for a change that uses only the rows of one part. Those of different parts run side by side.
func (db *DB) UpdatePart(name string, change func(*Tx) error) error {
	err := db.inPart(name, true, change)
	if err == errNotAlone {
		return db.Update(change)
	}
	return err
}

// ViewPart is [DB.View] for a short read of one part. It costs less, but holds up that part's updates.
func (db *DB) ViewPart(name string, read func(*Tx) error) error { return db.inPart(name, false, read) }

func (db *DB) inPart(name string, writes bool, do func(*Tx) error) error {
	p := db.usePart(partName{name, false})
	defer db.leavePart(p) // only after the wait, so that the next user finds p.last
	p.Lock()
	db.unstarted.Add(1)
	db.running <- struct{}{}
	db.unstarted.Add(-1)
	db.alone.RLock()
	g, err := db.run(false, writes, do)
	p.last = later(p.last, g)
	g = later(p.last, db.lastAlone)
	db.alone.RUnlock()
	<-db.running
	p.Unlock()
	return cmp.Or(db.await(g), err)
}

// maxAwaiting is half a second of updates at 10,000 payments a second.
const maxAwaiting = 10_000

// IsBusy reports whether enough transactions are waiting to keep the cores or the disk at work, so that more would only wait too.
func (db *DB) IsBusy() bool {
	return int(db.unstarted.Load()) > 4*cap(db.running) || db.awaiting.Load() > maxAwaiting
}

// View runs read on the state as it is when the call begins. Updates go on meanwhile.
func (db *DB) View(read func(*Tx) error) error {
	var seen *group
	err := db.transact(func(t *Tx) {
		t.layers[0], seen = t.layers[0].snapshot(), db.last.Load()
	}, read)
	return cmp.Or(db.await(seen), err)
}

// run returns the group that a transaction's writes have joined, if any.
func (db *DB) run(alone, writes bool, do func(*Tx) error) (joined *group, err error) {
	err = db.transact(nil, func(t *Tx) (err error) {
		defer t.unlockOthers() // before bbolt's transaction ends, which may wait for bbolt's locks
		defer func() {
			if cause := recover(); cause == errNotAlone {
				err = errNotAlone
			} else if cause != nil {
				if err = (stopped{db.store.damage(cause)}); writes {
					db.stop(err)
				}
			}
		}()
		if t.isAlone = alone; !writes {
			return do(t)
		}
		if err := db.refusal(); err != nil {
			return err
		}
		if err := do(t); err != nil {
			return err
		}
		joined, err = db.join(t)
		return err
	})
	return joined, err
}

func (t *Tx) unlockOthers() {
	for _, p := range t.others {
		p.Unlock()
		t.db.leavePart(p)
	}
	t.others = nil
}

// transact gives do the backlog and the commit of the file that goes with it. If atStart is set, it runs under db.mu.
func (db *DB) transact(atStart func(*Tx), do func(*Tx) error) error {
	lock := db.mu.RLocker()
	if atStart != nil {
		lock = &db.mu
	}
	for began := false; ; {
		db.mu.RLock()
		oldest := db.previous.commit
		db.mu.RUnlock()
		var result error
		err := db.store.view(func(inner *bolt.Tx) error {
			if inner.ID() < oldest {
				return db.store.errReplaced()
			}
			t := &Tx{db: db, tree: db.treeIn(inner)}
			lock.Lock()
			if began = db.place(t, inner.ID()); began && atStart != nil {
				atStart(t)
			}
			unsaved := db.unsaved
			lock.Unlock()
			if began && unsaved == nil {
				defer t.keepSection(nil)
				result = do(t)
			}
			return unsaved
		})
		if err != nil {
			return stopped{err}
		} else if began {
			return result
		}
	}
}

// A version is the root of the tree from one of bbolt's commits on.
type version struct {
	commit int
	root   branch
}

// place gives a transaction its root and layers. It fails if its commit is no longer the latest, and so may lack rows that have left the backlog.
func (db *DB) place(t *Tx, commit int) bool {
	t.root, t.newest, t.layers = db.current.root, db.active, append(t.layers, db.active.rows)
	if commit < db.current.commit {
		t.root = db.previous.root
	}
	if db.frozen != nil {
		t.layers = append(t.layers, db.frozen.rows)
	}
	return commit >= db.previous.commit
}

// join adds a transaction's writes to the backlog and the open group. Those of different parts join side by side.
// Whoever closes a group or copies a layer holds db.mu for writing, and so finds every transaction whole.
func (db *DB) join(t *Tx) (*group, error) {
	if !t.HasWritten() {
		return nil, nil
	}
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.broken != nil {
		return nil, stopped{db.broken}
	}
	g, writes := db.open, make([]edit, 0, t.own.Len())
	t.own.Scan(func(key string, r row) bool {
		if writes = append(writes, edit{key: key, value: r.value}); r.shared {
			db.active.rows.put(key, r)
		}
		return true
	})
	g.adding.Lock()
	g.writes = append(g.writes, writes...)
	g.adding.Unlock()
	db.last.Store(g)
	t.unlockOthers() // for which every owner waits; the next to lock one joins this group after us, or a later one
	t.own.Scan(func(key string, r row) bool {
		if !r.shared {
			db.active.rows.put(key, r)
		}
		return true
	})
	return g, nil
}

// await returns once a group, which may be nil, has been committed by this caller or another, and the store is still its log's writer.
func (db *DB) await(g *group) error {
	if g == nil {
		return db.awaitLease()
	}
	db.awaiting.Add(1)
	defer db.awaiting.Add(-1)
	if !g.led.Load() && !g.led.Swap(true) { // nobody else closes the group, so it is still the open one
		db.writing <- struct{}{}
		db.commitGroup()
		<-db.writing
	}
	if <-g.done; g.err != nil {
		return g.err
	} else if err := db.awaitLease(); err != nil { // the caller's writes, if it has any, are saved
		return fmt.Errorf("%w: %w", ErrUncertain, err)
	}
	return nil
}

func (db *DB) commitGroup() {
	defer db.watchCommit()()
	db.mu.Lock()
	g, err := db.open, db.broken
	db.open = &group{number: g.number + 1, writes: make([]edit, 0, len(g.writes)), done: make(chan struct{})}
	db.freeze()
	most := db.sweepFor(len(g.writes))
	db.mu.Unlock()

	began := false
	if err == nil {
		records := encodePairs(g.pairs)
		err = db.write(func(inner *bolt.Tx) error {
			if err := db.absorb(inner, records, most); err != nil {
				return err
			}
			began = true
			return db.commit(inner, records, g.quiet)
		})
	}
	if err == nil && !g.quiet {
		err = db.noteSeen(db.state.Position)
	}
	if err != nil {
		g.err = stopped{err}
		if began { // the store may now be behind the mirror, and only opening it again mends that
			g.err, err = stopped{fmt.Errorf("%w: %w", ErrUncertain, err)}, fmt.Errorf("an earlier write failed, so open the wallet again: %v", err)
		}
		db.mu.Lock()
		db.broken, db.unsaved = cmp.Or(db.broken, err), cmp.Or(db.unsaved, err)
		db.mu.Unlock()
	}
	g.writes = nil
	close(g.done)
}

// pairs yields each key that was written, once, with the last value that it was given. They come in order, so that a mirror's precious rows share records.
func (g *group) pairs(yield func(key, value []byte) bool) {
	order := make([]int, len(g.writes))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(strings.Compare(g.writes[a].key, g.writes[b].key), b-a) })
	for n, i := range order {
		if w := g.writes[i]; (n == 0 || g.writes[order[n-1]].key != w.key) && !yield([]byte(w.key), w.value) {
			return
		}
	}
}

func (db *DB) commit(inner *bolt.Tx, records [][]byte, quiet bool) error {
	if db.HasDatabase() {
		return db.commitToDatabase(inner, records)
	}
	if db.mirror == nil {
		return db.save(inner)
	}
	if err := db.mirror.append(&db.state.Position, records, head{}); err != nil {
		return fmt.Errorf("writing to the mirror: %w", err)
	}
	if quiet {
		db.state.Converted = db.state.Position.Number
	}
	return db.saveAfterMirror(inner)
}
