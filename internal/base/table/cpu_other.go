//go:build !amd64

package table

func compare(searches []search) (even bool) { return comparePortably(searches) }
