# A mirror by default, and knowing which copy is current

## The problem

A wallet had no mirror unless its owner asked. The loss of its file lost all its change. An old copy passed `check`, and then sold and paid twice ([bug 211](bugs/211-old-wallet-file.md)).
So did an old copy with a mirror, if that mirror had been away when it was replaced.

An old file is sound in itself, so only something that was not put back with it can show that it is old.

## The options

Only the chosen ones were built. The others were weighed by argument.

| option | what it covers | verdict |
|---|---|---|
| Require `--mirror`. | a lost disk too | It breaks every script that creates a wallet, and a laptop has one disk. |
| A mirror beside the store. | either file lost, damaged or old | **Chosen.** Its owner can see it, and it moves with its directory. |
| A mirror in the home directory. | also a directory that is put back | A container loses its home at each start, and the wallet would then not open. |
| A note of the current mirror, beside the store. | a mirror that was replaced while away | **Chosen.** It is written only at a change of mirror, and is synced. |
| A note of the last commit, in the user's cache directory. | both files put back, and a restore from an old mirror | **Chosen.** Losing it harms nothing, so it needs no sync and no backup. |
| A coin that the wallet spends at each change, so that the cluster is the witness. | a whole machine that is put back | Every receipt would cost a payment, and an empty wallet has no coin. |

## Wrong guesses

- We first meant to name the note after the store. A store that is renamed between the backup and the change of mirror defeats that. The note is named after the wallet's first mirror, and is also kept in the directory where the store began.
- We first stopped at one old file. But people back up and restore directories, and the default mirror is in the same one. That is why there is a second note.
- A mirror is of no use without the phrase, and `OpenOrCreate` threw its phrase away. It now keeps it beside the store, which has no passphrase anyway. `ChangePassphrase` refuses while that file is there.
- A copy that is found old must not write the note in the cache directory until its owner accepts it. Otherwise trying a backup would make the live wallet stale.

A store that bccdaaf2 made without a mirror had the default settings, so it starts a mirror when it is first opened. `--no-mirror` is recorded in the store, to tell the two apart.

## The cost

These are medians of 200 or 500 payments in a row against a cluster in memory, in three runs. Both files were on one virtual ext4 disk, and the test had three cores of a busy machine.

| | ms for a payment |
|---|---|
| no mirror | 1.8, 1.8, 1.4 |
| a mirror, whose second commit runs at the same time as the store's, as before | 20, 23, 20 |
| the same, without the note in the cache directory (two runs) | 15, 14 |
| a mirror, with those two commits in turn | 3.2, 2.8, 2.9 |

We had expected twice the time, and not twelve times. The cause was not traced, and may be this machine's. A mirror in the store's directory now commits in turn. Any other still commits at the same time, since two disks were not measured.
After 500 payments the store took 1 MiB and the mirror 4 MiB. Both grow by doubling.

## What is left

- A whole machine that is put back has an old cache directory too. So has a backup that is opened on another machine. Only a mirror on a disk that was not put back shows that.
- The default mirror shares the store's disk.
- A copy from before a store had any mirror is found only if the default mirror is beside it under the same name.
