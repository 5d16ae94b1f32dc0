//go:build long || tooling

package kv

import "testing"

func TestAStoreThatHidesItsKeysWorksAsAnyOther(t *testing.T) {
	hideKeys(t)
	t.Run("crashes", TestABackloggedStoreAgreesWithAMapThroughCrashes)
	t.Run("parts", TestUpdatesOfDifferentPartsLoseNothing)
	t.Run("loops", TestALoopOfPagesIsAnErrorWhereverItIs)
	t.Run("mends", TestAFileOfAnySizeIsMended)
}
