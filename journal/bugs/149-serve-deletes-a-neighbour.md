# 149. Serving a store deletes a file beside it, and one failed accept ends the serving

Mended. 2027-01-06.

## How it showed

A tester of the clients found it. A wallet named `shop.wallet.d` held 900. Starting the shop on `shop.wallet` deleted it.
And after a moment in which the shop had no file descriptor free, no wallet command could reach it until it was restarted.

## Cause

`Serve` makes its socket in a private directory, and then renames it. It cleared both names, the store's with `.d` and with `.sock` added, without looking at what was there.
It also returned at the first error from `Accept`.

## Fix

The directory now gets a name that is free, and `Serve` removes only the one that it has made. It replaces only a socket, and fails if anything else has the socket's name.
After a failed `Accept` it waits for a tenth of a second, and goes on.

## Tests

`TestServeRemovesNoFileBesideTheStore` and `TestServeOutlastsAShortageOfDescriptors` each fail without their half of the fix. The tester's steps now leave the other wallet whole, and the commands work again once descriptors are free.

## Cost

A program that is killed in the instant in which it makes its socket leaves a small directory beside the store, which nothing removes.

## Attack

A second tester started the shop beside another wallet and then a link that had the socket's name, and killed it 40 times around its start among 624 files with names that its directory could take. No file was removed, and no directory was left.
After each of three shortages of descriptors the commands worked again, and none that had failed was carried out later.
