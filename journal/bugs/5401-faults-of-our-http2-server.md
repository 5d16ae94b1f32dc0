# 5401. Our server of HTTP/2 loses answers that the standard one delivers

Mended. 2027-01-10. Found by [a second reading](../h2-second-reading.md). None of these was released, and none gave a wrong answer.

| how it showed | cause | fix | test |
|---|---|---|---|
| Curl 7.88 reported a framing error in the place of a refusal: for 6 of 30 bodies of 300 bytes, and 28 of 30 of 70,000. The standard server had none. | An answer that came before the request's end was written together with the stream's reset. | The answer is written first. None of 90 is then lost. | `TestAnEarlyAnswerIsWrittenBeforeItsStreamIsReset` |
| After GOAWAY, a caller that was slow to read lost its last answers. | The connection was closed a second after they were encoded, though they had not been written. | It stays while a write is under way. | `TestAConnectionThatIsEndingFirstWritesItsLastAnswer` |
| With `Expect: 100-continue`, Node never sent its body, and curl waited a second. | There was no such reply. | It is sent at once. | `TestACallerThatExpectsToBeToldToContinueIs` |
| With 512 answers waiting for a window, a frame of 13 bytes ran about 900 goroutines. It took over 400 µs, and cost its sender under a tenth of a payment. | All waited on one condition. | Only those that get room are woken. A frame runs 5. | `TestASmallFrameDoesNotWakeEveryHandlerThatWaits` |
| A request with a stream number that was out of order got no reply. | It was taken for late trailers. | It ends the connection with an error. | `TestARequestWithAnOldNumberEndsTheConnection` |

## What lost

90f9f6ee sent the reset a quarter of a second after the answer, and not at all if the request ended meanwhile. Curl then showed every answer, but 4 of 25 small calls waited until their timeout.
