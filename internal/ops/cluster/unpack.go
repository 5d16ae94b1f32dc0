package cluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// bundleNames is all that a bundle may hold, in the order in which it is removed. Without the first it is no bundle.
var bundleNames = []string{trustName, FileName, checkersName, "nodes", "systemd", awaitedName}

// awaitedName lists those nodes that a bundle renews which may not have been installed yet.
const awaitedName = "awaited.txt"

// bundledNodeFiles is all that it may hold for a node, in the order in which that is installed. The last shows that the rest is there.
var bundledNodeFiles = []string{coinKeyName, tagKeyName, mapName, bundleMapName, bundlePlaceName, restoreName, archiveName, writtenName, licenceName, "data/" + directory.FirstName, "data/" + FoundingMarker, credentialName}

// bundledBlobs matches the files of a restored replica's first checkpoint, which are installed before those.
const bundledBlobs = "data/*" + storage.BlobSuffix

// An Unpacking is a bundle that has been found to fit a host's cluster directory.
type Unpacking struct {
	Nodes     []BundledNode
	Skipped   []string // the directories of the awaited nodes that the host lacks
	NewTrust  bool     // the host has another ca.pem now
	from, dir string
}

// A BundledNode is one node's directory in a bundle.
type BundledNode struct {
	protocol.Node        // zero if the bundle has only its coin key
	Dir           string // its name under nodes/
	New           bool   // the host has no credential for it
	// Renewed and NewCoinKey say what the bundle has for it.
	Renewed, NewCoinKey bool
	HadCredential       bool // the host has the bundle's credential already

	generation uint64
}

// OpenBundle checks a bundle against the directory that it is for, and changes nothing.
func OpenBundle(from, dir string) (*Unpacking, error) {
	u := &Unpacking{from: from, dir: dir}
	if !exists(filepath.Join(from, trustName)) {
		return nil, fmt.Errorf("there is no bundle in %s. A bundle is removed when it has been unpacked", from)
	}
	trust, err := pki.LoadTrust(filepath.Join(from, trustName))
	if err := cmp.Or(err, u.checkContent()); err != nil {
		return nil, err
	}
	if held, err := pki.LoadTrust(filepath.Join(dir, trustName)); err == nil {
		if held.Label() != trust.Label() {
			return nil, fmt.Errorf("%s is of another cluster than %s", from, dir)
		} else if trust.Precedes(held) {
			return nil, fmt.Errorf("%s is from before a step of `kestrel authority` that this host has had: remove it, and write the bundle again", from)
		} else if !exists(filepath.Join(dir, FileName)) {
			return nil, fmt.Errorf("%s has no %s, and so looks like a bundle itself: name the bundle first, and the host's directory with --into", dir, FileName)
		}
		u.NewTrust = string(held.PEM()) != string(trust.PEM())
	}
	entries, _ := os.ReadDir(filepath.Join(from, "nodes")) // it may have none
	for _, entry := range entries {
		if err := u.addNode(entry.Name()); err != nil {
			return nil, err
		}
	}
	return u, cmp.Or(u.checkHost(), u.checkOthers(trust), u.checkRepeat())
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// checkContent keeps a directory that is in use from being taken for a bundle, and so removed.
func (u *Unpacking) checkContent() error {
	from, _ := os.Stat(u.from)
	if dir, err := os.Stat(u.dir); err == nil && os.SameFile(from, dir) {
		return fmt.Errorf("%s is the cluster directory itself: put the bundle elsewhere", u.from)
	}
	return fs.WalkDir(os.DirFS(u.from), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || isUnfinished(entry) {
			return err
		}
		parts := strings.SplitN(path, "/", 3)
		strange := entry.IsDir() && path != "." && !slices.Contains(bundleNames, parts[0])
		if blob, _ := filepath.Match("nodes/*/"+bundledBlobs, path); strange || !blob && len(parts) == 3 && parts[0] == "nodes" && parts[2] != "data" && !slices.Contains(bundledNodeFiles, parts[2]) {
			return fmt.Errorf("%s is no bundle, since it holds %s: name a directory that was written to bundles/HOST", u.from, path)
		}
		return nil
	})
}

