# 176. A mirror whose path goes up from a symbolic link is made in another place

Open. 2027-01-06.

## How it showed

A second reader of [bug 167](167-mirrors-path-is-changed.md) found it. The working directory was `home/link`, a symbolic link to `disk2/sub`.
`kestrel wallet create --mirror ../m` made `home/m`, beside the store, and not `disk2/m`. A restore with the same path then found no such file.

## Cause

`OpenMirror` uses `filepath.Abs`, which removes `..` from the text of a path without following links. `Restore` and `checkNewMirror` ask the system about the path as it was given.

## Fix

None has been tried. The links before a `..` should be resolved first. The path is also compared with the one that the store has saved, so resolving every link could make the usual mirror look like a new one.

## Tests

`TestAMirrorIsMadeWhereItWasNamedUnderASymbolicLink` has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.
