package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

func archiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive DIR|s3://BUCKET/PREFIX",
		Short: "Have this host's coordinators move old outcomes to a cheaper file system, or to S3",
		Long: `Set the archive_dir of the coordinators whose directories are beside the cluster file, and make a folder for each in DIR.
Stop them, run this on their host, and start them again. Outcomes begin to move once the last upgrade is finalised.
A coordinator whose folder is new fetches from its peers whatever its earlier one held, unless you copy that first.

A file of outcomes moves once it is complete, which is after 11 hours or 4 GiB. Each replica keeps reading its archive through,
at 5 to 80 MiB a second, so that traffic should be free. Keys for S3 must read, list, write and delete, and not expire.
While an archive is missing, its replica answers "try again" for the outcomes in it, and new files stay on the main disk.

` + bucketHelp,
		Example: "  kestrel archive /mnt/archive --cluster /var/lib/kestrel/cluster.toml --systemd",
		Args:    cobra.ExactArgs(1),
	}
	path, units, out := addClusterFlag(cmd), addUnitFlags(cmd), addPrinter(cmd)
	name := cmd.Flags().String("name", "", "change only this replica, like coordinator-0-a")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, err := findArchive(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		c, err := cluster.Load(*path)
		if err := cmp.Or(err, units.check()); err != nil {
			return err
		}
		replicas := slices.DeleteFunc(c.NodesHere(), func(n protocol.Node) bool {
			return n.Role != protocol.Coordinator || *name != "" && *name != n.String()
		})
		if len(replicas) == 0 {
			return fmt.Errorf("%s has no such coordinator: run this on the coordinators' host, and check --cluster and --name", filepath.Join(c.Dir(), "nodes"))
		}
		stopped, err := holdStopped(c, replicas)
		if err != nil {
			return fmt.Errorf("nothing has changed: %w", err)
		}
		defer stopped.release()
		if replicas, err = stopped.inUse(); err != nil {
			return fmt.Errorf("nothing has changed: %w", err)
		}
		if err := stopped.each(func(n protocol.Node, host string) error {
			if err := makeArchiveFolder(c, n, dir); err != nil {
				return err
			}
			if err := c.SetArchive(n, dir); err != nil {
				return err
			}
			return units.write(c, n, host)
		}); err != nil {
			return fmt.Errorf("%w: mend that, and run the command again", err)
		}
		next := "Start them again. Under systemd, first run this with --systemd, since their units must give them the way there."
		if units.wanted {
			next = "Install the units in " + filepath.Join(c.Dir(), "systemd") + ", run `systemctl daemon-reload`, and start them again."
		}
		return out.print(map[string]any{"archive_dir": dir, "nodes": replicas}, "The archive of %s is now in %s. %s", plural(len(replicas), "replica"), dir, next)
	}
	return cmd
}

const bucketHelp = `For S3, the coordinators' environment needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and perhaps AWS_REGION.
Their units read ` + cluster.ArchiveEnvironment + `. Give each site a service of its own: an outcome is kept nowhere else.`

// findArchive returns the plain form of a place, unless it is not there. It tries a bucket with this process's keys.
func findArchive(ctx context.Context, text string) (string, error) {
	place, err := cluster.ParseArchive(text)
	if !cluster.InBucket(strings.TrimSpace(text)) {
		if info, absent := os.Stat(place); err != nil || absent != nil || !info.IsDir() {
			return "", fmt.Errorf("%+q is not the absolute path of a directory: mount the archive, or make the directory", text)
		}
		return place, nil
	} else if err != nil {
		return "", err
	}
	bucket, err := store.OpenBucket(place, store.S3OptionsOf(os.Getenv))
	if err == nil {
		_, err = store.PutOnce(ctx, bucket, "README", []byte("Each folder here has old outcomes of one Kestrel replica. Let nothing expire, or move to storage that cannot be read at once.\n"))
	}
	return place, err
}

// makeArchiveFolder gives the folder to the owner of the replica's directory, so root may run the command.
func makeArchiveFolder(c *cluster.Cluster, replica protocol.Node, dir string) error {
	if cluster.InBucket(dir) {
		return nil
	}
	folder := c.ArchiveFolderIn(dir, replica)
	home, homeErr := os.Stat(filepath.Dir(c.DataDir(replica)))
	if err := errors.Join(homeErr, storage.MakeDir(folder)); err != nil || storage.OwnerOf(home) == os.Geteuid() {
		return err
	}
	return os.Chown(folder, storage.OwnerOf(home), -1)
}
