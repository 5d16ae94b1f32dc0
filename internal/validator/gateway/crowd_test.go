package gateway

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/validator/intake"
)

// responsesOf returns how many responses each of some streams makes in its second second, if answers come to it at a rate.
func responsesOf(rates []float64) []int {
	all, start, counts := new(crowd), time.Unix(1e9, 0), make([]int, len(rates))
	paces, waiting, due := make([]responsePace, len(rates)), make([]float64, len(rates)), make([]time.Duration, len(rates))
	for now := time.Duration(0); now < 2*time.Second; now += time.Millisecond {
		for i, rate := range rates {
			if waiting[i] += rate / 1000; waiting[i] >= 1 && now >= due[i] {
				answers := int(waiting[i])
				paces[i].crowd = all
				waiting[i], due[i] = waiting[i]-float64(answers), now+paces[i].next(answers, start.Add(now))
				counts[i] += int(now / time.Second)
			}
		}
	}
	return counts
}

func TestACrowdOfStreamsSharesABoundedNumberOfResponses(t *testing.T) {
	const large, small = 5000, 100
	rates, most := []float64{large}, int(time.Second/intake.ResponseGap)
	if got := responsesOf([]float64{small})[0]; got < small-1 {
		t.Errorf("a stream that is alone has %d responses for %d answers", got, small)
	}
	for range 100 * intake.Cores {
		rates = append(rates, small)
	}
	counts, total := responsesOf(rates), 0
	for _, count := range counts[1:] {
		total += count
	}
	if total > responsesPerCore*intake.Cores*11/10 || counts[0] < most*9/10 {
		t.Errorf("%d small streams have %d responses, and the large one %d", len(rates)-1, total, counts[0])
	}
}
