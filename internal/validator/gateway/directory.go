package gateway

import (
	"context"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
)

// Directory is answered from the validator's own copy of the map.
func (s providerService) Directory(_ context.Context, r *connect.Request[api.DirectoryRequest]) (*connect.Response[api.DirectoryResponse], error) {
	m, name := s.config.Cluster.Map(), r.Msg.Provider
	response := &api.DirectoryResponse{Addresses: m.Providers[name].Receipts}
	for _, serial := range m.Providers[name].Serials {
		if m.Admits(protocol.Provider, name, serial) {
			response.Serials = append(response.Serials, serial)
		}
	}
	return connect.NewResponse(response), nil
}
