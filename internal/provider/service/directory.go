package service

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"kestrel.example/kestrel/client"
)

const (
	// A listing is asked for again in the background once it is listingAge old, and is not used once it is longestListingAge old.
	// So those are how long a revocation may take to reach a busy service, and an idle one.
	listingAge, longestListingAge = 5 * time.Second, time.Minute
	// A listing that lacks what a caller needs is believed only for leastListingAge.
	leastListingAge = time.Second
	listingTimeout  = 5 * time.Second
	// maxListings bounds those that are remembered. When there are more, all are forgotten.
	maxListings = 16_384
)

// A Directory is what a service needs of a [client.Client] to find other providers.
type Directory interface {
	Directory(ctx context.Context, provider string) (client.Listing, error)
}

// listings remembers what the directory has said, so that no payment and no delivery waits for it.
type listings struct {
	source Directory
	asking singleflight.Group

	mu    sync.Mutex
	known map[string]listing
}

type listing struct {
	client.Listing
	asked time.Time
}

func (l *listings) find(ctx context.Context, name string, isEnough func(client.Listing) bool) (client.Listing, error) {
	l.mu.Lock()
	known := l.known[name]
	l.mu.Unlock()
	age := time.Since(known.asked)
	if age < leastListingAge || age < listingAge && isEnough(known.Listing) {
		return known.Listing, nil
	}
	answer := l.asking.DoChan(name, func() (any, error) { return l.ask(name) })
	if age < longestListingAge && isEnough(known.Listing) {
		return known.Listing, nil
	}
	select {
	case got := <-answer:
		return got.Val.(client.Listing), got.Err
	case <-ctx.Done():
		return client.Listing{}, ctx.Err()
	}
}

func (l *listings) ask(name string) (client.Listing, error) {
	ctx, cancel := context.WithTimeout(context.Background(), listingTimeout)
	defer cancel()
	began := time.Now()
	found, err := l.source.Directory(ctx, name)
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.known == nil || len(l.known) >= maxListings {
			l.known = make(map[string]listing)
		}
		l.known[name] = listing{found, began}
	}
	return found, err
}

// addressesOf returns none for a provider that has no credential left, since it could not prove itself at any.
func (l *listings) addressesOf(ctx context.Context, name string) ([]string, error) {
	isOpen := func(found client.Listing) bool { return len(found.Addresses) > 0 && len(found.Serials) > 0 }
	found, err := l.find(ctx, name, isOpen)
	if !isOpen(found) {
		return nil, err
	}
	return found.Addresses, nil
}

func (l *listings) takesReceipts(ctx context.Context, name string) (bool, error) {
	addresses, err := l.addressesOf(ctx, name)
	return len(addresses) > 0, err
}

// checkSerial fails unless the cluster accepts one of a provider's credentials.
func (l *listings) checkSerial(ctx context.Context, name, serial string) error {
	has := func(found client.Listing) bool { return slices.Contains(found.Serials, serial) }
	found, err := l.find(ctx, name, has)
	if err == nil && !has(found) {
		return fmt.Errorf("credential %s of provider %q is revoked, or is not in the directory", serial, name)
	}
	return err
}
