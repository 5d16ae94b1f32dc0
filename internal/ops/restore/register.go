package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/store"
)

// Two builds of one ledger could both settle, so only one may ever be fetched. A register lists the builds, and gives each one fate for
// good: it is fetched, or it is dropped to make way for the next. Every write fails if its name is taken, so no race or kill
// breaks that. There is one register in offline/, which two stores share, and one in the store, which two copies of offline/ share.
type register struct {
	store.Store
	where string
}

const (
	buildsFolder   = backup.BuildsFolder
	foundersFolder = "founders"
	entrySuffix    = backup.BuildSuffix

	fetched, dropped = "fetched", "dropped"
)

// A listing is one build in a register.
type listing struct {
	Build    string     `json:"build"`
	Replaces string     `json:"replaces"` // the build whose ledger it restores, or none for that of genesis
	Version  uint64     `json:"version"`  // of its first map
	Object   backup.Ref `json:"object"`   // its [build], in the store

	number int
	fate   string
}

func (l *listing) name() string     { return fmt.Sprintf("%s/%06d%s", buildsFolder, l.number, entrySuffix) }
func (l *listing) fateName() string { return fmt.Sprintf("%s/%06d.fate", buildsFolder, l.number) }

// list returns the builds, oldest first.
func (r register) list(ctx context.Context) (all []listing, _ error) {
	names, err := r.List(ctx, buildsFolder)
	if err != nil {
		return nil, fmt.Errorf("listing the builds in %s: %w", r.where, err)
	}
	last := 0
	for _, name := range names {
		if number := 0; strings.HasSuffix(name, entrySuffix) || strings.HasSuffix(name, ".fate") {
			fmt.Sscanf(name, buildsFolder+"/%d", &number)
			last = max(last, number)
		}
	}
	for number := 1; number <= last; number++ {
		l := listing{number: number}
		text, err := r.Get(ctx, l.name())
		if err == nil {
			err = json.Unmarshal(text, &l)
		}
		if err != nil {
			return nil, fmt.Errorf("%s in %s cannot be read (%w): put back a copy of it", l.name(), r.where, err)
		}
		switch fate, err := r.Get(ctx, l.fateName()); {
		case err == nil && string(fate) == dropped:
			l.fate = dropped
		case err == nil || errors.Is(err, fs.ErrNotExist) && number < last: // in doubt
			l.fate = fetched
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
		all = append(all, l)
	}
	return all, nil
}

// allows returns the builds, or an error if one of that ledger has been fetched.
func (r register) allows(ctx context.Context, replaces string) ([]listing, error) {
	all, err := r.list(ctx)
	for _, l := range all {
		if l.Replaces == replaces && l.fate == fetched {
			return all, fmt.Errorf("%w: %s says that build %s has been fetched. A second could spend every coin again. "+
				"To restore that cluster, name the store of its own backup, or if it never had one, give --from-build", ErrRestored, r.where, l.Build)
		}
	}
	return all, err
}

// ErrRestored says that another cluster has taken this ledger over.
var ErrRestored = errors.New("this ledger has been restored already")

// add drops the last build, unless it has a fate, and lists another.
func (r register) add(ctx context.Context, l listing) error {
	all, err := r.allows(ctx, l.Replaces)
	if err != nil {
		return err
	}
	won := true
	if l.number = len(all) + 1; l.number > 1 && all[len(all)-1].fate == "" {
		won, err = r.putOnce(ctx, all[len(all)-1].fateName(), []byte(dropped))
	}
	if text, _ := json.Marshal(l); won {
		won, err = r.putOnce(ctx, l.name(), text)
	}
	if err == nil && !won {
		err = fmt.Errorf("someone else is building or fetching with %s: agree on one restore, and then run the command again", r.where)
	}
	return err
}

// take makes a build's fate that it is fetched.
func (r register) take(ctx context.Context, build string) error {
	all, err := r.list(ctx)
	if err != nil {
		return err
	}
	won := len(all) > 0 && all[len(all)-1].Build == build
	if won {
		won, err = r.putOnce(ctx, all[len(all)-1].fateName(), []byte(fetched))
	}
	if err == nil && !won {
		err = fmt.Errorf("build %s is not the last that %s lists: run `kestrel restore build` again, or name the store that it last ran with", build, r.where)
	}
	return err
}

// putOnce reports whether a name has some content, which it is given unless it has any.
func (r register) putOnce(ctx context.Context, name string, content []byte) (has bool, _ error) {
	has, err := store.PutOnce(ctx, r, name, content)
	if err != nil {
		return false, fmt.Errorf("writing %s in %s: %w", name, r.where, err)
	}
	return has, nil
}
