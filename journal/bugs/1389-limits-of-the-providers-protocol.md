# 1389. Three limits of the provider's protocol

Open. 2027-01-09. K54, K79 and K103, from reviews and an outside check.

**K79: plain clients took up to 6.6 s as two sites were lost.** That check's client doubles its pauses up to three seconds, which the protocol's page allowed, and sends one copy at a time.
The page also told a plain client to take one site's word, and never to repeat a refused copy. It now bounds the pauses, and has two sites agree.
A client written to it [waited 0.9 s at most](../client-defaults.md) at a low rate. Nobody has run one at the peak, where [63](63-one-fault-at-the-peak.md) still applies.
We also cut that check's pauses to 250 ms, and ran `--plan payday --rate 5000 --duration 1m --seed 954895572` once, on five cores of a busy machine. No answer was wrong, but the loss of two sites still cost up to 3.8 s, and 2.1 s for payments sent to every site.
The machine's timers were up to 0.6 s late, and that client follows few of the page's other rules. So the pauses alone are no cure, and we have not traced the rest.

**K103: a starved validator says "try again".** One whose own loop has stood still had sent no probe, and yet refused at once. It now gives its probes their 450 ms first (`TestAStallOfOurOwnIsNotTakenForACut`).
The rest stays. We promise that a validator which hears no majority says so within 0.9 s, and one whose readers get no processor hears none. So no longer wait is allowed.
`TestASilenceOfTheOwnSiteTooIsNotAtOnceTakenForACut` holds that bound. The answer is true, and the Go client sends the payment elsewhere at once. The starvation itself is [75](75-scarce-processors.md).

**K54: a payee can guess the payer's change.** Each guess is the question that the coin's owner would ask, and calls carry no proof of ownership, so no validator can refuse one and answer the other. `TestNobodyCanGuessTheValueOfAnothersCoin` shows it, and fails.
The cure is a wallet that sends change to fresh keys. A signed `keys.json`, with its former keys, is likewise a new feature. Neither has been built.

## Attack

None yet.

## The expected failure

`TestAStarvedValidatorTellsNoHonestProviderToTryAgain` shows K103. K79 has none: it is not traced, and has shown only on real processes under load.
