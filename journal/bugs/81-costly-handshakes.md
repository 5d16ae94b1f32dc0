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

A second reader went through the new check line by line, and found that every port takes its settings from it. `TestAServerNamesNoHolderOfAFaultyCertificate` offers certificates that are expired,
not yet valid, for servers only, of two roles or an unknown one, self-signed, signed by a provider, by an intermediate or by a double of the authority, the authority's own, and a genuine one in second place. None gets in.

The cost was measured at all three ports with a dozen offers, such as RSA keys of 8,192 bits, 14 KB of P-521 certificates, a replayed genuine certificate, and thousands of names, extensions or protocols.
The worst took 2.2 ms, where a usual handshake took 0.7 to 1.0. But 16 KiB sent one byte to a packet took 107 to 113 ms, since each packet wakes the node.
That is mended: each of a stranger's reads now counts as at least 128 bytes (`TestAStrangerThatSendsAByteAtATimeGetsFewReads`). The peer port also allowed 2,000 handshakes a second on any machine,
which could take four cores. It now allows 250 for each core, up to that number.
