package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Package restore lists each build in an object of BuildsFolder whose name ends with BuildSuffix.
const (
	BuildsFolder = "builds"
	BuildSuffix  = ".json"
)

// usedByBuilds returns the names of the objects that the listed builds use. A build shares files with its base, which need not be the newest.
// Whatever only a damaged object leads to is left out, since no fetch could find it either.
func (r Reader) usedByBuilds(ctx context.Context) (map[string]bool, error) {
	listings, err := r.listings(ctx)
	if err != nil {
		return nil, err
	}
	used := map[string]bool{}
	for _, name := range listings {
		if err := r.addBuild(ctx, name, used); err != nil && !isDamage(err) {
			return nil, err
		}
	}
	return used, nil
}

// listings returns the names of those of the builds, oldest first.
func (r Reader) listings(ctx context.Context) ([]string, error) {
	names, err := r.Store.List(ctx, BuildsFolder)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, BuildSuffix) }), err
}

// build returns the object that a listing names, and the files of all its groups.
func (r Reader) build(ctx context.Context, name string) (Ref, []File, error) {
	var listing struct{ Object Ref }
	var build struct{ Groups map[Group][]File }
	text, err := r.get(ctx, name)
	if err != nil {
		return Ref{}, nil, err
	} else if json.Unmarshal(text, &listing) != nil {
		return Ref{}, nil, fmt.Errorf("%s cannot be parsed: put back a copy of it", name)
	}
	if text, err = r.object(ctx, listing.Object); err == nil {
		err = json.Unmarshal(text, &build)
	}
	return listing.Object, slices.Concat(slices.Collect(maps.Values(build.Groups))...), err
}

func (r Reader) addBuild(ctx context.Context, name string, used map[string]bool) error {
	object, files, err := r.build(ctx, name)
	if used[object.String()] = true; err != nil {
		return err
	}
	for _, file := range files {
		used[file.Pieces.String()] = true
	}
	for pieces, err := range inOrder(len(files), recordsAhead, func(i int) ([]Ref, error) { return r.pieces(ctx, files[i]) }) {
		if err != nil && !isDamage(err) {
			return err
		}
		for _, piece := range pieces {
			used[piece.String()] = true
		}
	}
	return nil
}
