# 86. A new provider has no limit, a silent stranger is held too long, and old toolchains are admitted

Mended. 2027-01-05.

## How it showed

The third outside trials found that a new provider could fill the shards in 20 minutes, and that a connection which sent nothing to the API port was closed after 30 s, where 15 are promised.
They also read that `go.mod` admitted releases of Go with known holes in TLS.

## Cause

No limit was the default. The kernel kept a silent connection for 15 s before the port's own 15 s began.

## Fix

The map gives a provider that it has not seen before a limit of 1,000 payments a second at each validator. The provider `default`, which `init` makes for trials, still has none.
The kernel now keeps a silent connection for 3 s, and the port for the other 12. `go.mod` requires Go 1.26.8.

## Tests

`TestANewProviderHasALimitUntilTheOperatorLiftsIt` and `TestASilentStrangerIsHeldNoLongerThanPromised`.

## Cost

An operator must raise the limit of a large provider. A caller of the API has 12 s for its handshake and first request, where it had 15.

## Attack

A second reader checked that a provider keeps its limit when its credentials are revoked and issued again, and that 12 s leave room for a handshake and a first request over round trips of four seconds.
Nothing was found. This was reading only.

Another reader ran each hole on real processes, and found nothing.

- **The limit.** A new provider got 5,983 answers from a validator in five seconds, where `default` got 206,000. No order of `limit`, `revoke` and `issue` made a provider without one, and it outlasted a new founding of the map.
- **The stranger.** Fourteen kinds of connection were tried at each port: silent ones, a byte at several moments, a byte a second, half a greeting, endless cipher notices, and a revoked credential that then says nothing.
  The longest lasted 5.0 s at the peer port, 15.0 s at the admin port and 15.1 s at the API port, as the caller timed them.
- **The toolchain.** Both `go.mod` files require 1.26.8. We could not run `govulncheck`.
