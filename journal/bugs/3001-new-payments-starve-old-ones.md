# 3001. New payments starve those of a failover

Mended. 2027-01-10. No answer was wrong.

After a failover on separate machines, the oldest payments waited 20 s while new ones took 0.5.

Once refusals had lasted two seconds, the client took them for an outage. A backlog that was told "unavailable" then got one retry for four answers, and more only while waits were short.
New payments left at once, and kept the waits long. At 136,000 a second, that is 34,000 retries a second for a backlog of several hundred thousand. We traced this in the client's model, and not on those machines.

Such a backlog now takes the places of new payments once its retries settle, as one that was told "overloaded" always did. A validator also serves each stream in order of age.
After four seconds of refusals, with a quarter to spare, the longest wait fell from 10.0 s to 5.3 (`TestNewPaymentsDoNotStarveThoseOfALongFailover`).
