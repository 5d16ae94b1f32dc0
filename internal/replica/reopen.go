package replica

// A reopening changes the disk under a running replica. It waits until the log is
// written and all other work has ended, and then starts from the disk as Open does.
type reopening struct {
	change func() error
	begun  bool
}

// start takes up a disk that has just been opened.
func (r *Replica) start(d *disk) {
	if d.manifest.id != r.manifest.id {
		r.beginLife(d)
	}
	now, last := r.env.Now(), d.tail.Last().Index
	r.opened = opened{
		manifest: d.manifest,
		log:      d.log,
		hard:     d.hard,
		tail:     newTail(d.tail, d.hard, d.manifest.members),
		writer:   writer{durable: d.hard, durableIndex: last, handed: last},
		members:  d.manifest.members,
		applied:  d.manifest.at,
		election: election{opensAt: now},
		transfer: transfer{atLeast: max(r.transfer.atLeast, d.manifest.at.Index), stake: r.transfer.stake, progressAt: now, lastRound: never},
		download: download{source: d.manifest.source},
		saver:    newSaver(r.cfg),
		scrub:    scrub{dueAt: now + r.cfg.Limits.ScrubRest},
	}
	r.logBase, _ = d.log.Bounds()
	r.raft = newRaft(d.manifest.id, r.tail, r.cfg)
	r.drain()
	r.news = true
	if !d.manifest.dropped {
		r.load()
	}
}

// reopen withdraws the machine at once. The change runs off the loop.
func (r *Replica) reopen(change func() error) {
	r.stopProposals()
	if machine := r.machine; machine != nil {
		r.machine = nil
		r.unclaimed.Store(&machine)
		r.cfg.Loaded(nil)
	}
	r.reopening = &reopening{change: change}
}

// replaceManifest reopens the disk with another checkpoint, or with none.
func (r *Replica) replaceManifest(m manifest) {
	m.original = !r.recovery.barred
	r.reopen(func() error { return m.write(r.dir) })
}

// rebuild gives up this identity, as if the disk had been found damaged at the start.
func (r *Replica) rebuild(why string) {
	r.cfg.Log.Error("rebuilding this replica under a new identity", "why", why)
	fresh := newID(r.env.Random(), r.cfg.Self.Site)
	r.reopen(func() error { return formatAsNew(r.dir, r.cfg, fresh) })
}

func (r *Replica) tendReopening() {
	if r.stopped || r.reopening.begun {
		return
	}
	if r.write(); r.jobs > 0 {
		return
	}
	r.reopening.begun = true
	r.closeUnclaimed()
	r.log.Close()
	change, fresh := r.reopening.change, newID(r.env.Random(), r.cfg.Self.Site)
	var d *disk
	r.spawn(func() (err error) {
		if err = change(); err == nil {
			d, err = openDisk(r.dir, r.cfg, fresh)
		}
		return err
	}, func() {
		r.reopening = nil
		r.start(d)
	})
}

func (r *Replica) closeUnclaimed() {
	if machine := r.unclaimed.Swap(nil); machine != nil {
		(*machine).Close()
	}
}
