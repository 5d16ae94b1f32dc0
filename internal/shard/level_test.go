package shard

import (
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// formatVersion is the first byte of the newest entries that this program knows.
const formatVersion = wire.BaseFormat + byte(release.Newest)
