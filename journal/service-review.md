# A review of the bank's service

2027-01-08. A model that wrote none of [the service](bank-service.md) read all of the wallet, its store, the door and the new commands, and then tried them as a bank's engineer would.
It found no way to lose a coin in the store, its log or its shared commits.

## What it found

| bug | what happened |
|---|---|
| [406](bugs/406-an-owners-name-hangs-the-wallet.md) | An owner's name in a call could hang the whole wallet. |
| [407](bugs/407-a-list-is-paid-twice.md) | Three slips paid a whole list twice. |
| [408](bugs/408-a-large-mirror-rots-unseen.md) | The commands never read a large mirror, and forgot damage that they had met. |
| [409](bugs/409-a-receipt-is-never-delivered.md) | A repeat said that a receipt was being delivered, and it never was. |
| [410](bugs/410-two-sites-are-one-thief-or-no-answer.md) | One thief could count as two sites, and two sites that could not answer spoke for all. |
| [411](bugs/411-an-old-cancellation-makes-a-wallet-stale.md) | A cancellation of version 4 could make a sound wallet stale. |
| [412](bugs/412-a-formula-after-a-semicolon.md) | A reference could put a formula after a semicolon. |

The tests of 406 to 411 were each seen to fail with the fix taken out, but of 407 only the part about the alias.
The planted bug `wallet-invalid-is-final` had become harmless, since every answer now goes to two sites. It plants the same fault another way.

For 408, reading every large file at each opening would break the five seconds to open. A note of the last check in the cache directory would do so in every container. The time is in the store's own state instead.

## What it tried, and found sound

These used real processes against the demo, with a wallet and a mirror that bccdaaf2's program had made and used.

| trial | result |
|---|---|
| The first opening, killed after 8 to 50 ms; 13 of 22 kills landed, on both sides of the first write | The next opening had the same balance and statement each time. |
| The same, with nine limits on a file's size in place of a full disk | Eight failed with the cause, and all nine opened afterwards. |
| bccdaaf2's program on the converted wallet | It calls the file damaged, which misleads, and changes neither file. |
| An older store beside the converted mirror; both old files put back; a restore from the old mirror | It catches up; it is stale; it is whole. |
| A request that the old program had paid | It is a repeat. Its line in the statement has no reference. |
| TLS, with HTTP/2, with and without a token | Served, and refused. |
| A mint to 1,023 banks that lasts two days, two receipts, a repeat, and the day's report | 1.4 s to prepare, sign and submit. The report agrees with the audit. 1,024 are refused. |
| `pay-list` of 12,000, killed six times, of which one came after a payment was saved; then edited; then run again | The edit was refused, and the balance was exact. |

`TestAConversionThatIsCutShortAtAnyWriteGoesOn` and `TestWithTLSNothingIsServedInTheClear` keep two of those.

## Two seconds, and speed

`BenchmarkService` ran on `reference` with the cluster, the load and the service on three cores, while the rest of the machine was overloaded. Each run lasted 10 s.

| payments a second | no fault: p99, most | two sites vanish: p99, most, count over 2 s |
|---|---|---|
| 400 | 1.76 s, 2.18 s | 1.48 s, 2.17 s, 2 of 4,000 |
| 200 | 0.82 s, 1.15 s | 1.59 s, 2.02 s, 1 of 2,000 |
| 200 | 0.66 s, 1.03 s | 1.21 s, 1.96 s, none |

So **two seconds are not shown**, and neither are 10,000 a second. Asking a second site follows the failover, and leaves little room.

`BenchmarkWalletAlone` gave 2,900 a second there. Its profile is flat: reading rows takes 26%, commits 13%, and checking the payee's key 6%.
Counting `Submit`'s answer as one site was not built. It would spare the cluster one question of two, but no round trip and little of the service's time, since questions share requests.
The stream would also have to name its certificate.

## What is left

- A new key pays a list again, even if the same lines are unfinished under another.
- An empty `owner` is `default`, so a caller's unset variable pays from the bank's own wallet.
- `issuer report` takes its audit from one validator.
- Not tried: a million owners, a file that is really large, a real full disk, a real spreadsheet, the limits on connections, a receipt posted over TLS, and `variants` beyond the builder's run.
