package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// burstOnAThinLink offers nearly seven times the usual load for a second, to a log and two shards whose entries share a link that
// carries a little over twice that load. The link's router holds 80 ms and drops the rest. What it drops is sent again later,
// and holds up the flights behind it, as in TCP. The numbers are those of real processes; see bug 119.
//
// It returns the most lateness that any path's followers would have added up, and when the last of the burst started.
func burstOnAThinLink(seed uint64) (mostDebt, drained time.Duration) {
	const (
		pieceBytes, usualPerTick, burstPerTick = 1500, 6, 40
		pieceTime, router, resend              = ms / 2, 80 * ms, 150 * ms // a piece crosses the link once for each path
		allowed                                = 160 * ms                  // beyond a path's usual trip
	)
	type flight struct {
		Flight
		unsent, losses int
		sendAt, landAt time.Duration
	}
	random := rand.New(rand.NewPCG(seed, 0))
	paths, trips := [...]Paths{Log, Shard(0), Shard(1)}, [...]time.Duration{43 * ms, 76 * ms, 76 * ms}
	burstAt := time.Minute + time.Duration(random.Int64N(int64(3*time.Second/tick)))*tick
	q := New[bool](Config{LeastBytes: 128 << 10}, burstAt-15*time.Second, Legacy{})
	q.Note(Conditions{IdleTrip: trips[0], Shards: 2})
	var flights [len(paths)][]*flight
	var debts [len(paths)]time.Duration
	var freeAt time.Duration
	for now := burstAt - 15*time.Second; now < burstAt+10*time.Second; now += ms {
		if now%tick == 0 {
			n := usualPerTick
			if now >= burstAt && now < burstAt+time.Second {
				n = burstPerTick
			}
			q.Add(now, slices.Repeat([]Payment[bool]{{n == burstPerTick, pieceBytes, Shard(0) | Shard(1)}}, n/2+random.IntN(n+1)))
			started := q.Take(now, nil)
			if slices.Contains(started, true) {
				drained = now - burstAt
			}
			for i := 0; i < len(paths) && len(started) > 0; i++ {
				flights[i] = append(flights[i], &flight{Flight: q.Launch(now, paths[i], len(started)*pieceBytes), unsent: len(started), sendAt: now})
			}
		}
		for _, i := range random.Perm(len(paths)) {
			for _, f := range flights[i] {
				if f.unsent == 0 || now < f.sendAt {
					continue
				}
				freeAt = max(freeAt, now)
				fit := min(f.unsent, max(int((now+router-freeAt)/pieceTime), 0), 3) // TCP spreads a flight over some milliseconds
				freeAt, f.unsent = freeAt+time.Duration(fit)*pieceTime, f.unsent-fit
				f.landAt = freeAt + trips[i] + time.Duration(random.Int64N(int64(tick/2)))
				if fit == 0 {
					f.sendAt, f.losses = now+resend<<f.losses, f.losses+1
				}
			}
			for ; len(flights[i]) > 0 && flights[i][0].unsent == 0 && flights[i][0].landAt <= now; flights[i] = flights[i][1:] {
				q.Land(now, flights[i][0].Flight, now-flights[i][0].at-trips[i])
			}
			if now%(50*ms) == 0 && now > burstAt {
				excess := -trips[i] - allowed
				if len(flights[i]) > 0 {
					excess += now - flights[i][0].at
				}
				debts[i] = max(debts[i]+min(excess, 200*ms), 0)
				mostDebt = max(mostDebt, debts[i])
			}
		}
	}
	return mostDebt, drained
}

// A leader is late once its debt reaches 800 ms. The link could start the last of the burst after three seconds.
func TestABurstOverflowsAThinLinkTooLittleToCostALeader(t *testing.T) {
	var debts, drains []time.Duration
	for seed := range uint64(200) {
		debt, drained := burstOnAThinLink(seed)
		debts, drains = append(debts, debt), append(drains, drained)
	}
	slices.Sort(debts)
	slices.Sort(drains)
	sound, _ := slices.BinarySearch(debts, 800*ms)
	t.Logf("%d of 200 runs cost a leader, and the most debt is %v; the burst has started after %v at the median, and %v at worst", 200-sound, debts[199], drains[100], drains[199])
	if sound < 200 || drains[100] > 3500*ms {
		t.Error("want no eviction, and the link well used in most runs")
	}
}
