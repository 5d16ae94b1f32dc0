# 6500. A payment that has moved waits for a second question

Mended in dcf228db. 2027-01-10. No answer was wrong.

## How it showed

We had the client log every step of its slowest payments, as two sites were lost at 16,000 a second. The slowest had its first site's answer at 805 ms, and ended at 1,039, though another site had confirmed it at 778.

## Causes

- A payment kept only the latest answer to a question. One from the site that also had its copy, which is of no use, replaced the one that was.
- The question of a payment that vanished with its site hears "undecided" after half a second. By then a copy is at another site, but the client asked again only once that had been answered.
  The second question then went through the log. In the sender's model, with waits of 260 ms, the longest wait was 1,145 ms, and is now 975.

## Tests

`TestAQuestionsAnswerIsKeptThoughTheSiteWithTheCopyAnswersOneLater` and `TestALargeProviderLosesLittleMoreThanTheSilenceOfTwoSites`.
