# 80. The last operator's credential cannot be replaced, and a mistyped command succeeds

Mended. 2027-01-05. [The replica that ignored SIGTERM](80-short-of-descriptors-ignores-sigterm.md) has a page of its own.

## How it showed

The third outside trials removed the only operator's credential. `credential issue` then failed for want of one, so nothing could be revoked or changed again.
`kestrel credential revok default` printed the help, and exited with 0. An earlier list of defects also had a drain that a damaged goal number left stuck.

## Cause and fix

The command loaded an operator's credential whether or not it would call the cluster. It now does so only for a provider, which the map must list.
A family of commands now refuses a name that it does not know. The map numbers a goal above any that a coordinator reports (`Goal.Outnumber`).

## Tests

`TestLostOperatorCredentialIsReplacedWithTheAuthorityAlone` and `TestMistypedCommandFails`.

## Cost

None.

## Attack

A second reader mistyped a command in each family, and left out or added arguments. Each exits with 1. Only `help` and `completion`, which change nothing, take an unknown name and exit with 0.
