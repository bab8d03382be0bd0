# Roles are single-threaded programs behind one interface

## Problem

The simulation has to run the shipped replica, signer and agent, and replay a failing seed exactly. The lab has to run
tens of thousands of agents on one host. Both had to be settled before the first role was written.

## Options

Decided by reasoning; only the last was built.

- **Goroutines under `testing/synctest`.** The most natural Go, and time is virtual. But the order in which runnable
  goroutines and `select` cases go is still random, so a seed does not replay.
- **Pure state machines that return lists of effects,** as the Raft library does. Replays exactly, but every wait for a
  disk or a reply becomes a state and an event type. Kept for the sealing rules only, which are checked exhaustively.
- **Callbacks on a `node.Env`,** one at a time, with synchronous storage. Replays exactly, needs no lock inside a role,
  and an idle role is no goroutine at all.

## What it costs

A role stands still during its own fsync (since [mended](one-view.md)), and a slow query holds up a signer's votes, so heavy work (checking a census,
an audit) runs outside the role on immutable values. Nothing in the compiler stops a role from ranging over a map or
reading the real clock; the test that runs a seed twice and compares traces does.

`Post` runs after the messages already read. That one rule gives batching for free: a machine that finds three blocks
waiting checks one seal.

## The encoding

CBOR was the other candidate for formats. It would need a decode and a re-encode to prove that an input is canonical,
and reflection on the path that every machine runs for every block. A type's one `Code` method both writes and reads it,
so the two cannot drift, and every list states its limit where it is declared. The codec is 230 lines on `encoding/binary`.
The two were not timed against each other.
