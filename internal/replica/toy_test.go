package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A mark is the content of a test's entry: its Lead term, and its number within it.
type mark struct{ Term, Number uint32 }

const (
	markBytes   = 8
	sealedMarks = 64
	// archiveBlobs is where an archive stops growing.
	archiveBlobs = 16
)

// A toy is a machine that keeps every mark, and holds each against the group's
// history. Like a real machine it has sealed blobs, which are the same everywhere,
// and a rolling one, which is not.
type toy struct {
	node   *node
	marks  []mark
	sealed []storage.Blob
	own    []storage.Blob // that no peer has, and that every checkpoint lists
	digest uint64
	skew   uint64 // a fault of memory, which shows in the digest and is saved in checkpoints
	next   mark   // to propose; Term is 0 unless it leads
	closed bool

	digestsTaken int
}

func (m *toy) Apply(entry []byte) {
	var applied mark
	binary.Decode(entry, binary.BigEndian, &applied)
	if m.closed || m.next.Term != 0 && applied.Term != m.next.Term {
		m.node.group.failf("%s applied %v while closed, or while leading term %d", m.node, applied, m.next.Term)
	}
	m.add(applied)
}

func (m *toy) add(applied mark) {
	m.node.group.record(m.node, len(m.marks), applied)
	m.marks = append(m.marks, applied)
	m.digest = m.digest*31 + uint64(applied.Term)<<32 + uint64(applied.Number)
}

func (m *toy) Lead(term uint64) {
	g := m.node.group
	if slices.Contains(g.terms, term) {
		g.failf("%s is the second to lead term %d", m.node, term)
	}
	if len(g.terms) == 0 || term > slices.Max(g.terms) {
		if i := slices.IndexFunc(g.history[len(m.marks):], func(e mark) bool { return uint64(e.Term) < term }); i >= 0 {
			g.failf("%s leads term %d without entry %d", m.node, term, len(m.marks)+i)
		}
	}
	g.terms, m.next = append(g.terms, term), mark{Term: uint32(term)}
}

func (m *toy) Follow()        { m.next = mark{} }
func (m *toy) Digest() uint64 { m.digestsTaken++; return m.digest + m.skew }
func (m *toy) Close()         { m.closed = true }

func (m *toy) propose(paddingBytes int) {
	entry, _ := binary.Append(nil, binary.BigEndian, m.next)
	if accepted := m.node.Propose(append(entry, make([]byte, paddingBytes)...)); accepted != (m.next.Term != 0) {
		m.node.group.failf("%s: Propose returned %v in Lead term %d", m.node, accepted, m.next.Term)
	}
	m.next.Number++
}

func (m *toy) Save() storage.Save {
	marks, sealed, site := slices.Clip(m.marks), slices.Clip(m.sealed), m.node.host.Node.Site
	g, archived, head := m.node.group, len(sealed), fmt.Append(nil, len(marks), m.skew)
	own := m.own
	write := func(dir storage.FS) (storage.Checkpoint, error) {
		if len(own) == 0 && g.ownBytes > 0 {
			blob, err := storage.WriteBlob(dir, "own-"+site.String(), make([]byte, g.ownBytes))
			if err != nil {
				return storage.Checkpoint{}, err
			}
			own = []storage.Blob{blob}
		}
		for len(marks)/sealedMarks > len(sealed) {
			blob, err := writeMarks(dir, "sealed", marks[len(sealed)*sealedMarks:][:sealedMarks])
			if err != nil {
				return storage.Checkpoint{}, err
			}
			sealed = append(sealed, blob)
		}
		rolling, err := writeMarks(dir, rollingLabel(site), marks[len(sealed)*sealedMarks:])
		archive, archiveErr := g.archive(dir, archived, len(sealed))
		blobs := slices.Concat(archive, own, sealed, []storage.Blob{rolling})
		return storage.Checkpoint{Head: head, Blobs: blobs}, errors.Join(err, archiveErr)
	}
	return storage.Save{Write: write, Done: func() { m.sealed, m.own = sealed, own }}
}

// archive lists the archived blobs before number end, and writes those from number firstNew on.
func (g *group) archive(dir storage.FS, firstNew, end int) (blobs []storage.Blob, err error) {
	for i := g.pruned; i < min(end, archiveBlobs) && g.archiveBytes > 0 && err == nil; i++ {
		content := make([]byte, g.archiveBytes)
		blob := storage.Blob{Label: fmt.Sprint("archive-", i), Size: int64(len(content)), Sum: xxhash.Sum64(content)}
		if blobs = append(blobs, blob); i >= firstNew {
			_, err = storage.WriteBlob(dir, blob.Label, content)
		}
	}
	return blobs, err
}

func isArchived(blob storage.Blob) bool { return strings.HasPrefix(blob.Label, "archive-") }

func rollingLabel(site protocol.Site) string { return "rolling-" + site.String() }

func writeMarks(dir storage.FS, label string, marks []mark) (storage.Blob, error) {
	data, _ := binary.Append(nil, binary.BigEndian, marks)
	return storage.WriteBlob(dir, label, data)
}

func loadToy(n *node, dir storage.FS, cp storage.Checkpoint) (Machine, error) {
	m := &toy{node: n}
	for _, blob := range cp.Blobs {
		if isArchived(blob) {
			continue
		}
		data, err := storage.ReadBlob(dir, blob, nil)
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(blob.Label, "own-") {
			m.own, data = append(m.own, blob), nil
		}
		for encoded := range slices.Chunk(data, markBytes) {
			m.add(mark{binary.BigEndian.Uint32(encoded), binary.BigEndian.Uint32(encoded[4:])})
		}
		if blob.Label == "sealed" {
			m.sealed = append(m.sealed, blob)
		}
	}
	count := -1
	if fmt.Sscan(string(cp.Head), &count, &m.skew); count != len(m.marks) {
		n.group.failf("%s loaded %d marks under the head %q", n, len(m.marks), cp.Head)
	}
	return m, nil
}
