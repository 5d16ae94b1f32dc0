# Many providers under load

10 January 2027, after e5397d0c. Current. It follows [the design for idle ones](many-providers.md).

## The problem

2,700 clients that offered 130,000 a second had settled under 10,000. On four cores, 1,000 that offered 6,000 settled almost none, and the generator stood still for 94 s. Profiles of both sides showed three sorts of cause.

- **Lateness multiplied messages.** A client with anything to repeat ticked every 5 ms, and might repeat 1,000 payments a second, whatever its load. A confirmation that waited for the journal brought a tick too.
- **Each message was two packets.** Connect writes a message's five bytes of head apart from its body, and Go's transport sends whatever one read gives it.
- **The laboratory.** The search for a free port took a seventh of the validators and a ninth of the generator, once connections were being replaced. Parsing unchanged credentials took another eleventh of the generator.
  And `bench --local` runs the delay line in the generator's process, so a generator that is behind slows every link between the servers.

Among 10,000 providers at a million a second, about 9,000 send 5 to 50 a second each. By arithmetic all send 140,000 messages a second, and as many again to second sites. No batching can lessen that by much. So what counts is the cost of one message and its answer, and that trouble adds none.

## What changed

| change | what it gained |
|---|---|
| A client is busy from 1,024 payments a second, and not 256. Below that it keeps to one second site. | One that sends 350 a second has 5 streams, and not 17. |
| Such a client gathers for an eighth of its oldest copy's wait, from 20 to 80 ms. It repeats at twice its own rate, unless answers earn more. | On a fake clock, 1,000 payments that are a second late take 980 packets, and prompt ones 1,300. Probes add 5% to their copies. |
| A validator writes one response for eight answers, and 2,000 a second for each core besides, which the streams in use share. A stream that has answers often needs no heartbeat. | A bound, which a test shows. Heartbeats are outside it, since they are a promise. |
| A message is one packet. | With 300 providers and a look-up for each of 3,000 payments a second, the median was 214 and 245 ms, against 1,107. The four cores were full. |
| Up to about fifty coins are looked up on the stream. The rules for two sites are those of a call, since only the carrier differs. | A sale needs no call. Not measured by itself. |

The first three were not measured apart on a cluster.

## Measured

On one quiet machine of 32 cores without IFMA, `retail` came due at 130,000 a second for 12 s, and two sites were lost halfway. The clients' journals were in memory. No answer was wrong, and no run had more elections than the loss needs.

| providers | settled a second | longest wait, s | server CPU, µs | validators | their writes a second | cores of the generator and delay line |
|---|---|---|---|---|---|---|
| 5, at 059193d7 | all | 1.21, 1.08, 1.14 | 56, 52, 51 | 20, 19, 19 | 3,100 | 3.5 |
| 1,500, at 66aca1e6 | 92,000, 84,000, 76,000 | given up | 130, 134, 143 | 80, 84, 91 | 56,000 | 18 |

**So 1,500 providers still fill that machine, though it no longer stops.** They send about twice as many messages for each payment as the large size does. A message and its answer cost a validator about 110 µs.
The profile is flat: the socket's reads and writes are a quarter, and the scheduler a tenth. At that cost the large size would need 31 more cores, which is 1.3 to 1.6 times the CPU of five providers. **That misses the aim of 1.3.**

One disk cannot stand in for hundreds. 300 journals on a disk that other work shared gave a median of 419 ms at 3,000 a second, and it was still rising. Give such a generator `TMPDIR=/dev/shm`.

On 40 machines with 30 validators and 15 generators, 2cb76fca then ran `phones` with 10,000 providers, once. At 200,000 a second most generators saw a median of 265 ms and a p99 of 370 to 600.
At 400,000 the generators were full, at 220 to 280 µs a sale, and about 330,000 settled. The cluster did not collapse, but validators took 200 µs a sale, a fifth of it for the collector. A small provider's sale is four messages and their answers.
Their profile also had many cancelled calls. So a question now goes to the other three sites only after one and a half times the usual wait, if that is over 350 ms, and a generator of many providers collects a third as often. Neither has been measured on a cluster.

Two of the seven scripts of `TestPaymentsSettleBesideAFault` failed when three ran at once on four cores, one of them before its fault began. Both passed when run alone. Their clients were busy before, and are not now.

## Our own server of HTTP/2

300 providers sent 3,000 a second on four crowded cores, with the generator in a process of its own. Each ran once.

| | validators' cores | a validator's memory, MB | median wait |
|---|---|---|---|
| five providers | 0.27 | 75 | 162 ms |
| our server | 0.65 | 135 | 419 ms |
| the standard server | 0.88 | 150 | 1.4 s, and it fell behind |

So the standard server adds three fifths to what many providers cost, while it settles less. It also gives every connection the same window, so 10,000 could make a validator hold 10 GiB, or else the large ones would be held to 64 KiB. We kept ours.

## A large provider

In the sender's model, one that sends 50,000 a second gives each of ten validators at home at least a twelfth. It picks the one with fewest unanswered. So one that takes 100 ms longer keeps three fifths of its share, and one that takes 200 longer gets
almost none from then on, for under 1.5% more copies. After two sites vanish, the oldest payments leave at 350 ms and the last by 450. If all waits were 520 or 780 ms before, the last leave by 525 or 815. We changed none of that, but mended [two faults in the second site's word](bugs/6500-a-moved-payment-waits-for-its-question.md).

That word cannot come much sooner. With spread leaders a steered payment's leader is at home, so the word must go to another site and back, which is 40 ms at least.
Asking a third site when the second is late was dropped on paper: by then the payment has settled, so the question goes through the log, and takes as long as the wait would have.

## What stands in the way

- **The cost of a lone message.** Reading many sockets in one system call would need another poller than Go's.
- **A lone payment that takes over 225 ms** costs two heartbeats besides, and at the large size most do.
- **Programs that follow the old advice for plain calls** are as they were. The pace of refusals counts on cores that a starved validator does not have.
- **A long overload** [starved old payments](bugs/6501-old-payments-starve-in-an-overload.md), which has since been mended in the client.