func (u *Unpacking) addNode(name string) error {
	source, home := filepath.Join(u.from, "nodes", name), filepath.Join(u.dir, "nodes", name)
	if exists(filepath.Join(home, testamentName)) {
		return fmt.Errorf("%s has been retired, so %s is from before the restore: destroy that directory, and unpack again. Keep the rest, which may be the only copy of the restored state", name, source)
	}
	newKey, err := u.bringsCoinKey(name)
	if err != nil {
		return err
	}
	files, _ := os.ReadDir(source)
	if files = slices.DeleteFunc(files, isUnfinished); len(files) == 1 && files[0].Name() == coinKeyName {
		if !exists(filepath.Join(home, credentialName)) {
			return fmt.Errorf("the bundle has a coin key for %s, which is not in %s: take it to that node's host", name, u.dir)
		}
		u.Nodes = append(u.Nodes, BundledNode{Dir: name, NewCoinKey: newKey})
		return nil
	}
	credential, err := pki.LoadCredential(filepath.Join(source, credentialName), filepath.Join(u.from, trustName))
	if err != nil {
		return err
	}
	node, err := credential.Node()
	if err != nil || NodeDir(node, credential.Generation) != name {
		return fmt.Errorf("%s holds the credential of %s: write the bundle again", source, credential.Identity)
	}
	if _, err := readCopy(source); err != nil && !exists(home) {
		if awaited, _ := os.ReadFile(filepath.Join(u.from, awaitedName)); slices.Contains(strings.Fields(string(awaited)), name) {
			u.Skipped = append(u.Skipped, name)
			return nil
		}
		return fmt.Errorf("the bundle renews %s, which is not in %s: take it to that node's host. If this is that host, and has lost its disk, make %s first", name, u.dir, home)
	}
	isNew := !exists(filepath.Join(home, credentialName))
	if own := ownFile(home, source); isNew && own != "" {
		return fmt.Errorf("%s may have run here, since there is %s, and this bundle would take it back to its first start: "+
			"remove every copy of the bundle, and use `kestrel credential renew %s`", name, own, node)
	}
	held, _ := os.ReadFile(filepath.Join(home, credentialName)) // one that cannot be read is replaced
	brought, err := os.ReadFile(filepath.Join(source, credentialName))
	if err != nil {
		return err
	}
	if own, err := pki.LoadCredential(filepath.Join(home, credentialName), filepath.Join(u.from, trustName)); err == nil && own.Supersedes(credential) && !cameFrom(home, source) {
		return fmt.Errorf("%s has been renewed since %s was written: remove every copy of that bundle. If it is new, renew again while the map has a majority", name, u.from)
	}
	for _, file := range []string{filepath.Join("nodes", name, credentialName), trustName, FileName, checkersName} {
		if !isNew && cameFrom(home, source) && u.replaces(file) {
			return fmt.Errorf("%s is in the first bundle of %s, which is installed, and would replace this host's %s: remove every copy of the bundle. "+
				"If a later command has written into it, then run that again", filepath.Join(u.from, file), name, file)
		}
	}
	u.Nodes = append(u.Nodes, BundledNode{Node: node, Dir: name, New: isNew, Renewed: true, NewCoinKey: newKey, HadCredential: bytes.Equal(held, brought), generation: credential.Generation})
	return nil
}

// checkRepeat refuses a bundle whose nodes have had all that it brings, if it would put a public file back.
func (u *Unpacking) checkRepeat() error {
	news := func(n BundledNode) bool { return !n.HadCredential || n.NewCoinKey }
	if len(u.Nodes) == 0 || u.NewTrust || slices.ContainsFunc(u.Nodes, news) {
		return nil
	}
	for _, file := range []string{FileName, checkersName} {
		if u.replaces(file) {
			return fmt.Errorf("%s has been unpacked before, and would replace this host's %s: remove every copy of it", u.from, file)
		}
	}
	return nil
}

// cameFrom reports whether a node that is installed has had a first bundle before. Only one ever has a replica's [FoundingMarker].
func cameFrom(home, source string) bool {
	held, _ := os.ReadFile(filepath.Join(home, writtenName))
	brought, err := os.ReadFile(filepath.Join(source, writtenName))
	return err == nil && bytes.Equal(held, brought) || exists(filepath.Join(source, "data", FoundingMarker))
}

// replaces reports whether the bundle and the host have different files of one name.
func (u *Unpacking) replaces(name string) bool {
	held, heldErr := os.ReadFile(filepath.Join(u.dir, name))
	brought, err := os.ReadFile(filepath.Join(u.from, name))
	return cmp.Or(heldErr, err) == nil && !bytes.Equal(held, brought)
}

