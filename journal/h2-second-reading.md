# A second reading of our server of HTTP/2

10 January 2027, of 7c7205e6. Current.

## What was read

All of `internal/base/h2`, beside the handling of frames, requests and responses in Go 1.26's server, and the framer of `golang.org/x/net` 0.60. Then its use in the gateway and in `listen`, and how the client follows the list of validators.

## What was found

Five faults of the server, all mended ([5401](bugs/5401-faults-of-our-http2-server.md)). The worst hid refusals from curl. The client had also lost a documented bound ([5400](bugs/5400-idle-client-hears-only-thieves.md)).

A client reshuffled its validators with a chance of 1 in 200 at each tick, and so sometimes within its first seconds. We infer that this failed `TestAClientsConnectionsAndHeartbeatsFollowItsLoad`, with ten connections, in 1 run of 28. It now waits between 5 and 15 minutes.

## What held

| tried, on loopback | result |
|---|---|
| 16 Go callers with random bodies, a third of them cancelled part way, on small windows, also under the race detector | each got its own bytes, and none hung |
| Node with 100 calls at once, with no header table and a window of 700 bytes, with padding, and closing while it reads | bodies and trailers were whole |
| curl with bodies of 0 to 3 MB, and HEAD | whole |
| a window that shrinks below zero, and a table that shrinks to nothing, in the middle of a response | both are honoured |
| 2 MiB of padding | both windows get it back |
| CONTINUATION without end, empty or full | the connection is closed, and no handler runs |
| the author's tests of resets, pings that are not read, deadlines and wrong lengths | pass |

No way to a panic outside a handler, or to a leak of window, was seen. Floods of SETTINGS were only read about in the code: their replies have the same bound as those to pings.
Curl and Node were tried against this server with a handler that echoes or refuses, and not against a gateway. The fuzzer ran only seven inputs on a crowded machine, which shows nothing.

## What stays different

- Responses have no `Date`, and no `Content-Length` unless the handler sets one. Headers such as `Transfer-Encoding` are ignored, where the standard server answers 400.
- A handler that is writing for its connection is held until that write ends, for up to 15 s, whatever its own deadline.
- By arithmetic, a caller that reads no replies can make a narrow connection hold about 400 KiB for those 15 s: a frame, a window and two buffers of replies. The gateway plans for 256 KiB, so this matters only if hundreds of providers do it together.
- With either server, curl 7.88 shows an early refusal that also closes the connection, and then often exits with 18.

## Going back to the standard server

The edit is small: restore one `http.HTTP2Config` and one `Flush` in `gateway/http.go`, and the call of `Multiplex`. Then delete the package, its two planted bugs, `widen` and its pool. That adds about 15 lines, and removes about 1,000 with no tests counted. Two things would be lost.

- **About a third of a plain call's cost,** 135 µs against 81 to 93 in [the author's runs](plain-calls.md). Streams and `SubmitMany` share their frames among many payments, and no gain has been shown for them.
- **Windows that differ by connection.** With 1 MiB for all, a validator's memory allows about a fifth as many connections, so the bound would go back to about 2,048. With 64 KiB for all, a distant stream could not carry its share of the peak.

The second is the only strong reason, and it serves [thousands of providers](many-providers.md), which have not yet been shown to work for other reasons. Against it, one short reading found five faults that the standard server does not have, and its future fixes above the framer will not reach us.
If that scale is not shown soon, go back. A second port for large providers would give two windows with the standard server.

## The client and revocation

`docs/security.md`, `guarantees.md` and `certificates.md` give no time, now or at 1952eb96, and promise only that two revoked validators cannot fool the client. That held: one honest stream is enough to make it ask.
But `docs/changing.md` gives three seconds for the list, and says that every Go client refuses a revoked node, with no condition. That was broken, and is restored for the five that a client uses.
Neither release helps a client that took a list of only thieves, from thieves at all five sites.
