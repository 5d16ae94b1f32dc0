package gateway

import (
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/ops/cluster"
)

func TestInfoSaysWhenSteeringGainsNothing(t *testing.T) {
	r := newRig(t)
	for _, placement := range cluster.Placements {
		r.cluster.Leaders.Placement = placement
		header := must(providerService{r.Gateway}.Info(t.Context(), connect.NewRequest(&api.InfoRequest{}))).Header()
		if unsteered := header.Get(api.UnsteeredHeader) != ""; unsteered != (placement == cluster.Gathered) {
			t.Errorf("with leaders %s, the headers are %v", placement, header)
		}
	}
}
