# The brief's full size, with checkers and one queue

2027-01-08.

## The question

Does the brief hold on separate machines, with 800 million coins? One machine cannot say: five copies of those coins take 156 GB, its faults never take a
whole machine's link or cores, and all its sites share one kernel. The smallest cluster that can is fifteen servers, since a site's coins and their files need three
machines of 32 GiB, and one machine at each site for its providers.

The second run asks whether an audit that reads shards from another host still delays payments, and what the changes to elections and windows gained.
The third asks whether the least that `kestrel init` accepts, two machines at each site, meets the brief too. The fourth repeats the second with the day's last code.
