package gateway

import "kestrel.example/kestrel/internal/protocol"

func (c *fakeCore) Stamp(_ [][]byte, _ int, reply func([]protocol.Stamp)) { reply(nil) }

func (c *fakeCore) Doubt(protocol.Stamp) {}
