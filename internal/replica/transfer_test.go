package replica

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/replica/transfer"
)

// pastTheLog is more traffic than the log of smallLimits holds.
const pastTheLog = 15 * time.Second

// A fileFrame is a frame between two directories, as [group.drop] shows it.
type fileFrame []byte

func (fileFrame) Code(*wire.Codec, protocol.Site) {}

func asPiece(m message) (*transfer.Message, bool) {
	frame, _ := m.(fileFrame)
	piece, err := transfer.Decode(frame)
	return piece, err == nil && piece.Type == transfer.Piece
}

func isOffer(m message) bool {
	frame, _ := m.(fileFrame)
	return protocol.KindOf(frame) == protocol.KindRaftOffer
}

func (n *node) blobs() []storage.Blob { return n.Replica.files.Blobs() }

func (n *node) head() storage.Blob { return n.blobs()[len(n.blobs())-1] }

// countPieces counts the bytes of blobs that are sent to a node.
func (g *group) countPieces(n *node) *int {
	var total int
	g.drop(func(_, to *node, m message) bool {
		if p, ok := asPiece(m); ok && to == n {
			total += len(p.Data)
		}
		return false
	})
	return &total
}

func (n *node) bytesIn(part string) (total int) {
	for _, name := range n.files(part) {
		total += n.host.Disk.Size(name)
	}
	return total
}

// slowTransfers returns a group whose checkpoint takes several seconds to fetch, in
// which time its source saves many more.
func slowTransfers(t *testing.T) *group {
	limits := smallLimits
	limits.TransferBytesPerSecond, limits.ChunkBytes = 4000, 200
	g := foundGroup(t, 1, limits)
	g.start(g.nodes...)
	g.Run(time.Minute)
	return g
}

func TestMemoryAndDiskStayBounded(t *testing.T) {
	g := newGroup(t)
	limits := g.limits.orDefaults()
	for range 60 {
		g.Run(time.Second)
		for _, n := range g.nodes {
			g.require(n.bytesIn(".wal") <= limits.LogBytes+2*limits.SegmentBytes, "%s has %d bytes of log", n, n.bytesIn(".wal"))
			g.require(n.raft.AppliedInMemory() <= limits.TailBytes, "%s's tail is too long", n)
			g.require(len(n.files("rolling")) <= 2 && len(n.files("head")) <= 2, "%s keeps old blobs: %v", n, n.files(".blob"))
		}
	}
}

func TestTheLogIsLongOnlyWhileAPeerNeedsIt(t *testing.T) {
	g := newGroup(t)
	limits := g.limits.orDefaults()
	requireShort := func() {
		t.Helper()
		for _, n := range g.nodes {
			g.require(n.bytesIn(".wal") < limits.LogBytes/2, "%s has %d bytes of log", n, n.bytesIn(".wal"))
		}
	}
	g.Run(pastTheLog)
	requireShort()

	g.crash(g.e)
	g.Run(5 * time.Second)
	g.crash(g.a) // its successor was a follower when e left
	g.start(g.e)
	g.awaitHealth(3*time.Second, g.e)
	g.require(!g.e.hasSaid("fetching"), "e fetched a checkpoint")

	g.start(g.a)
	g.Run(5 * time.Second)
	requireShort()
}

func TestTwoSitesThatWereLongAwayReturnByTheLogIfTheDisksHadRoom(t *testing.T) {
	for _, nearlyFull := range []bool{false, true} {
		limits := smallLimits
		limits.SpareLogBytes = 4 * limits.LogBytes
		g := foundGroup(t, 1, limits)
		g.nearlyFull = nearlyFull
		g.start(g.nodes...)
		g.Run(5 * time.Second)
		g.crash(g.d)
		g.crash(g.e)
		g.Run(pastTheLog + 5*time.Second)
		g.start(g.d, g.e)
		g.awaitHealth(10*time.Second, g.d, g.e)
		g.require(g.d.hasSaid("fetching") == nearlyFull && g.e.hasSaid("fetching") == nearlyFull, "with disks nearly full: %t, they returned the other way", nearlyFull)
		g.Run(5 * time.Second)
		g.require(g.a.bytesIn(".wal") < limits.LogBytes/2, "a still has %d bytes of log", g.a.bytesIn(".wal"))
	}
}

func TestReplicasSaveInTurn(t *testing.T) {
	g := newGroup(t)
	for range 3 {
		for _, n := range g.nodes {
			n.host.Do(n.SaveSoon) // as when a bucket is sealed
		}
		g.Run(2 * time.Second)
		for i, n := range g.nodes[1:] {
			g.require(n.head() != g.nodes[i].head(), "%s and %s saved together", n, g.nodes[i])
		}
	}
}

