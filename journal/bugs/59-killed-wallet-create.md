# 59. A killed `wallet create` leaves a wallet whose phrase nobody saw

Mended. 2027-01-05. This page covers the wallet's part of bug 59, and not the client's.

## How it showed

In the third outside trials, a kill left a working wallet, sometimes without its mirror, before the command had printed its recovery phrase.

## Cause

The store got its name first. The mirror and the phrase came afterwards.

## Fix

The command holds the wallet's name with an empty file, and makes the store under another name. It renames that only when the mirror is made and the phrase
is printed. Every command refuses the empty file, and says that it can be removed.

## Tests

`TestCreateThatIsKilledLeavesNoWalletWhosePhraseNobodySaw` looks at the files at the instant before the phrase is printed.

## Cost

A kill can leave up to three files to remove. None holds money.

## Attack

A second reader went through a kill and a failure at each step of `wallet create`. None leaves a wallet that opens and whose phrase was not printed, or removes a file that was there before.

Another reader had `strace` kill the real command, or fail the call for want of space, at each write, sync, rename and removal in turn: 56 cases. None left a wallet that opens.
The same was done to the three forms of `wallet restore`, in 146 cases. Each left a file that is refused, or a wallet that was as whole and as stale as after a restore that ends.
