# 1820. A keyed repeat reports a sale that another copy has made

Open. 2027-01-09. The attack on the fix for 1000 saw it once on real processes, with no control. It has no test yet.

A keyed `Receive` is told to try again, since its mark cannot arrive. An older copy then accepts that receipt. The first store's repeat accepts it too.

`finishSale` takes any repeat for one that may have been reported. `TakeToken` shares that. No fix has been tried. Keyed sales could be recorded as unreported too, in a row that a call with no key cannot take.