func TestALaggingFollowerIsServedFromTheLog(t *testing.T) {
	g := newGroup(t)
	heal := g.isolate(g.e)
	g.Run(5 * time.Second)
	g.require(!g.a.raft.Holds(g.e.own().Last), "e should be behind the tail")
	heal()
	g.awaitHealth(time.Second, g.e)
	g.require(!g.e.hasSaid("fetching"), "e fetched a checkpoint")

	g.Run(time.Second) // and the leader sends to it unasked again
	g.require(g.a.own().Applied-g.e.own().Applied < 10, "e still trails by %d", g.a.own().Applied-g.e.own().Applied)
}

func TestAReplicaFarBehindIsNeededForTheQuorum(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.Run(pastTheLog)
	g.crash(g.c)
	had := g.c.bytesIn("sealed")
	g.Run(pastTheLog)
	g.crash(g.a, g.b)
	fetched := g.countPieces(g.c)
	g.start(g.c)
	g.await(4*time.Second, "c to make room", func() bool { return len(g.c.files(rollingLabel(2))) == 0 })
	g.require(len(g.c.files("rolling")) == 0, "c held two checkpoints at once")
	g.awaitProgress(2 * time.Second)
	g.require(g.c.id() == peers.FoundingID(2), "c lost its identity")
	g.require(*fetched <= g.c.bytesIn(".blob")-had, "c fetched %d bytes, among them blobs that it had", *fetched)
}

func TestTheLeaderServesNoFilesWhileAFollowerCan(t *testing.T) {
	g := newGroup(t)
	g.Run(3 * time.Second)
	g.drop(func(from, to *node, m message) bool {
		if _, isPiece := asPiece(m); isPiece && from.leads() {
			g.failf("%s fetches from the leader", to)
		}
		return false
	})
	for _, n := range g.nodes[1:] { // b is the leader's nearest
		g.wipe(n)
		g.awaitHealth(3*time.Second, n)
		g.Run(time.Second)
	}
}

func TestATransferKeepsToItsRateAndCatchesAMovingSource(t *testing.T) {
	g := slowTransfers(t)
	size := g.a.bytesIn(".blob")
	fetched := g.countPieces(g.e)
	g.wipe(g.e)
	g.Run(time.Second)
	g.require(g.e.Report().BytesToFetch > int64(size/2), "e reports %+v", g.e.Report())
	took := time.Second + g.awaitHealth(15*time.Second, g.e)
	g.require(float64(*fetched)/took.Seconds() < float64(g.limits.TransferBytesPerSecond), "%d bytes in %v", *fetched, took)
	g.require(*fetched < size*3/2, "e fetched %d bytes of a checkpoint of %d", *fetched, size)
}

func TestATransferResumesAfterARestartAndALostSource(t *testing.T) {
	g := slowTransfers(t)
	size := g.a.bytesIn(".blob")
	fetched := g.countPieces(g.e)
	g.wipe(g.e)
	g.Run(2 * time.Second)
	source := g.nodes[g.e.source]
	g.e.host.Kill()
	g.start(g.e)
	g.Run(2 * time.Second)
	g.require(g.e.source == source.host.Node.Site, "e left a living source")
	g.crash(source)
	g.awaitHealth(15*time.Second, g.e)
	g.require(*fetched < size*3/2, "e fetched %d bytes of a checkpoint of %d", *fetched, size)
}

func TestASmallTransferSoonLeavesASourceThatSendsNothing(t *testing.T) {
	g := newGroup(t)
	var mute *node
	g.drop(func(from, _ *node, m message) bool {
		_, isPiece := asPiece(m)
		if isPiece && mute == nil {
			mute = from
		}
		return isPiece && from == mute
	})
	g.wipe(g.e)
	g.awaitHealth(3*time.Second, g.e)
}

func TestOffersAloneDoNotKeepASource(t *testing.T) {
	g := newGroup(t)
	g.wipe(g.e)
	g.await(time.Second, "e to choose a source", func() bool { return g.e.hasSaid("fetching") })
	mute := g.nodes[g.e.source]
	g.drop(func(from, _ *node, m message) bool {
		_, isPiece := asPiece(m)
		return isPiece && from == mute
	})
	for range 20 {
		g.Run(100 * time.Millisecond)
		mute.host.Do(mute.SaveSoon) // which ends each round, and leads to another offer
	}
	g.require(g.e.source != mute.host.Node.Site, "e still waits for %s", mute)
}

