package peers

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Files is the section that package directory fills in.
type Files struct {
	Whole    bool // it has all of a checkpoint, and knows of no damage and no dispute
	Filling  bool // it may lack some of the archive, or is a voter whose archive is away
	Loading  bool // it is building its machine from a checkpoint
	Fetching bool // parts of a peer's checkpoint have lately arrived

	Serves     bool // its checkpoint may be copied
	Outvoted   bool
	Ready      bool   // it has a machine and a leader, and is a voter that has recovered
	SlowDisk   bool   // so it would send a checkpoint slowly
	WantsCheck bool   // its state, or a checkpoint that a peer needs, is yet to be confirmed
	Behind     bool   // it is fetching entries or a checkpoint
	Saved      uint64 // the index of its checkpoint
	LogBase    uint64 // the index after which its log on disk holds every entry

	// Founders are the sites whose founding identities are known to have acknowledged an entry. Peers pass this on, and it outlives a restart.
	Founders protocol.SiteSet

	// Digest is that of its state at the index Checked. Origin is the site whose state that is, or is an unconfirmed copy of.
	Checked, Digest uint64
	Origin          protocol.Site
}

func (f *Files) code(c *wire.Codec) {
	c.Bools(&f.Whole, &f.Filling, &f.Loading, &f.Fetching, &f.Serves, &f.Outvoted, &f.Ready, &f.SlowDisk, &f.WantsCheck, &f.Behind)
	storage.CodeCounters(c, &f.Saved, &f.LogBase, &f.Checked)
	f.Founders.Code(c)
	wire.Number(c, &f.Digest)
	wire.UpTo(c, &f.Origin, protocol.Sites-1)
}
