# A queue of receipts for each host

2027-01-10, from 1952eb96. Current.

## The problem

Three banks' services on the demo's `reference` network showed two faults.

- With 40,000 receipts waiting for a dead bank, a healthy one had none after 150 s. With 20,000 it waited 43 s, and with 5,000 1.3 s.
- One bank got 216 to 268 receipts a second, with a quarter of a core in use at each end. By hand it took 1,500 to 2,100.

## The causes

Every 100 ms the service scanned all waiting receipts, and took the first 10,000 that were due. It then posted only 256 to each host. So a dead bank's receipts filled each scan, and most were never even tried.

The rate was Little's law. A post is answered once the payee has asked two sites for the coin and has left its [marks](wallet-marks.md), which takes about a second. 256 posts at once then make 250 a second.

## The choice

| option | |
|---|---|
| Scan as before, with a limit for each host. | Not built. A scan still reads the dead bank's whole pile, so a million receipts would add seconds to every other. |
| Key the rows by host. | Not built. It changes what released stores hold, and the payment's owner must still lock the row. |
| **A queue in memory for each host.** | The call that confirms a payment adds its receipt. A scan at the start, and once a minute, finds the rest. A host that gives no answer gets one post a second. |
| A fixed 2,048 posts at once. | Not built. Over HTTP/1 that is as many connections, to a host that may never have taken one receipt. |
| **From 256 to 2,048, one more for each receipt taken.** | 2,048 is half of what a service takes in at once. |

One run each, with the cluster, the banks and the load on three cores of a busy machine. The two changes were measured together, but each script can gain from only one.

| | before | after |
|---|---|---|
| receipts a second to one bank; the same bank by hand | 176; 638 | 701; 669 |
| the healthy bank's median wait with no pile; with 40,000 for a dead bank | 1.05 s; none in 20 s | 1.58 s; 1.08 s |

## What stands in the way of 20,000 a second

Those three cores were the limit afterwards. With more, 2,048 posts of a second each are. Only posts that carry many receipts, and a shorter wait at the payee, can pass that. Providers now [get such posts](delivery.md).
