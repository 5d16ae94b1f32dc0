# A review of the wallet's mends

A model that had written none of [the keys](paying-once.md) or [the default mirror](default-mirror.md) read their code, and used the commands against a demo, beside the program of bccdaaf2.

## What did not hold

| bug | what happened |
|---|---|
| [283](bugs/283-a-backup-turns-the-wallet-away.md) | A backup that was only looked at made the current wallet count as an old copy. |
| [284](bugs/284-a-backup-from-before-the-mirror.md) | A backup from before the first mirror sold twice. |
| [285](bugs/285-root-locks-the-wallets-user-out.md) | One command by root locked a wallet's user out. |
| [286](bugs/286-a-passphrase-beside-the-open-phrase.md) | A renamed store took a passphrase while its phrase lay open. |
| [287](bugs/287-no-home-no-note.md) | With no `$HOME`, a directory that was put back paid a key twice. |
| [288](bugs/288-the-way-back-from-a-lost-file.md) | After a lost store, the commands and the guide led away from the money. |

Two slips were mended with them. `ErrMended` did not cross the socket of a served store. A mirror that bccdaaf2 had put beside its store was not found after the two were moved; it now is, if the store was opened before the move.

All six concern which file counts, or who can read it. No fault was found in the rule for keys.

## What held

Each key was run until it exited with 0. Six runs in ten were sent SIGKILL or SIGTERM after 5 to 160 ms, and a quarter had a timeout of 1 to 90 ms.
Each key ended with exactly one confirmed payment, and always showed the same id. `check` passed, and the audit balanced. The table is of a run before the mends above. One after them also held, with 748 commands and 21 shops killed.

| command | keys | at once | exit 0 | 1 | 4 | 5 | killed |
|---|---|---|---|---|---|---|---|
| `wallet pay`, two callers for each key | 100 | 2 | 200 | 0 | 162 | 0 | 133 |
| `mint` | 30 | 1 | 30 | 4 | 61 | 1 | 62 |
| `redeem` | 30 | 1 | 30 | 0 | 65 | 0 | 62 |
| `wallet pay` through the example shop, which was killed 22 times | 200 | 6 | 400 | 2 | 338 | 0 | 272 |

Exit 1 came from a look-up that timed out, and from coins that were reserved. By the code, both come only while the key is unused.

- **Pasted text.** A new request, one of bccdaaf2, an address and a receipt were each given in 26 forms, and in ten ways of saving a file. Each was paid or taken once. Every other form was a repeat, or was refused with its cause.
- **Files.** A hard link, a copied directory, a cache directory that cannot be made, and payments by the old and new programs in turn lost nothing and paid nothing twice.

## The times

These are medians of seven commands, in ms, with the mean CPU time in brackets. The wallets had no passphrase. They shared three cores with the demo and with other work, so trust the CPU times more.

| | a new wallet | after 50,000 payments |
|---|---|---|
| `wallet pay` of bccdaaf2, with no mirror | 146 (81) | 531 (357) |
| the same, with a mirror | 136 (81) | 1,078 (706) |
| `wallet pay` now | 190 (87) | 1,192 (736) |
| with a key | 170 (86) | 1,872 (871) |
| a repeat of that key | 62 (40) | 1,345 (757) |
| `redeem` of bccdaaf2, with no mirror | 226 (84) | 550 (344) |
| `redeem` now | 235 (90) | 1,572 (840) |
| the first opening, which starts the mirror (one run) | 61 | 2,256 |

With a long history a command costs about twice as much, since opening now checks a mirror of 106 MiB as well as a store of 80 MiB. A script that pays often should go through a program that serves the store.

## Judgements

- **The note in the cache directory** is sealed and private. It shows only that a wallet exists, and when it was used. There is one small file for each wallet, and none is removed, since an idle wallet needs its note as much as any.
  It cannot tell a backup from a test's fixture, so a test that opens a stored wallet needs a cache directory of its own. Ours have one. Tests that make new wallets leave notes, but never read another run's.
- **`WALLET.phrase`** is written only for a store with no passphrase, whose keys are open anyway. After bug 286, only a restore can put a passphrase beside it.
- **Failing once with `ErrMended`** is kept. That call has paid nothing, and a failing disk would otherwise go unseen.
- **A wallet that is moved out of a directory which its user cannot search** is refused, although it is current. We kept that, since the files may be copies, and the first mirror may still be in use. The error now gives the remedy.

Real containers, a full cache directory, a real failing device, and the cluster's own rejection of a payment with a key were not tried.
