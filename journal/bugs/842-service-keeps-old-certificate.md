# 842. The service serves its expired certificate after a renewal

Mended. 2027-01-09. X30, found by an outside test of what Kestrel relies on.

## How it showed

Callers got "certificate has expired", though its files had been renewed.

## Cause

They were read once.

## Fix

A handshake reads them again, at most once a second. While they are no pair, the last good one is served.

## Tests

`TestARenewedCertificateIsServedWithoutARestart`.

## Cost

None.

## Attack

A second tester ran the first script again, and it held.
