# 274. The status asks for the word for a host whose standby has confirmed payments

Fixed. 2027-01-08.

## How it showed

On real processes, a standby took c's place, and confirmed a payment with a and b. It was switched off, a and b went away, and the old host returned beside d and e.
The status offered `kestrel vouch --site c`. The flag's claims were true: the disk was as its replicas had left it, and no copy ran or ever would. A coin was spent twice, and the audit balanced. It was never released.

## Cause

A directory also forgets what a copy has promised in its name. The word did not cover that. The old host had even met the standby's nonce, and took it only as a reason to be unproven.

## Fix

A replica that knows all its own incarnations, and is fenced by another, is barred. One whose proof rests on the word does not know them all, and is only unproven, as before.
The flag, the status and the manual now ask that no copy *has run* in the directory's place.

## Tests

`TestTheWordDoesNotProveAnOriginalThatItsStandbyHasFenced` and `TestAFenceIsEvidenceOnlyIfTheNonceCannotBeOurOwn`.

## Cost

A fenced original needs three proven peers, all five sites, or the word for its directory.
An old host that has rebooted with its anchor in memory cannot tell the standby's nonce from one of its own last boot. Unless a peer remembers the standby, only the truth of the word protects it.
