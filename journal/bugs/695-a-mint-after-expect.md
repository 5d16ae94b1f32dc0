# 695. The old holders could mint just after `issuer expect`

Mended. 2027-01-08. It broke [P108](../promises.md), and made no money that the issuer's keys had not signed.

## How it showed

The independent check's plan `succession` has the present holders sign a mint as soon as `kestrel issuer expect` has returned. At `04dc3138` that mint was confirmed, in the first of two runs.
It spent the authority coin, so the succession was then rejected. The map changed its leader in that second.

## Cause

The command returned once the map had committed. Validators and coordinators fetch the map twice a second, and took the old holders' orders until then.

## The fix

The command now waits until every coordinator that answers has that version of the map. [The guide](../../docs/issuer.md#changing-the-holders) says that one which the operator cannot reach hears of it later.

## To see it again

```sh
go run ./independent --plan succession,restore --format3 --rate 60 --duration 2m --seed 220706538
```
