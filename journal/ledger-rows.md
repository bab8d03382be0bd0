# The ledger writes its derived rows with the blocks

## Problem

A replica or signer must be back within a second or so of a restart, with a log of 300,000 blocks and ten times that later.
It needs the directory (credentials, used identities, token counts) before it can check a block.

## Options

- **Replay the log at start.** Verifying and applying 300,000 blocks took about 8 s here. Too slow, and it grows.
- **A snapshot now and then, and replay the tail.** Smaller appends, but a second code path, a stall or a goroutine for the
  snapshot, and a start-up time that depends on luck. Not built.
- **Every derived row in the append's own batch.** Chosen. An append writes a 2 to 3 KB checkpoint and a roster page on top of
  the block, under the one sync that it needs anyway. A bulk append writes each slot and page once, however many blocks touch it.

Opening took 0.32 s, and 0.30 s of that was the directory. It is not quite independent of the log: an identity is admitted
once ever, so the 60,000 former machines are read too (0.11 s). Asking the store for each admission instead would put a disk
read inside the pure core, so I left it.

Catching up from nothing took 13.5 s, of which the store was 5.5 s. In the profile, signatures are about two thirds of the
replay and inserting random keys into pebble's memtable about a quarter of the append.

## Damage

Pebble checksums its files, but "never serve damage" should be testable without it, so each row carries a CRC of key and value.
The test flips, truncates, swaps and deletes rows in turn, and requires an error or the same answers.

I expected the head to vouch for everything that matters. The test showed that it does not cover tokens: with a token's row
gone, the ledger opened cleanly and a withdrawn token was good again on that node. The ledger now stores how many token rows
there are. The two indexes have no such count, since checking one would read a row for every update.