// ownFile returns a file in a node's directory that did not come from its first bundle, or "" if there is none or the bundle only renews it.
func ownFile(home, source string) string {
	first, err := readCopy(source)
	if err != nil {
		return ""
	}
	if held, err := readCopy(home); err == nil && !bytes.Equal(held, first) {
		return filepath.Join(home, mapName)
	}
	for _, pattern := range []string{"*", "data/*"} {
		names, _ := fs.Glob(os.DirFS(home), pattern) // the pattern is good
		for _, name := range names {
			base := filepath.Base(name)
			ofTheDisk := name == "data" || base == "lost+found" || strings.HasPrefix(base, ".")
			if !ofTheDisk && !exists(filepath.Join(source, name)) {
				return filepath.Join(home, name)
			}
		}
	}
	return ""
}

// checkHost refuses a new node if the directory has nodes, and all of them are another host's.
// If it has none, this machine's addresses may show that it is another host. Behind address translation they show nothing.
func (u *Unpacking) checkHost() error {
	if !exists(filepath.Join(u.from, FileName)) {
		return nil
	}
	bundle, err := Load(filepath.Join(u.from, FileName))
	if err != nil {
		return err
	}
	var here []string
	for node, at := range bundle.Nodes {
		if exists(filepath.Join(u.dir, "nodes", NodeDir(node, at.Generation), credentialName)) {
			here = append(here, at.Host)
		}
	}
	if len(here) == 0 {
		return u.checkMachine(bundle)
	}
	for _, node := range u.Nodes {
		if host := node.newHost(bundle); host != "" && !slices.Contains(here, host) {
			return fmt.Errorf("%s is for %s, but %s has the nodes of %s: take the bundle to its host. If those are one machine, give it one name in your cluster file, and write the bundle again",
				node.Dir, host, u.dir, slices.Min(here))
		}
	}
	return nil
}

func (u *Unpacking) checkMachine(bundle *Cluster) error {
	for _, node := range u.Nodes {
		host := node.newHost(bundle)
		if host == "" {
			continue
		}
		if own := ownHosts(bundle.Nodes, map[protocol.Node]Endpoint{node.Node: {Host: host}}); len(own) > 0 && !slices.Contains(own, host) {
			return fmt.Errorf("%s is for %s, but this machine is %s: take the bundle to its host", node.Dir, host, slices.Min(own))
		}
		break // a bundle is for one host
	}
	return nil
}

// newHost returns the host of a node that is new, or "".
func (n BundledNode) newHost(bundle *Cluster) string {
	if !n.New {
		return ""
	}
	bundle.RunAs(n.Node, n.generation)
	if m, err := bundle.ReadMap(n.Node); err == nil { // the file lacks a node that is being moved
		bundle.Adopt(m)
	}
	return bundle.HostOf(n.Node, n.generation).Host
}

// checkOthers refuses a bundle after which another of the host's nodes could not start.
func (u *Unpacking) checkOthers(trust pki.Trust) error {
	c, err := Load(filepath.Join(u.dir, FileName))
	if err != nil {
		if exists(filepath.Join(u.from, FileName)) {
			return nil
		}
		return err
	}
	for _, node := range c.NodesHere() {
		for _, generation := range c.Wanted(node) {
			c.RunAs(node, generation)
			m := c.LastKnown(node)
			bundled := slices.ContainsFunc(u.Nodes, func(n BundledNode) bool { return n.Renewed && n.Dir == NodeDir(node, generation) })
			if !u.NewTrust || bundled || c.Retired(node) || m != nil && !m.Knows(node, generation) {
				continue
			}
			if _, err := trust.ReadHolder(c.nodeCredentialPath(node)); err != nil {
				return fmt.Errorf("%s could not start with the bundle's ca.pem, and the bundle has no credential for it. Add one with `kestrel credential renew %s`, "+
					"or run `kestrel authority replace` again with --map if that wrote the bundle. If that node no longer runs here, move %s away", NodeDir(node, generation), node, c.nodeFile(node, ""))
			}
		}
	}
	return nil
}

// An Owner is a user and a group, by number. -1 leaves a file with whoever makes it.
type Owner struct{ User, Group int }

