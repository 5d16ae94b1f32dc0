# One rule for "was this paid already?"

2027-01-09.

## The problem

Outside tests found six ways in which a repeat paid twice or answered wrongly: bugs 800 to 805. Each kind of payment had its own test for lost history, and its own idea of a payment that a restore had lost.

## Options

| option | for | against |
|---|---|---|
| One function that saves and sends every kind | No kind could skip a check. | Orders have many copies, lists many payments, and captures no coins of their own. Their rows are released, so all would need a migration. Not built. |
| One type for the doubt, one meaning of "lost", and one test of every kind against every fault | No row changes its meaning. | A new kind must still ask, and must join the test's table. |

We chose the second. `wallet/history.go` answers "may I have forgotten this?", and `saved.lost` ends a key. `TestEveryKindIsPaidOnce` compares answers, balances and statements with a ledger in memory.

## Lists

A corrected list looks like next month's. We first refused any two lists that shared a line while one was unfinished, which stopped a bank's program: see [802](bugs/802-two-lists-pay-one-line.md).
Now a person's file is compared line by line, and a program's list only as a whole.
