# 79. Wallets stop under a provider's limits, commands hang, and a kill locks out a sound store

Mended. 2027-01-05.

## How it showed, and the causes

The third outside trials found five cases.

1. Under a rate limit of 1,000 a second, an old order could never be submitted, and 1,500 coins never checked. One refused item failed the call, and each retry began again from the first.
2. A busy wallet split its change into many coins. Those are dust, so its payments stopped when the provider's ration was used up.
3. Commands hung past `--timeout` and Ctrl-C while the program that serves the file was suspended. `wallet restore` ignored Ctrl-C at its prompt.
4. A change of mirror marked the old mirror before the store named the new one. If it was cut short in between, the store would not open.
5. A change of passphrase that was cut short left a file, which made every later one fail.

## Fix

1. The wallet asks again about the refused items alone, for as long as that brings answers.
2. A payment adds at most two coins, which are not rationed.
3. A command waits five seconds for the program's greeting. Ctrl-C ends every call to it, and so does `--timeout`, with five seconds more to show the wallet.
   Ctrl-C also ends the prompts for the phrase and for a passphrase.
4. The store first names the new mirror, and records that the old one is still to be marked. If a crash comes before the mark, the next opening makes it.
   A prototype only changed the order, which could leave the old mirror unmarked for good.
5. The file has a name that no user would choose, and one that is left over is removed.

## Tests

1. `TestWalletWorksUnderItsProvidersRateLimit`, on real processes.
2. `TestOrdinaryPaymentsSettleWhenTheProvidersDustIsUsedUp`, on real processes.
3. `TestCommandEndsThoughTheProgramThatHasTheWalletIsSuspended`, `TestCommandEndsThoughTheProgramIsSuspendedInMidCall` and `TestRestoreEndsWhenInterruptedAtItsPrompt`.
   The prompt for a passphrase needs a terminal, and has no test.
4. `TestStoreOpensAfterAChangeOfMirrorThatRanOutOfSpace` and `TestOldMirrorIsMarkedAfterAChangeThatWasCutShort`. The planted bug is `wallet-old-mirror-marked-only-once`.
5. `TestPassphraseCanBeChangedAfterAChangeThatWasCutShort`.

## Cost

A look-up that gets no answer takes six seconds to fail. A busy wallet with one coin doubles its coins with each round of payments, where it could make 16 at once.

## Attack

A second reader went through a crash at each step of a change of mirror or passphrase, and through the wait for refused items, which ends once six seconds bring no answer. Nothing was found.
The prompts were not tried on a terminal.

Another reader had `strace` kill the real commands, or fail the call for want of space, at each write, sync, rename and removal in turn. After all 61 cases of `wallet mirror` the store opened,
took another mirror, and could be restored from that. After all 59 of `wallet passphrase` it opened with the old passphrase or the new, and with the new if the command had succeeded.
