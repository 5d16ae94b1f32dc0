# 81. A stranger stops payments with costly TLS handshakes

Mended. 2027-01-05.

## How it showed

With no credential and 40 handshakes a second at each validator, the median payment took 9 to 12 s in the third outside trials, and 25 s when we ran the case again. The cluster had two cores.

## Cause

The ports limit handshakes on the assumption that each takes under a millisecond, but the stranger chose the cost. The TLS library searched all of the caller's certificates
for a chain to the authority, and the server offered every curve. A home-made chain of 24 certificates cost 25 to 27 ms, and a key share of P-521 cost 2.5 ms.

## Fix

The authority signs every certificate directly, so a server now checks only the caller's first one, and offers three fast curves. That check runs before the library
verifies the caller's signature, so a key that a stranger chose is never used. Since the library no longer records a verified chain, `pki.Peer` now names nobody
unless the handshake was completed. Every port takes its settings from `Credential.ServerConfig`.

## Tests

`TestAStrangersHandshakeIsCheapWhateverItOffers` and `TestStrangersHandshakesDoNotStopPayments` failed before the fix. With it the long chain costs 1.0 to 1.2 ms against the usual 0.8,
and in the same flood the median payment takes 17 ms and the longest 81 ms. `TestAServerTakesOnlyItsOwnAuthoritysCertificates` guards the new check, and the planted bug `any-certificate-is-taken` shows that it does.

## Cost

A client that offers only P-384 or P-521 for its key exchange can no longer connect. TLS 1.3 requires every client to support P-256.

## Attack

Not yet made.
