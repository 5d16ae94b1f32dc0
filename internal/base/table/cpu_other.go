//go:build !amd64

package table

func compare(searches []search) (even bool) { return comparePortably(searches) }

// fetchBuckets leaves it to the comparison, whose reads overlap by themselves.
func fetchBuckets([]search) {}
