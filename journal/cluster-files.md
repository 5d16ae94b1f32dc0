# The cluster's files, and running it on one machine

2027-01-04, at 82942de. Partly replaced by [the map](cluster-map.md) and [its signed copies](signed-map.md), on providers and revocation.

These choices were reasoned about, not measured.

- **Roles are in the certificate's subject**, under one private authority, with P-256 keys. Ed25519 certificates are smaller, but
  browsers do not take them. A credential is one PEM file with both certificate and key, so `curl --cert FILE` is enough.
- **Certificates are valid from 30 days before they are made.** Otherwise a site whose clock is hours behind could not join a new
  cluster. They last ten years. A node's, auditor's or operator's certificate cannot yet be revoked.
- **Providers are listed, not blacklisted.** A revocation list that goes missing lets everyone back in; a list of good serials lets
  nobody in. The price is that a new credential works only once `providers.toml` has been copied to the validators.
- **Unknown fields are errors**, because a misspelt limit would otherwise be no limit. The version is read first, so a file from a
  later release is reported as that.
- **The number of validators is not in genesis.** They hold no state, so a later release can add some to a running cluster.
- **A local node is the running program, run again** with the arguments of `kestrel node`. Building the binary on demand needs a
  toolchain and seconds, and looking for it on the path risks testing a stale one. Under `go test -race` the nodes get the race
  detector too.
- **Local ports lie below the kernel's ephemeral range**, in blocks that a cluster claims by holding the first port. A port
  found by listening on port 0 could be taken by any outgoing connection while its node is dead.
- **The shaper holds bytes across a cut** rather than closing the connection, and holds a process's death as well, so a lost site
  is silent. After 2.5 s it loses them with the connection, as a node's kernel would. It shows loss as a stall of 1.25 round trips
  and never shrinks a window, so it says nothing about throughput under loss: see [the link between sites](connections.md#the-link-between-sites).