// Install copies the bundle's files. A node that is there already gets only its credential and coin key, and keeps its owner.
func (u *Unpacking) Install(owners map[protocol.Role]Owner) error {
	nodes := filepath.Join(u.dir, "nodes")
	for _, dir := range []string{u.dir, nodes} {
		if !exists(dir) { // several users pass through it, whatever the umask
			if err := cmp.Or(os.MkdirAll(dir, 0o755), os.Chmod(dir, 0o755)); err != nil {
				return err
			}
		}
	}
	for _, name := range []string{checkersName, FileName, trustName} {
		if err := u.copy(name, 0o644); err != nil {
			return err
		}
	}
	for _, node := range u.Nodes {
		if err := u.installNode(node, owners[node.Role]); err != nil {
			return err
		}
	}
	for _, unit := range u.Units() {
		if name, _ := filepath.Rel(u.from, unit); !exists(filepath.Join(u.dir, name)) { // `kestrel anchors` may have rewritten it
			if err := cmp.Or(os.MkdirAll(filepath.Join(u.dir, filepath.Dir(name)), 0o755), u.copy(name, 0o644)); err != nil {
				return err
			}
		}
	}
	return cmp.Or(durable.SyncDir(nodes), durable.SyncDir(filepath.Dir(u.dir)))
}

func (u *Unpacking) installNode(node BundledNode, owner Owner) error {
	home := filepath.Join("nodes", node.Dir)
	for _, dir := range []string{home, filepath.Join(home, "data")} {
		if path := filepath.Join(u.dir, dir); node.New && exists(filepath.Join(u.from, dir)) {
			if err := cmp.Or(os.MkdirAll(path, 0o700), os.Lchown(path, owner.User, owner.Group)); err != nil {
				return err
			}
		}
	}
	if err := u.giveArchive(node, owner); err != nil {
		return err
	}
	blobs, _ := fs.Glob(os.DirFS(filepath.Join(u.from, home)), bundledBlobs) // the pattern is good
	for _, name := range append(blobs, bundledNodeFiles...) {
		if !node.takes(name) {
			continue
		}
		if err := u.copy(filepath.Join(home, name), 0o600); err != nil {
			return err
		}
	}
	return nil
}

// giveArchive gives a new coordinator the folder that `kestrel restore fetch --archive` has filled for it, if that is here.
// For one that `kestrel init` gave an archive, it makes the folder.
func (u *Unpacking) giveArchive(node BundledNode, owner Owner) error {
	if !node.New || !exists(filepath.Join(u.from, "nodes", node.Dir, archiveName)) {
		return nil
	}
	bundle, err := Load(filepath.Join(u.from, FileName))
	if err != nil {
		return err
	}
	bundle.RunAs(node.Node, node.generation)
	path, err := bundle.ArchiveFolder(node.Node)
	if err != nil || InBucket(path) {
		return err
	}
	if !exists(bundle.nodeFile(node.Node, restoreName)) {
		if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w: mount the archive, and unpack again", err)
		}
	}
	if info, absent := os.Lstat(path); absent != nil || !info.IsDir() {
		return nil
	}
	archive, err := os.OpenRoot(filepath.Dir(path)) // so that no link leads out of it
	if err != nil {
		return err
	}
	defer archive.Close()
	return fs.WalkDir(archive.FS(), filepath.Base(path), func(name string, _ fs.DirEntry, err error) error {
		return cmp.Or(err, archive.Lchown(name, owner.User, owner.Group))
	})
}

func (n BundledNode) takes(file string) bool {
	if file == coinKeyName {
		return n.NewCoinKey
	}
	return n.New || file == credentialName
}

// copy installs a file, if the bundle has it.
func (u *Unpacking) copy(name string, mode os.FileMode) error {
	content, err := os.ReadFile(filepath.Join(u.from, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return ReplaceFile(filepath.Join(u.dir, name), content, mode)
}

// Units returns the paths of the bundle's systemd units.
func (u *Unpacking) Units() []string {
	names, _ := fs.Glob(os.DirFS(u.from), "systemd/*/kestrel-*.service") // the pattern is good
	for i, name := range names {
		names[i] = filepath.Join(u.from, name)
	}
	return names
}

// RemoveBundle leaves no second copy of the nodes' secrets.
func (u *Unpacking) RemoveBundle() error {
	for _, name := range bundleNames {
		if err := os.RemoveAll(filepath.Join(u.from, name)); err != nil {
			return err
		}
	}
	_ = os.Remove(u.from) // it may hold other files, or be a mount point
	return nil
}
