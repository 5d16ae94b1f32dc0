# 1902. Four faults of lists, sales and orders

Open. 2027-01-09. An outside test of the clients found them, each with a control. None has a test yet.

- January's payroll is paid by today's program, and February's (same lines, own key) is begun by 1bac1a95 and interrupted. Today's program then says "2500 are paid", takes January's payments for 1,000 unpaid February lines, and refuses to finish it (exit 6, 'the later list "jan"'). 40,000 of 50,000 is paid.
- If the service dies while `kestrel wallet receive` works through it, the command exits with 1, as for a bad receipt, though the coin was taken. The repeat exits with 1 too ("received already"), so no run ever tells a script to hand over the goods. 6 of 12 kills, timed 30 to 160 ms into the command.
- An order that has waited for its signatures never settles at the default timeout, however often `issuer submit` is repeated (exit 4 after 45 s each), on a healthy cluster.
- After a succession, `issuer orders` lists a bank's earlier, unsubmitted redeem as "open", though it can no longer settle (submit exits with 1).
