package health

import (
	"slices"
	"testing"
)

func TestTheWayThatFailsAtMostValidatorsIsNamedFirst(t *testing.T) {
	if got := commonestFirst([]string{"b", "z", "a", "z"}); !slices.Equal(got, []string{"z", "a", "b"}) {
		t.Errorf("the order is %q", got)
	}
}
