# 6861. A link stays open if its greeting cannot be answered

Mended. 2027-01-10, at 24ae324a.

## How it showed

`TestDatagramsAreRefusedOnceTheirLinkHasEnded` failed once in three runs on busy cores.

## Cause

A listener adds a connection to its link, and then answers the greeting. If the peer had hung up by then, nothing took the connection out again.
So the link still took datagrams, until the same lane was opened again or the peer was revoked. If the connection had joined a link, that did not end either, until the peer closed the others.

## Fix

A connection that has been added is removed however it ends. The test is `TestALinkEndsIfItsGreetingCannotBeAnswered`, which failed before.