func TestATransferOutlastsHeavyLoss(t *testing.T) {
	g := newGroup(t)
	g.Run(2 * pastTheLog)
	g.Conditions.Loss, g.Conditions.Jitter = 0.1, 30*time.Millisecond
	g.wipe(g.e)
	g.awaitHealth(20*time.Second, g.e)
}

func (n *node) sound(blob storage.Blob) bool {
	return storage.VerifyBlob(n.host.Disk.FS(), blob) == nil
}

func TestRefetchReplacesABlobInPlace(t *testing.T) {
	g := newGroup(t)
	g.Run(3 * time.Second)
	blob := g.a.blobs()[0]
	g.a.host.Disk.Corrupt(blob.Name(), 9)
	g.b.host.Disk.Corrupt(blob.Name(), 99) // the first that a asks
	g.a.host.Do(func() { g.a.Refetch(blob) })
	g.await(2*time.Second, "both to be repaired", func() bool { return g.a.sound(blob) && g.b.sound(blob) })
	g.Run(10 * time.Second)
	g.require(g.a.leads() && len(g.terms) == 1 && g.b.id() == peers.FoundingID(1), "the repair disturbed the group")
}

func TestALeaderThatCannotFetchADamagedBlobHandsOver(t *testing.T) {
	g := newGroup(t)
	g.Run(3 * time.Second)
	blob := g.a.blobs()[0]
	g.loseLane(world.To(g.a.host.Node), protocol.Bulk)
	g.a.host.Disk.Corrupt(blob.Name(), 9)
	g.a.host.Do(func() { g.a.Refetch(blob) })
	g.await(7*time.Second, "another leader", g.ledWithout(g.a))
}

func TestASourceThatSentNothingIsNotChosenAgainAfterAnElection(t *testing.T) {
	g := newGroup(t)
	g.crash(g.c)
	g.Run(20 * time.Second)
	var silent *node // the first that c asks
	g.drop(func(from, to *node, m message) bool {
		if from == g.c && silent == nil && is[fileFrame](m) {
			silent = to
		}
		return from == silent && is[fileFrame](m)
	})
	g.start(g.c)
	g.await(time.Second, "c to choose a source", func() bool { return silent != nil })
	g.a.host.Do(func() { g.a.raft.RaiseTerm(g.a.own().Term + 1) })
	g.await(time.Second, "c to choose again", func() bool { return g.c.said["fetching a checkpoint"] > 1 })
	g.require(g.nodes[g.c.source] != silent, "c chose %s again", silent)
}

// beginRepair returns an idle group in which c has just been told of a damaged blob.
func beginRepair(t *testing.T, seed uint64) (*group, storage.Blob) {
	g := foundGroup(t, seed, smallLimits)
	g.start(g.nodes...)
	g.Run(4 * time.Second)
	g.idle = true
	g.Run(time.Second)
	blob := g.c.blobs()[0]
	g.c.host.Disk.Corrupt(blob.Name(), 9)
	g.c.host.Do(func() { g.c.Refetch(blob) })
	return g, blob
}

func TestAReplacedBlobOutlivesAPowerCut(t *testing.T) {
	for seed := range uint64(8) {
		g, blob := beginRepair(t, seed)
		g.await(2*time.Second, "the repair", func() bool { return g.c.hasSaid("a file is missing or damaged") && !g.c.Report().Damaged })
		g.c.host.Crash()
		g.require(g.c.sound(blob), "the damage came back")
	}
}

// Whoever takes the replica at its word may cut the power at once.
func TestDamageIsReportedUntilItsRepairIsDurable(t *testing.T) {
	for seed := range uint64(8) {
		g, blob := beginRepair(t, seed)
		g.await(2*time.Second, "c to look well", func() bool { return g.c.sound(blob) && !g.c.Report().Damaged })
		g.c.host.Crash()
		g.require(g.c.sound(blob), "the damage came back")
	}
}

