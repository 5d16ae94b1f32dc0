# 132. A store that is being served takes a name that is not UTF-8 for another

Mended. 2027-01-06.

## How it showed

A tester of the clients found it. While the shop had its store open, `kestrel wallet add` with the name Müller in Latin-1 succeeded, and printed an address.
A payment to that address was confirmed, and no wallet could receive it. Two references that differed only in such a letter also became one request, so a new sale read as paid.

## Cause

A command sends its call to the serving program in JSON, which replaces each byte that is not UTF-8 with U+FFFD. The store's check of the name saw only the result, and let it pass.
The command then derived the address from the name that it had been given, and the store derived the key from the other.

## Fix

The one function that sends calls refuses any whose owner or reference JSON would change. A store that is opened directly always refused such names.
`Remote.AddWallet` and `Remote.Wallet` also no longer return a wallet, with an address, beside an error.

The fix does not bring back a coin that was paid to such an address. Its key follows from the phrase and the name's bytes, as [the guide](../../docs/wallet.md#what-others-can-learn) says, but no command derives it.

## Tests

`TestServedStoreTakesNoNameForAnother` fails without the fix, for all five calls that it tries. In the tester's steps, both commands are now refused.

## Cost

None. An owner that was added in this way is still in its store, under the name that has U+FFFD in it.

## Attack

A second reader found the same cause in the path of a mirror, which is [bug 167](167-mirrors-path-is-changed.md).
