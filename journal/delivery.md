# Delivering every receipt

2027-01-10, from a3b41ce9. Current. [The service's page](../docs/service.md#delivering-receipts) says how to use it.

## The problem

A payroll of 50,000 was confirmed in 6 s, and the staff's bank learnt of none. An address named no bank, `PayList` took no URL, and `Receive` needed an owner's name that the payer lacks.
By hand it took 50,000 calls and 62 s. Where a request had a URL, each pair of banks had to swap tokens, and [one receipt went in each post](receipt-queues.md), at 700 a second.

## The choices

Only the chosen options were built. The others were weighed by argument.

| question | chosen | instead of | why |
|---|---|---|---|
| Who carries a receipt? | The payer's service. | An inbox in the cluster. | The cluster keeps only hashes, and its log would grow by more than the payment itself. |
| How does an address name its bank? | `kes1…@name`. | A field inside the address. | The part before the `@` is today's address, so a coin's owner does not change, and an old program refuses the whole. |
| How does the payee's bank find the owner? | An index of addresses. | The owner's name, sealed, in the address. | That needs no row, but makes addresses up to three times as long, and nobody could add `@name` to one that they have. |
| Where is the directory? | In the map, set by the operator. | Set by each provider. | Every bank calls these addresses, so a provider could aim all the others at any host. |
| How do banks know each other? | TLS, with their credentials, at a port of its own. | Signed posts to the service's port. | Receipts show owners and amounts, so the payee must be proved before they are sent. That port also has the calls that pay. |
| What is saved? | One row for each payment and provider, in the payment's own commit. | A row for each receipt. | A list's payment has 1,000 receipts, and they follow from it. |
| What does a repeat do? | It delivers again. | Nothing, once delivered. | That needs a row kept for good. Delivering twice does no harm, and it mends a wrong name, or wages that were paid before this release. |
| Are all requests delivered? | Only with `deliver`. | Always. | A till that calls `Receive` would find the coin taken, and hand nothing over. |
| When does a post leave? | As soon as one of 32 places is free. | After a wait to fill it. | A quiet bank waits for nothing, and a busy one's posts grow by themselves. |
