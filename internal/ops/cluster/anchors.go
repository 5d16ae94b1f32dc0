package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/kestrel/internal/protocol"
)

// An AnchorPlace is the operator's choice of where a replica keeps its anchor through a reboot. It is one
// of the two constants, or the absolute path of a directory on a device that no snapshot or clone includes.
type AnchorPlace string

const (
	// AnchorsInMemory asserts nothing about the disks, so a reboot loses the anchor.
	AnchorsInMemory AnchorPlace = "memory"
	// AnchorsWithData asserts that the data's own disk is never reverted or cloned.
	AnchorsWithData AnchorPlace = "data"
)

// The choice is in the replica's own directory, and not in the cluster file, which callers hold too.
const (
	placeName = "anchors.toml"
	// bundlePlaceName counts only while there is no placeName, so a bundle that is unpacked again undoes no later choice.
	bundlePlaceName = "bundle-anchors.toml"
	// lostPlaceName is an empty file, which says that the replica has started on a new disk with neither.
	lostPlaceName = "anchors-not-chosen"
)

type placeFile struct {
	Place string `toml:"place" comment:"Where this replica keeps its anchor. Change it only with \"kestrel anchors\", which also removes the old anchor."`
}

// ParseAnchorPlace reads a choice as an operator writes it.
func ParseAnchorPlace(text string) (AnchorPlace, error) {
	text = strings.TrimSpace(text)
	if word := AnchorPlace(strings.ToLower(text)); word == AnchorsInMemory || word == AnchorsWithData {
		return word, nil
	}
	if !filepath.IsAbs(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return "", fmt.Errorf("%+q is no place for anchors: give the absolute path of a directory, or data, or memory", text)
	}
	return AnchorPlace(filepath.Clean(text)), nil
}

// Set, String and Type make a place the value of a flag.
func (p *AnchorPlace) Set(text string) (err error) {
	*p, err = ParseAnchorPlace(text)
	return err
}

func (p AnchorPlace) String() string { return string(p) }

// Type names the flag's value in the help.
func (AnchorPlace) Type() string { return "DIR|data|memory" }

// Separate reports whether the place is a directory on a device of its own.
func (p AnchorPlace) Separate() bool { return filepath.IsAbs(string(p)) }

// AnchorPlace reads the choice for a replica whose directory is beside the cluster file. If none was made, nothing is asserted.
func (c *Cluster) AnchorPlace(node protocol.Node) (AnchorPlace, error) {
	for _, name := range []string{placeName, bundlePlaceName} {
		path := c.nodeFile(node, name)
		if place, err := readPlace(path); err == nil {
			return place, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("%s: %w. Write it again with `kestrel anchors`", path, err)
		}
	}
	return AnchorsInMemory, nil
}

// LostAnchorPlace reports whether a replica lacks a choice, and has ever started so on a new disk. It remembers such a start.
func (c *Cluster) LostAnchorPlace(node protocol.Node, newDisk bool) bool {
	if exists(c.nodeFile(node, placeName)) || exists(c.nodeFile(node, bundlePlaceName)) {
		return false
	}
	if newDisk {
		_ = ReplaceFile(c.nodeFile(node, lostPlaceName), nil, 0o644) // or it is reported only until the next start
	}
	return newDisk || exists(c.nodeFile(node, lostPlaceName))
}

func readPlace(path string) (AnchorPlace, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	var file placeFile
	if err := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).DisallowUnknownFields().Decode(&file); err != nil {
		return "", explain(err)
	}
	return ParseAnchorPlace(file.Place)
}

// BundleAnchorPlace puts the first choice for a node into its bundle. Only a replica has an anchor, and a node that has run keeps its choice.
func (c *Cluster) BundleAnchorPlace(node protocol.Node, place AnchorPlace) error {
	unused := exists(c.nodeFile(node, bundleMapName)) && !exists(c.DataDir(node)) || exists(filepath.Join(c.DataDir(node), FoundingMarker))
	if !node.Role.HasLog() || !unused {
		return nil
	}
	return writePlace(c.nodeFile(node, bundlePlaceName), place)
}

// SetAnchorPlace records a later choice for a stopped replica. The caller has removed its anchors from the old place.
func (c *Cluster) SetAnchorPlace(node protocol.Node, place AnchorPlace) error {
	return writePlace(c.nodeFile(node, placeName), place)
}

func writePlace(path string, place AnchorPlace) error {
	text, err := toml.Marshal(placeFile{string(place)})
	if err != nil {
		return err
	}
	return ReplaceFile(path, text, 0o644)
}

// DurableAnchors returns the directory that a place stands for at one replica, or "" for [AnchorsInMemory].
func (c *Cluster) DurableAnchors(node protocol.Node, place AnchorPlace) string {
	switch place {
	case AnchorsInMemory:
		return ""
	case AnchorsWithData:
		return c.nodeFile(node, "anchors")
	}
	return string(place)
}

// AnchorPrefix begins the name of every anchor of the cluster.
func (c *Cluster) AnchorPrefix() string { return fmt.Sprintf("%.16s-", c.Genesis.Network) }

// AnchorPrefixOf begins the names of the anchors of all generations of a replica.
func (c *Cluster) AnchorPrefixOf(node protocol.Node) string {
	return c.AnchorPrefix() + node.String() + "."
}

// OwnAnchorPrefix begins those of the generation whose files c uses. A map that is founded again has the identities of the one before.
func (c *Cluster) OwnAnchorPrefix(node protocol.Node) string {
	return fmt.Sprint(c.AnchorPrefixOf(node), c.generation(node), "-")
}
