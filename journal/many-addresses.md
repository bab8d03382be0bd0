# Floods from many addresses

## The problem

Each address had its own pace for large frames, its own 64 MiB of unread answers and its own turn at the node. They added up. A signer's votes
also waited for every flooding address to have its turn, and its large frames for an intake that strangers had filled.

## Options

- **One pace for all, first come first served.** A 40 kB request from a machine that is far behind would wait behind every flooder's megabytes.
  So the addresses that are in debt share the total equally, and a small sender still goes at once.
- **Refuse answers beyond an equal share.** With 1,000 addresses a share is smaller than one honest answer. So the links that have had
  something to read for longest are closed, since a reader soon has nothing.
- **Charge a frame's claimed size at its header.** A few bytes would use up seconds of the pace. Each step by which the buffer grows is charged instead, before it is allocated.
- **Let signers and replicas skip the turns.** A stolen signer could then keep a replica busy. They have a room of their own, with one slice in three.

## Figures

Three replicas, a signer, an agent and the flood, all on two cores of a shared host. One run of each, before and after:

| Flood | Addresses | Largest process, MiB | Join, s | Revocation enforced, s |
|---|---|---|---|---|
| Rival blocks | 256 | 341, 180 | 3.7, 2.9 | 3.3, 1.3 |
| Forged notices | 256 | 181, 123 | 8.6, 3.9 | 2.4, 1.5 |
| Forged forks | 256 | 105, 106 | 17.9, 9.4 | 5.2, 2.5 |
| Look-ups | 256 | 203, 202 | 22.5, 15.9 | 6.6, 2.4 |
| Unread pulls | 96 | 556, 188 | 1.3, 1.0 | 1.3, 0.3 |

At this size the old code also stayed within the test's 768 MiB and 60 s, since two cores bound the flood itself. The tests in
`internal/edge/host/crowds_test.go` are the ones that it fails: 200 addresses could send 3,232 MiB a second, and five exchanges waited behind 534 of a flood's messages.

## What is left

Memory still grows with the number of open links, up to their limit. A flood that keeps changing its address gets the turns of light users, at the price of a handshake each.
