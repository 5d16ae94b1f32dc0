# 602. A reservation's token begins like a caller's secret

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

Both are called tokens, and both began with `kest1`. One is handed to a stranger, and the other can spend all that a bank holds. An error even asked for the word that begins so.

A reservation's now begins with `kesv1`. See `TestAReservationsTokenDoesNotLookLikeACallers`.
