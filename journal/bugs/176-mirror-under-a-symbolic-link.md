# 176. A mirror whose path goes up from a symbolic link is made in another place

Mended. 2027-01-06.

## How it showed

A second reader of [bug 167](167-mirrors-path-is-changed.md) found it. The working directory was `home/link`, a symbolic link to `disk2/sub`.
`kestrel wallet create --mirror ../m` made `home/m`, beside the store, and not `disk2/m`. A restore with the same path then found no such file.

## Cause

`OpenMirror` uses `filepath.Abs`, which removes `..` from the text of a path without following links. `Restore` and `checkNewMirror` ask the system about the path as it was given.

## Fix

`absolute` resolves a link only where `..` goes up from it, as the system does. Every other path keeps its spelling, and so does a path that a store has saved, which has no `..`.
The store's own path had the same fault, and goes through the same function. `Order.Save` could put its temporary file in the wrong directory, and sync that one, so it no longer tidies its path.

## Tests

`TestAMirrorIsMadeWhereItWasNamedUnderASymbolicLink` has the link in the path, and `TestFilesAreMadeWhereTheyWereNamedFromALinkedDirectory` in the working directory. `TestAnOrderIsSavedWhereItWasNamedUnderASymbolicLink` saves an order. All three fail without the fix.
In the reader's steps, the real command now makes `disk2/m`, and restores from it.

## Cost

A mirror that was made in the wrong place stays there, and its store still finds it. Naming it again by the old path starts a mirror in the right place.
A store that was made in the wrong place must now be named by the path that it really has. A path that goes up from a directory which does not exist is now an error.

## Attack

A second tester gave the real commands 12 paths that go up, from each of three working directories, through links, links to links, a missing directory and a plain file.
Where the system could follow the path, in 18 cases, `create`, `mirror`, `restore` and a salvage all made their files where it leads. In the other 18, `create` was refused.
An order was also saved, signed and submitted through such a path. Nothing was found.
