package planted

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
)

// A search runs one more seed at once for every so many that it has tried. So a long search
// gets many cores, and the seeds that are still running when it succeeds waste little.
const triedPerCore = 10

// failedSeeds tries so many seeds, from 1, until it has enough that fail with the bug and pass without it.
// It begins with those among them that are likely to.
func (t Trial) failedSeeds(ctx context.Context, sound, p *variant, enough, seeds int, flags []string, likely []uint64) ([]uint64, error) {
	order := slices.DeleteFunc(slices.Clone(likely), func(seed uint64) bool { return seed < 1 || seed > uint64(seeds) })
	for seed := range uint64(seeds) {
		order = append(order, seed+1)
	}
	return search(ctx, distinct(order), enough, func(ctx context.Context, seed uint64) (bool, error) {
		t.cores <- struct{}{}
		defer func() { <-t.cores }()
		if failed, err := p.simulate(ctx, seed, flags); !failed || err != nil {
			return false, err
		}
		anyway, err := sound.simulate(ctx, seed, flags)
		return !anyway, err
	})
}

// search returns enough seeds that catch a bug, or all that do. It ends at the first error.
func search(ctx context.Context, seeds []uint64, enough int, catches func(context.Context, uint64) (bool, error)) (found []uint64, err error) {
	type result struct {
		seed   uint64
		caught bool
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, begun, tried := make(chan result), 0, 0
	for ; tried < len(seeds) && len(found) < enough && err == nil; tried++ {
		for ; begun < len(seeds) && begun-tried < enough-len(found)+tried/triedPerCore; begun++ {
			go func(seed uint64) {
				caught, err := catches(ctx, seed)
				results <- result{seed, caught, err}
			}(seeds[begun])
		}
		r := <-results
		if err = r.err; r.caught && err == nil {
			found = append(found, r.seed)
		}
	}
	for cancel(); tried < begun; tried++ {
		<-results
	}
	return found, err
}

func (p *variant) buildSimulator(ctx context.Context) (string, error) {
	return p.build(ctx, "./cmd/kestrel-lab", "build")
}

// simulate reports whether a seed fails.
func (p *variant) simulate(ctx context.Context, seed uint64, flags []string) (bool, error) {
	var summary struct {
		Failed []uint64 `json:"failed_seeds"`
	}
	simulator, err := p.buildSimulator(ctx)
	if err != nil {
		return false, err
	}
	narrow := *p
	narrow.environment = []string{"GOMAXPROCS=1"} // a seed has one goroutine, and idle cores would only spin in its collections
	output, _, err := narrow.run(ctx, ".", simulator, append([]string{"sim", "--json", "--seed", fmt.Sprint(seed)}, flags...)...)
	if err == nil {
		err = json.Unmarshal(output, &summary)
	}
	if err != nil {
		return false, fmt.Errorf("simulating seed %d: %w", seed, err)
	}
	return len(summary.Failed) > 0, nil
}
