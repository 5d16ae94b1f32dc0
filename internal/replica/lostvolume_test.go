package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/storage"
)

// awayArchive is a directory whose archived blobs cannot be read while *away holds.
type awayArchive struct {
	storage.FS
	away *bool
}

type awayBlob struct{ storage.File }

func (d awayArchive) Open(name string) (storage.File, error) {
	file, err := d.FS.Open(name)
	if err == nil && *d.away && strings.HasPrefix(name, "archive-") && strings.HasSuffix(name, storage.BlobSuffix) {
		return awayBlob{file}, nil
	}
	return file, err
}

func (awayBlob) ReadAt([]byte, int64) (int, error) { return 0, storage.ErrAway }

func TestAVoterRejoinsWhileEveryOtherArchiveIsAway(t *testing.T) {
	withDurableAnchors(t)
	away := false
	wrapFS = func(n *node, dir storage.FS) storage.FS {
		if n == n.group.c {
			return dir
		}
		return awayArchive{dir, &away}
	}
	defer func() { wrapFS = nil }()
	g := archiving(t)
	g.Run(time.Second)
	g.crash(g.c)
	g.Run(2 * pastTheLog)
	away = true
	g.crash(g.d, g.e)
	g.start(g.c)
	g.require(g.progresses(9*time.Second), "three sites commit nothing")
	g.Run(pastTheLog)
	g.restart(g.c)
	g.awaitHealth(10*time.Second, g.c)
	g.require(g.c.fills() && !g.c.Replica.files.Status().Whole, "c passes for a whole copy")
	away = false
	g.awaitFill(fillTime, g.c)
}

// loseEverywhere removes the newest archived blob from some running replicas, which notice that.
func (g *group) loseEverywhere(nodes ...*node) (lost storage.Blob) {
	for _, blob := range g.a.blobs() {
		if isArchived(blob) {
			lost = blob
		}
	}
	for _, n := range nodes {
		g.require(n.host.Disk.FS().Remove(lost.Name()) == nil, "%s had no such blob", n)
		n.host.Do(func() { n.Refetch(lost) })
	}
	g.Run(time.Second)
	return lost
}

func TestAVolumeThatIsLostEverywhereStopsNoLoanAndNoReturn(t *testing.T) {
	g := archiving(t)
	g.Run(time.Second)
	g.crash(g.e)
	g.Run(2 * pastTheLog)
	lost := g.loseEverywhere(g.nodes[:4]...)
	g.start(g.e)
	for _, n := range g.nodes {
		least := g.a.own().Applied
		g.await(2*fillTime, "a loan by "+n.String(), func() bool {
			loan, err := n.Lender().Lend("backup", least)
			return err == nil && slices.Contains(loan.Blobs, lost) // the backup's store has it
		})
		g.require(n.Report().Damaged || n.fills(), "%s hides the loss", n)
	}
}

func TestAReplicaLendsNothingWhileItsArchiveIsArriving(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	g.Run(3 * blobTime)
	_, err := g.e.Lender().Lend("backup", 0)
	g.require(err != nil, "e lends what it lacks")
}
