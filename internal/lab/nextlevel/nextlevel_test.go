package nextlevel

import "testing"

func TestTheNextReleasesStillFitTheCode(t *testing.T) { AfterNext.Go(t, "list", "./internal/protocol") }
