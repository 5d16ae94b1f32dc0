package roles

import (
	"errors"
	"fmt"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A Replayed is the state that a replica's files lead to.
type Replayed struct {
	replica.Replayed
	Digest uint64
	Report health.Report   // the machine's part of it
	Map    *clustermap.Map // if it is a replica of the map
}

// Replay is [replica.Replay] for the machine of a node's role.
func Replay(dir *storage.ReadOnlyDir, cfg Config) (r Replayed, err error) {
	defer func() {
		cause := recover() // which is how a machine stops at an entry that it does not know
		if stop, _ := cause.(error); errors.Is(stop, wire.ErrVersion) {
			err = stop
		} else if cause != nil {
			panic(cause)
		}
	}()
	role, config := roleOf(nil, dir, cfg), cfg.replica()
	config.Load = func(cp storage.Checkpoint) (replica.Machine, error) { return role.Open(cp) }
	loaded, entries, err := replica.Replay(dir, config)
	if err != nil {
		return r, err
	}
	defer loaded.Close()
	machine := loaded.(server.Machine)
	r = Replayed{Replayed: entries, Digest: machine.Digest()}
	if m, isMap := machine.(*clustermap.Machine); isMap {
		r.Map = m.Map()
	}
	if machine.Describe(&r.Report); r.Report.RefusedEntries > 0 {
		return r, fmt.Errorf("this program refuses %d entries of the log, which fail their check", r.Report.RefusedEntries)
	}
	effects := machine.Step(statemachine.Clock{})
	return r, errors.Join(effects.Broken, effects.Wrong)
}
