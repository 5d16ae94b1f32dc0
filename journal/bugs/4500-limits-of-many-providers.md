# 4500: What many providers, plain calls and festivals still meet

Open. [Many providers](../many-providers.md) and [plain calls](../plain-calls.md) have the measurements.

- **Thousands of providers at a high rate overload one machine.** 1,500 that offered 130,000 a second settled 76,000 to 92,000. A payment that travels alone costs [several times what one in a batch does](../many-providers-under-load.md).
- **Programs that follow the old advice for plain calls** still collapse a cluster that is short of cores, for its other providers too.
- **A festival.** The default allowance of extra outputs is a sixteenth of the shards' room a day. Gifts of 100 outputs at the peak would use it in minutes. A larger default would break the promise that one provider needs
  seven days to fill half-full shards. Charging nothing while the shards are under half full would keep it, but a validator does not know how full they are. Its last audit is too old. The shards' votes would have to say.
- **A program that follows the old advice for plain calls,** and opens a connection whenever its others are full, can run out of descriptors in a failover, and stay down.
- **A client that is not busy hears one validator at each site, and one more** ([5400](5400-idle-client-hears-only-thieves.md)). If all six are revoked thieves, it draws another each minute.
- **After a change of issuer,** every client asks for the lineage every three seconds.
- **The simulator's clients are never quiet.** The gateway's tests on a fake clock, and the chaos test, cover that.
