# A shard's loop at the large size

2027-01-10, from ba8cb13d. Current. It changes no stored byte, message or digest.
