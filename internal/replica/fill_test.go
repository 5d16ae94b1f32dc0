package replica

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

const (
	// blobTime is how long one archived blob takes to fetch.
	blobTime = 2 * time.Second
	// fillTime is enough for all of them.
	fillTime = 2 * archiveBlobs * blobTime
)

// archiving returns a group that writes its archive in the next two spells of pastTheLog.
func archiving(t *testing.T) *group {
	limits := smallLimits
	limits.TransferBytesPerSecond = 20_000
	g := foundGroup(t, 1, limits)
	g.archiveBytes = limits.TransferBytesPerSecond * int(blobTime.Seconds())
	g.start(g.nodes...)
	return g
}

func longHistory(t *testing.T) *group {
	g := archiving(t)
	g.Run(2 * pastTheLog)
	return g
}

func (n *node) fills() bool { return n.Report().Filling }

// absentArchive lists the archived blobs that are not on the disk, newest first.
func (n *node) absentArchive() (absent []storage.Blob) {
	names := n.host.Disk.Files()
	for _, blob := range slices.Backward(n.blobs()) {
		if isArchived(blob) && !slices.Contains(names, blob.Name()) {
			absent = append(absent, blob)
		}
	}
	return absent
}

func (n *node) lacksABlob() bool {
	return n.fills() || slices.ContainsFunc(n.blobs(), func(b storage.Blob) bool { return !n.sound(b) })
}

// wipeAndRejoin wipes the nodes, and waits until they vote without their archive.
func (g *group) wipeAndRejoin(nodes ...*node) {
	g.t.Helper()
	for _, n := range nodes {
		g.wipe(n)
	}
	g.awaitHealth(blobTime, nodes...)
	for _, n := range nodes {
		g.require(n.fills() && n.Report().BytesToFetch > int64(10*g.archiveBytes), "%s reports %+v", n, n.Report())
	}
}

func (g *group) awaitFill(limit time.Duration, n *node) {
	g.t.Helper()
	g.await(limit, "the fill to end", func() bool { return !n.fills() })
	g.require(!n.lacksABlob(), "%s lacks a blob", n)
}

func (g *group) awaitOwedBlob(limit time.Duration, n *node) {
	g.t.Helper()
	absent := len(n.absentArchive())
	g.await(limit, "a blob to arrive", func() bool { return len(n.absentArchive()) < absent })
}

func TestAWipedReplicaVotesAndThenFillsNewestFirst(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	identity, absent := g.e.id(), slices.Clone(g.e.absentArchive())
	oldest := g.e.blobs()[0]
	g.crash(g.c, g.d)
	g.awaitProgress(time.Second) // with e's vote

	g.Run(3 * blobTime)
	g.require(g.e.sound(absent[0]) && !g.e.sound(absent[4]) && !g.e.sound(oldest), "e has %v", g.e.files("archive"))
	left, fetched := g.e.Report().BytesToFetch, g.countPieces(g.e)
	g.restart(g.e)
	g.awaitFill(fillTime, g.e)
	g.require(*fetched < int(left)+2*g.archiveBytes, "e fetched %d bytes when %d were left", *fetched, left)
	g.require(g.e.id() == identity && !g.e.hasSaid("a file is missing or damaged"), "e took what it lacked for damage")
}

func TestAnOwedBlobThatIsAskedForComesFirst(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	oldest := g.e.blobs()[0]
	g.e.host.Do(func() { g.e.Refetch(oldest) })
	g.await(blobTime+time.Second, "the oldest blob", func() bool { return g.e.sound(oldest) })
}

func TestDamageIsMendedDuringAFill(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	blob := g.e.blobs()[slices.IndexFunc(g.e.blobs(), func(b storage.Blob) bool { return !isArchived(b) })]
	g.e.host.Disk.Corrupt(blob.Name(), 9)
	g.e.host.Do(func() { g.e.Refetch(blob) })
	g.await(2*time.Second, "the repair", func() bool { return g.e.sound(blob) })
	g.awaitFill(fillTime, g.e)
}

func TestPruningShortensAFill(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	g.idle = true
	g.Run(time.Second)
	g.pruned = len(g.a.toy.sealed)
	for _, n := range g.nodes[:4] { // e has no cause of its own to save
		n.host.Do(n.SaveSoon)
	}
	g.awaitFill(fillTime/4, g.e)
}

func TestAFillingReplicaIsTheLastChoiceOfLeader(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.b)
	g.a.host.Do(g.a.HandOver)
	g.await(time.Second, "c to inherit", g.c.leads)
	g.crash(g.a, g.c)
	g.await(2*time.Second, "d to be elected", g.d.leads)
	g.Run(2 * steadyTime)
	g.require(!g.b.hasSaid("leading") && !g.b.hasSaid("handing over"), "b was elected while it was filling")
}

func TestAFillingReplicaLeadsWhenNoOtherCanAndThenMakesWay(t *testing.T) {
	withDurableAnchors(t)
	g := longHistory(t)
	g.wipeAndRejoin(g.d, g.e)
	g.crash(g.c)
	g.Run(pastTheLog)
	g.crash(g.a, g.b)
	// c gets no checkpoint before there is a leader, or it could be the first itself.
	g.drop(func(_, _ *node, m message) bool { return isOffer(m) && !g.d.own().Leads && !g.e.own().Leads })
	g.start(g.c) // and has only d and e to fetch from
	g.awaitProgress(5 * time.Second)
	g.require(g.d.hasSaid("leading") && g.d.fills(), "d did not lead while it was filling")
	g.await(time.Second, "c to take over", g.c.leads)
}

// Were c to vote first, what it had dropped might be left at only two sites, with no disk lost.
func TestAReplicaThatWasOnlyAwayFetchesTheArchiveBeforeItVotes(t *testing.T) {
	g := archiving(t)
	g.Run(time.Second)
	g.crash(g.c)
	g.Run(2 * pastTheLog)
	g.start(g.c)
	g.awaitHealth(fillTime, g.c)
	g.awaitFill(0, g.c)
}

func TestAFillingVoterThatFallsFarBehindFetchesTheRestBeforeItVotes(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	g.crash(g.e)
	g.Run(pastTheLog)
	g.start(g.e)
	g.awaitHealth(fillTime, g.e)
	g.awaitFill(0, g.e)
}

func TestAMissingBlobIsDamageOnceTheFillHasEnded(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	g.awaitFill(fillTime, g.e)
	identity := g.e.id()
	g.crash(g.e)
	g.require(g.e.host.Disk.FS().Remove(g.e.blobs()[0].Name()) == nil, "e had no such blob")
	g.start(g.e)
	g.await(time.Second, "e to report the damage", func() bool { return g.e.Report().Damaged })
	g.await(2*blobTime, "the blob to arrive", func() bool { return !g.e.Report().Damaged })
	g.require(g.e.id() == identity && !g.e.lacksABlob(), "e has lost its identity, or still lacks the blob")
}
