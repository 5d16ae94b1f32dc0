//go:build long

package backup

import "testing"

func TestWhatAStoreClaimsCanBeRestoredAfterManyHistories(t *testing.T) { tryHistories(t, 100, 60) }