func TestScrubMendsBlobsThatNobodyAsksFor(t *testing.T) {
	limits := smallLimits
	limits.ChunkBytes, limits.ScrubRest = 300, 5*time.Second // a blob takes several pieces
	g := foundGroup(t, 1, limits)
	g.start(g.nodes...)
	g.Run(4 * time.Second)
	g.idle = true
	blob := g.a.blobs()[0]
	g.require(blob.Label == "sealed" && blob.Size > 300, "the first blob is %v", blob)
	// Every copy is lost in turn, so only scrubbing keeps one sound.
	for i, n := range g.nodes {
		if i%2 == 0 {
			n.host.Disk.Corrupt(blob.Name(), int(blob.Size)-1)
		} else if err := n.host.Disk.FS().Remove(blob.Name()); err != nil {
			t.Fatal(err)
		}
		g.await(2*limits.ScrubRest, "the blob to be mended", func() bool { return n.sound(blob) })
	}
	for site, n := range g.nodes {
		g.require(n.id() == peers.FoundingID(protocol.Site(site)), "%s rebuilt itself", n)
	}
}

func TestASourceWithDamageOfItsOwnHealsItself(t *testing.T) {
	g := newGroup(t)
	g.Run(3 * time.Second)
	g.RunUntil(2*time.Second, func() bool { return len(g.history)%sealedMarks < sealedMarks/2 }) // so that the rolling blob is not empty
	g.idle = true
	g.Run(2 * time.Second)
	g.drop(func(_, _ *node, m message) bool { return isOffer(m) })
	g.wipe(g.e)
	g.Run(time.Second)
	source := g.nodes[g.e.source]
	old := source.id()
	source.host.Do(source.SaveSoon) // so that no checkpoint is due, which would drop the blob
	g.Run(100 * time.Millisecond)
	source.host.Disk.Corrupt(source.files("rolling")[0], 0) // no peer has a copy
	g.Filter = nil
	g.awaitHealth(3*time.Second, g.e)
	g.await(10*time.Second, "the source to replace its checkpoint", func() bool { return source.hasSaid("fetched a checkpoint") })
	g.awaitHealth(2*time.Second, g.nodes...)
	g.require(source.id() == old && !source.lacksABlob(), "the source has lost its identity, or is still damaged")
}

func (n *node) corruptOldSegments() {
	for _, name := range slices.DeleteFunc(n.files(".wal"), func(name string) bool { return name >= n.activeSegment() }) {
		n.host.Disk.Corrupt(name, n.host.Disk.Size(name)-1)
	}
}

// requireMended requires that a, whose log was damaged, is soon sound enough to be one of just three.
func (g *group) requireMended(limit time.Duration) {
	g.t.Helper()
	g.await(limit, "a to mend itself", func() bool { return !g.a.Report().Damaged })
	g.awaitHealth(2*time.Second, g.nodes...)
	g.crash(g.nodes...)
	g.start(g.a, g.d, g.e)
	g.awaitProgress(5 * time.Second)
	g.require(g.a.id() == peers.FoundingID(0), "a gave up its identity")
}

func TestALeaderWithADamagedLogSavesPastTheDamage(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	heal := g.isolate(g.e)
	g.Run(5 * time.Second)
	g.a.corruptOldSegments()
	g.drop(func(from, to *node, _ message) bool { return from != g.a && to == g.e }) // so that e pulls from a
	heal()
	g.await(time.Second, "a to find the damage", func() bool { return g.a.hasSaid("the log is damaged") })
	g.Filter = nil
	g.requireMended(time.Second)
}

// Nobody keeps up, so no other can lead.
func TestALeaderWithADamagedLogAndNoSuccessorSendsFollowersToACheckpoint(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	heal := g.isolate(g.d, g.e)
	g.Run(5 * time.Second)
	g.a.corruptOldSegments()
	heal()
	g.restart(g.b, g.c) // they can recover only once d and e acknowledge
	g.await(time.Second, "a to find the damage", func() bool { return g.a.hasSaid("the log is damaged") })
	g.awaitProgress(3 * time.Second)
	g.requireMended(3 * time.Second)
}

func TestDamageThatIsCompactedAwayCostsNoIdentity(t *testing.T) {
	g := newGroup(t)
	g.crash(g.d, g.e) // so that a cannot be spared
	g.Run(5 * time.Second)
	oldest := g.a.files(".wal")[0]
	g.a.host.Disk.Corrupt(oldest, g.a.host.Disk.Size(oldest)-1)
	g.Deliver(g.e.host.Node, g.a.host.Node, encode(&consensus.Pull{Term: g.a.own().Term, After: g.a.own().Base.Index, MaxBytes: 1 << 20}))
	g.await(time.Second, "a to find the damage", func() bool { return g.a.hasSaid("the log is damaged") })
	g.Run(pastTheLog)
	g.start(g.d, g.e)
	g.awaitHealth(5*time.Second, g.nodes...)
	g.Run(time.Second)
	g.require(g.a.id() == peers.FoundingID(0), "a gave up a sound identity")
}
