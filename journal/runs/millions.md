# Millions of payments a second

2027-01-08.

## The questions

1. Does twice the layout carry at least 1.8 times the rate? One 32-core machine gives out at about 450,000 a second, which the smallest layout with spread leaders
   passes. That layout has five groups of each kind on 80 cores, so the question takes 160 cores, and generators.
2. If so, do 400 cores carry 3.5 million a second for five minutes, with a billion coins and through the loss of two sites?
