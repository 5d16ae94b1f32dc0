# Voting before the archive

2027-01-04, from 50ec1b8 to 4ba27bf. Current.

**Problem.** A wiped coordinator fetched every sealed file before it voted. That is 17 bytes for each payment ever made.
By arithmetic, a group that takes 25,000 a second adds ten minutes to its rebuild each day, and we had promised five in
all. Meanwhile it could bear one loss fewer. Our measured rebuilds had minutes of history, and hid this.

## As built

- A new identity fetches the head, the live outcomes and the buckets that are not yet bound. Then it loads, catches up
  and votes. It is *filling*, which its manifest and its pulses say, until it has fetched the volumes as well.
- Volumes come one at a time, newest first, at the rate of a transfer. What is owed is what the checkpoint lists and
  the directory lacks, so a restart needs no record. A repair goes first. Scrubbing waits.
- Applying the log reads no sealed file, and binding reads no volume. A volume that is pruned is no longer owed.
- A question about a volume that has not come fails as one about a damaged file does: "try again". That volume is
  fetched next. A peer that asks for it is told that there is none, and turns to another.
- A filling replica stands for election after all that are whole, and hands over to one as soon as it can. It is the
  last choice of source, and does not count when a damaged peer asks whether it can be spared.
- It is not ready. `kestrel status` does not count its site as one to spare, and says how much is left.

## What we did not build

We reasoned about these, and measured none.

- **Leaving the buckets until later too.** Peers bind them and remove them, so a bucket that is owed may cease to exist
  under its name. A volume never does. The buckets are about 4 GiB at most, or 70 s.
- **Treating each missing file as damaged.** That was our first guess. But a repair gives up after five seconds and
  rebuilds the replica, and a file's last holder may only be away.
- **The same for a replica that is far behind.** It would lose outcomes. Let a, b and c hold one. d returns from far
  behind, and votes without it. a, b and d go on while c is away. c returns, drops its checkpoint, and votes without it.
  Now two sites hold it, no disk has been lost, and the loss of two would take it. So a replica that was away still
  fetches all that it lacks first. So does one that falls far behind while it is a filling voter.

## Is anything lost that was not before?

Each of the three that commit an entry either holds all that came before it, or is filling. So if a site counts as lost
until it is *ready*, the promise is what it was: two may be lost. The same bytes are fetched at the same rate, so it is
ready about when it used to vote.

The old rule said "until it votes", and somebody may still go by that. Wiping five sites in turn, each as soon as the
last voted, would then have taken every copy in seconds. So the leader seats a filling learner only while three whole
voters keep up. With one or two sites wiped and the rest up, that costs nothing. A third waits until one of them is whole.

One thing cannot be had. A vote used to prove a copy, and now it does not. With two replicas filling and two more wiped,
the old outcomes are at one site, where the old rule would have had three. If that copy is damaged, or is being replaced
by a transfer, some may be lost. That is four disks lost within one fill; before, the same four would have stopped the
group for good. A volume that no peer has is sought for ever, and its payments get "try again".

## Evidence

- Three planted bugs are caught: an absent volume read as empty, a filling learner seated with too few holders, and a
  replica that was away skipping the archive.
- Seeds 1 to 5,000 of the simulator pass, and 354 fills begin in them. Its archives are tiny and soon fetched, so the
  filling leader that is asked too soon, and the volume that nobody supplies, are left to the scripted tests.
- One run with real processes on loopback, on a shared machine, with `kestrel-lab chaos --cluster` checking 3,000
  payments a second. To make 75 s of history count as long, the build bound four buckets to a volume, and the transfer
  rate was 150 kB/s. The leader was killed and wiped. It voted 4.9 s after it started, owing 19 volumes of 3.9 MB. Two other
  replicas were killed, and payments went on with its vote. It was killed again, and carried on with 13 volumes owed. It
  was whole 37 s after the wipe. No promise was broken in 338,770 confirmed payments. Nothing of real size was measured.
- `TestRandomFaultsDuringFills` throws the replica's random faults at an archive that takes eight seconds to fetch.
  Seeds 0 to 1,999 pass. It missed [a fill that never ended](bugs.md), which a review found.

## Limits

- A volume that is half fetched begins again after a restart, a repair, a question about another, or four refusals in a row.
- A replica with a damaged disk still reads all the volumes that it has before it votes, to see which it can keep.
- The manifest and the pulse each gained a flag. The manifest's format is now 2, and a directory of format 1 is refused.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A coordinator replica votes before it has the outcomes of old payments, and its state is `filling` until it has fetched them
all. It uses only the bandwidth that payments leave, up to `transfer_bytes_per_second`, and it carries on after a restart. The status says how much is left.

A coordinator keeps outcomes in memory, in *buckets* by expiry. Once a bucket's payments have all expired and been decided, it is
written to a file. Those files are merged into large *volumes*, which are identical on every replica. Applying the log never reads a volume, so a replica that has lost its disk
votes again before it has fetched them.
