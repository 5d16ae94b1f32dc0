# 1121. Connections outlive their certificates, and waiting calls their revocation

Mended. 2027-01-09. Outside tests of the operator's tools found it.

## How it showed

Payments and a backup went on after the authority had expired. By reading, an audit or a profile that was under way when its caller was revoked still gave its answer.

## Cause

Only TLS's handshake looked at the dates. A revocation was checked when a call began, and in streams.

## Fix

`pki.Peer` refuses an expired certificate, which covers each request and answer at an admin port. A peer link reads nothing after the expiry. A validator dismisses such a connection as it does a revoked one, and that now cancels the calls on it.
An admin port closes a connection whose caller is barred during a request.

Our first version noted a link's expiry each time that its peer was identified, which raced with the reader. The handshake now does that.

A cancelled call is not told "permission denied", since its payment may settle. An expired node gets 401 and not 403, from which it would conclude that it is revoked, and stay down.
The Go client does not itself leave a validator whose certificate expires. No other node hears that validator any more.

## Tests

`TestAnOpenLinkCarriesNothingOnceItsCertificateHasExpired`, `TestAWaitingCallEndsWithItsCredential` and `TestAnOperatorsConnectionAndItsWaitingCallEndWithItsCredential`.

## Cost

A cluster now stops when its authority expires, and not at its next reconnections. A node whose clock jumps past that date loses its links until the clock is right. A peer link reads the clock once for each read of its socket, which we did not measure.

## Attack

A second tester let an authority expire under load. Payments stopped, and none of 3,925 had changed once it was replaced. A waiting audit ended at its revocation, and a waiting payment ended as unknown, and was paid once.
