package storage

import "sync"

// Boot returns the name that the kernel has given its present boot, or "" if it does not say.
func Boot() string { return thisBoot() }

var thisBoot = sync.OnceValue(func() string {
	id, _ := bootID()
	return id
})
