package verify

import (
	"fmt"
	"slices"
	"testing"
)

// BenchmarkBatchSizes checks each batch as one group, as a validator does for providers that it has no reason to keep apart.
func BenchmarkBatchSizes(b *testing.B) {
	const n = 1024
	for _, size := range []int{1, 8, 64, n} {
		for _, forged := range []string{"none", "one", "all"} {
			var payments [][]byte
			for i := range n {
				p := purchase(i, alice)
				if forged == "all" || forged == "one" && i%size == 0 {
					forge(p)
				}
				payments = append(payments, p.Encode())
			}
			b.Run(fmt.Sprintf("size=%d/forged=%s", size, forged), func(b *testing.B) {
				c := newChecker()
				for b.Loop() {
					for batch := range slices.Chunk(payments, size) {
						c.AddAll(batch, func(int, *Reduced) bool { return true })
						c.Verify(n)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(n*b.N), "µs/payment")
			})
		}
	}
}
