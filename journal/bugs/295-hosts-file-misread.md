# 295. Two hosts with no comma between them become one

Mended. 2027-01-08.

## How it showed

`kestrel init` founded a cluster with the host `10.0.2.110.0.2.2` from the line `b = 10.0.2.1 10.0.2.2`. It also took `10.0.2.256` and `0.0.0.0`. A file with a byte order mark was refused for naming no site. One that was empty, or began with a comment and had carriage returns for line ends, gave no hosts, which the commands that add nodes take for "any host".

## Cause

The reader removed all white space from a line, and any run of digits and dots passed as a name.

## Fix

White space is ignored only around a name. A mistyped address and a file without hosts are refused, with the line or the cause. Byte order marks and all line ends are read. The map judges hosts as before, so its old entries keep their meaning.

## Tests

`TestAHostsFileIsReadAsItsWriterMeantOrRefusedWithItsLine`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
