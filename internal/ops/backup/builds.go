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
	listings, err := r.Store.List(ctx, BuildsFolder)
	if err != nil {
		return nil, err
	}
	used := map[string]bool{}
	for _, name := range listings {
		if strings.HasSuffix(name, BuildSuffix) {
			if err := r.addBuild(ctx, name, used); err != nil && !isDamage(err) {
				return nil, err
			}
		}
	}
	return used, nil
}

func (r Reader) addBuild(ctx context.Context, name string, used map[string]bool) error {
	var listing struct{ Object Ref }
	var build struct{ Groups map[Group][]File }
	text, err := r.get(ctx, name)
	if err != nil {
		return err
	} else if json.Unmarshal(text, &listing) != nil {
		return fmt.Errorf("%s cannot be parsed: put back a copy of it", name)
	}
	used[listing.Object.String()] = true
	if text, err = r.object(ctx, listing.Object); err != nil {
		return err
	} else if err := json.Unmarshal(text, &build); err != nil {
		return err
	}
	files := slices.Concat(slices.Collect(maps.Values(build.Groups))...)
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
