# History in object storage

2027-01-10. Current.

## The problem

An outcome takes 33 bytes at each site, so a million payments a second add 3 TB a day. By default all five sites kept them for ever on the coordinators' disks, and so [filled and stopped together](bugs/1168-all-disks-fill.md).
An archive could only be a mounted file system.

## What we built

The archive's rules stay as they were: a volume leaves its disk only once its copy has been read back, a stub stands for it, and an archive that is away costs only old answers. Its six calls to the file system became an interface, with a folder and a bucket behind it.

| choice | why |
|---|---|
| A volume is cut into objects of 16 MiB, and an empty one says that it is whole. | The backup's store already writes such objects safely, and one multipart upload cannot carry on after a restart. A name has the volume's checksum, so a part that exists is right or damaged. |
| Each replica has its own copy. | Five sites that shared one would save four fifths, and hold all history in one service. One site's pruning could also delete what another still lists. |
| The service's address and keys come from the environment. | The backup's do. Each site has its own, so `init` cannot know them. A node that lacks them runs, with its archive away. |
| Only a part that is missing, short or fails its checksum counts as damage. | Fetching 4 GiB from a peer after every failed request would fill the links. |
| A small request is repeated after 1 s. | One that hangs would make the archive seem away for a minute, and its replica would give up the lead. |
| The bucket is listed every five minutes, and a folder every two seconds. | A year at the peak is 50,000 volumes for each of five coordinators. |
| `init` refuses a real cluster with neither an archive nor a retention. | Any default would delete answers, or name a place that only the operator knows. |

## Answering questions

A search reads a volume's index, and then two or three blocks, one after another. One job takes up to 1,024 questions, and a validator waits 3 s for it.
These are the times of such a job, on a simulated service that takes 30 ms for each request.

| design | 8 buckets of 200,000 outcomes | 4 buckets of 2 million, as at the peak |
|---|---|---|
| A request for each block, by our sums | over 60 s | over 60 s |
| Each request also brings the 32 KiB on either side | 18.6 s | not run |
| Those around all first guesses are fetched 32 at a time | 0.81 s | 5.5 s |
| **The same, with 64 KiB** | 0.51 s | 0.93 s |

We had guessed that 32 KiB would do. In a bucket of two million, a key is typically 20 KiB from its guess, and each miss is a request that waits for the one before.
The search itself still runs on one goroutine, so the simulator runs the same code. Questions in different volumes cost two round trips for each volume.

Against SeaweedFS on loopback, on four busy cores that it shared, a volume of 512 MiB moved and was read back at 24 MB a second. A coordinator at 200,000 payments a second needs 7.

## What stands in the way

- **No cluster has moved volumes under load,** and no other service has been tried. The tests of real processes move one small volume.
- A stub, and a line of the checkpoint, stay for each volume: 50,000 a year at the peak. We have not measured a directory with so many.
- The scrub reads at most 80 MiB a second, one request at a time. After two weeks at the peak, a pass takes longer than the week that it aims at.
- A site that loses its bucket fetches all history from its peers. A backup has its own copy of every volume, and a restore's bundles carry them until the nodes run.
- The parts of a volume that is pruned while it is moving stay in the bucket.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

While an archive is missing or hangs, `kestrel status` says so, and its replica leads only if no better one can. It then answers "try again" for the outcomes in it. Other payments go on, and new files stay on the main disk.
The replica counts as `damaged`, and not as spare. Nothing is fetched again meanwhile, so wipe no other coordinator. If the archive is lost for good, run the command with a new one, and the replica fetches the files from its peers.
A replica that returns while no peer can supply some of those files goes on without them, and is `filling` until it has them.
An archive that is mounted or copied after the node has started is taken up within seconds.
A file whose outcomes were pruned while its data directory was lost stays in the archive.
