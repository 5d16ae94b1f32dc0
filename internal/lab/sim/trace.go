package sim

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
)

// A replica logs one of these as it ends a term. They are among the rare paths, so a long run fails if the words change.
const (
	evictionMessage = "evicting the leader"
	stepDownMessage = "stepping down"
	handOverMessage = "handing over"
)

// A replica logs membersMessage as it applies a change of members. It is among the rare paths too.
const membersMessage = "members changed"

// A listener is a node's log. Each message is a path that the node has reached.
type listener struct {
	cluster *cluster
	node    *node
	attrs   []slog.Attr
}

func (l *listener) Enabled(context.Context, slog.Level) bool { return true }
func (l *listener) WithGroup(string) slog.Handler            { return l }

func (l *listener) WithAttrs(attrs []slog.Attr) slog.Handler {
	return &listener{l.cluster, l.node, slices.Concat(l.attrs, attrs)}
}

func (l *listener) Handle(_ context.Context, record slog.Record) error {
	c := l.cluster
	if !l.node.Up() {
		return nil
	}
	if !strings.HasPrefix(record.Message, "WARN:") { // the Raft library's are not constant
		c.reach(record.Message)
	}
	if n := l.node; record.Level >= slog.LevelError && n.forgot == intact && !n.misread && !n.log.unformatted && n.log.group.badMemory == nil && !c.foundBadCopy(record.Message) {
		c.violate("%s logged an error, though its disk is sound: %s", n, record.Message)
	}
	if ended := l.node.log.group.endedTerms[record.Message]; ended != nil {
		ended[l.node.log.term] = true
	}
	if record.Message == directory.UnreadableMessage && !l.node.misread {
		l.node.unreadableIn = l.node.lives
	}
	if record.Message == membersMessage {
		l.node.log.noteVoters(record)
	}
	if c.watcher != nil {
		c.watcher(l.node, 0)
	}
	if c.Trace != nil {
		attrs := slices.Clone(l.attrs)
		for attr := range record.Attrs {
			attrs = append(attrs, attr)
		}
		c.tracef("%s: %s %v", l.node, record.Message, attrs)
	}
	return nil
}

// noteVoters takes in a change of members. During a swap the outgoing voter still counts.
func (l *replicaLog) noteVoters(record slog.Record) {
	values := map[string]slog.Value{}
	for attr := range record.Attrs {
		values[attr.Key] = attr.Value
	}
	if !values["swapping"].Bool() {
		l.voters = nil
	}
	l.voters = slices.Concat(l.voters, values["voters"].Any().([]uint64))
}

// foundBadCopy reports whether an error is a shard's alarm about ranges that may have come from bad memory.
func (c *cluster) foundBadCopy(message string) bool {
	return strings.HasPrefix(message, "the copy of some ranges differs") &&
		slices.ContainsFunc(slices.Collect(maps.Values(c.byName)), func(n *node) bool {
			return n.Node.Role == protocol.Shard && n.log.group.badMemory != nil
		})
}

func describeFrame(frame []byte) string {
	const maxRunes = 400
	m, err := protocol.Decode(frame)
	if err != nil { // Raft's frames are package replica's own
		return fmt.Sprintf("kind %d, %d bytes: %.48x", protocol.KindOf(frame), len(frame), frame[1:])
	}
	return fmt.Sprintf("%T %.*s", m, maxRunes, fmt.Sprintf("%+v", m))
}
