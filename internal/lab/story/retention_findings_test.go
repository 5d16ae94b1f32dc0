//go:build findings

package story

import "testing"

func TestANewLeaderOfTheBaseLevelPrunesOnTime(t *testing.T) {
	lengthenWhileLogTimeIsAhead(t, 2*windowSeconds)
}
