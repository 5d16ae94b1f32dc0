# 3002. The limits of credit

Open. 2027-01-10. No answer is wrong. See [credit](../credit.md).

- **A flood delays others by up to 2.3 s,** though none is refused. Providers get equal shares, and the simulator's four others each send as much as a fifth of the capacity. The flood also keeps half a second of payments waiting at the coordinators. `TestAProviderThatFloodsDelaysNoOther` is expected to fail.
- **One slow coordinator or shard slows all payments,** until its leader is replaced. A payment's home is not known before it is decoded, so the entrance shuts while any home that answers has no credit. The gate refused only that group's payments.
- **A rating that is too high** lengthens the queue in proportion, since the total of credit is half a second of it.
- **A Go client that is offered more than it can settle** sends its payments oldest first, so all of them become late, and not only some.
- **When a coordinator returns** after 8 s without a majority, its backlog delays the other's payments by 2.2 s, where that was 0.33.
- **Beyond 1.2 times the usual load the windows still go by delay,** so a backlog beside a [slow quorum](4200-a-slow-quorum-shrinks-the-windows.md) clears slowly.
