package cluster

import (
	"fmt"
	"strconv"
	"strings"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// ExitWrongRelease is the exit code of a program that has met a format which it does not know, or a level at which it does not work.
const ExitWrongRelease = 78 // EX_CONFIG of sysexits.h

// A LaterMapError says that three sites have signed a version which is later than the reader's own, and which this program cannot read.
type LaterMapError struct{ error }

func (e LaterMapError) Unwrap() error { return e.error }

// unreadable returns the error for a copy whose map gave some cause not to be read. That may stop a node, so the copy must first
// prove itself. It cannot be encoded again, or say who may sign it. So hash is that of the bytes received, and only held judges the signers.
func (n Notary) unreadable(signed signedCopy, hash []byte, held *clustermap.Map, cause error) error {
	var sites protocol.SiteSet
	for _, id := range n.signers(hash, signed.Signatures) {
		if node, err := id.Node(); err == nil && node.Role == protocol.Map && (held == nil || held.Knows(node, id.Generation)) {
			sites |= protocol.SetOf(node.Site)
		}
	}
	if sites.Len() < protocol.Majority {
		return fmt.Errorf("the copy of the map cannot be read, and is signed by replicas in service at only %d sites", sites.Len())
	}
	digits, _, _ := strings.Cut(signed.Roll, " ") // providers read the roll, so its form never changes
	if version, _ := strconv.ParseUint(digits, 10, 64); held != nil && version > held.Version {
		return LaterMapError{cause}
	}
	return cause
}
