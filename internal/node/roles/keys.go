package roles

import (
	"slices"

	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
)

// followCheckers keeps only the keys of checkers whose credentials are good.
func (r *coordinatorRole) followCheckers(s *server.Server) {
	good := s.Credentials()
	revoked := func(checker protocol.Node) bool { return !good.Knows(checker, good.Generation(checker)) }
	r.config.Keys.Follow(r.env, slices.DeleteFunc(s.Topology().Nodes(protocol.Checker), revoked), good.Generation)
}

// askForKeys waits until checkers would listen, which they do only to a host that the map has in service.
func (r *coordinatorRole) askForKeys(s *server.Server) {
	if r.config.Keys.Wants() && s.Topology().Has(s.Self) && s.Replica().Copy() == nil {
		r.config.Keys.Ask(r.env.Now(), r.send)
	}
}
