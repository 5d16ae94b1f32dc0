# 814. An old copy calls a paid key rejected

Mended. 2027-01-09. An outside test of clients found it.

## How it showed

A machine was put back. The repeat of a paid key was rejected, which showed the wallet to be stale. It then called the key rejected, so the caller paid under a new one.

## Cause

The key's row was believed, though the wallet had written it before it knew that it lacked history.

## Fix

A rejection of a key or a debt, from before the wallet was last stale, comes with `ErrMaybePaid`.

## Tests

`TestARejectionThatShowsAnOldCopyDoesNotCallItsKeyUnpaid`.

## Cost

True rejections from before then are doubted too, since nothing shows when the copy was put back.
