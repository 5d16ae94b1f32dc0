# 732. A killed `coin-key add` spoiled a bundle

Mended before any release. 2027-01-08. Nothing was lost.

Ten kills of `kestrel coin-key add` left one temporary file in a node's directory of a bundle. `unpack` knows a bundle of keys by its having no other file there. So it refuses such a bundle for want of a credential, however often `add` is run again.
It now passes over temporary files there, as it did elsewhere. `TestABundleAddsCoinKeysAndNeverReplacesOne` leaves one in each bundle.
