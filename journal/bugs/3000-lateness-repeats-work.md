# 3000. Lateness alone repeats work

Mended. 2027-01-10. No answer was wrong.

Under overload a confirmed payment was verified 1.5 times, and stamped up to 3 times.

- A request that was 300 ms late was copied to another checker, however busy all were, and a checker dropped one after 250 ms. Copies now come from a budget of a sixteenth of the requests, unless the checker is silent, and a request is kept for 750 ms.
  With all checkers half a second late, 1,539 requests were sent 3,132 times, and now under an eighth more (`TestCheckersThatAreAllFarBehindAreSentAnEighthMoreAtMost`).
- A validator repeated every late call each second. It now repeats one, unless a later call has been answered (`TestASlowLeaderIsSentOneCallAgainInASecond`).
- The second site's questions waited behind payments and were refused with them, and the client then sent a whole copy. They now have their own line (`TestQuestionsNeedNoCreditAndPaymentsWaitForIt`).
