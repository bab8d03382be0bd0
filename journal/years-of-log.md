# Years of log

A check of 0.8.0 found four ceilings that a fleet of 40,000 meets within a year or two: 1.2 kB of disk for each update, 1.5 kB of a signer's memory for each machine in `list --state any`,
220 s and 36 GiB of writes to rebuild a server from 3 million updates, and a token run that was quadratic. Version 3 then put every token in the log, and so in every server's memory, for good.

## Method

Logs come from `lab/history`: one update to a block, six rotations to two joins to two departures. Three replicas and 12 signers run as static binaries on loopback, pinned to 8 cores of a
host whose load was 50 to 220. One process plays a root in each depot, and answers polls with every machine's real key. For the log of three years the generator was changed to record a
token before each join, with a life of one day. A catch-up has one replica as its source, on the same cores. Writes are the process's `wchar`. Figures are single runs unless they say otherwise.

## The disk

| Bytes for each update, at 400,000 machines and 3 million updates | Before, estimated from the formats | After, measured |
|---|---|---|
| Seal | 522 | in the next row |
| Header and body | 490 | 422 |
| Indexes of updates and old keys | 110 | 34 |
| Former machines, with their new indexes | 50 | 57 |
| Credentials and pages, with the copies that wait to be merged | 41 | 78 |
| The whole folder, measured | 1,270 | 606 |

Dropping seals alone leaves about 750, which is not half. The rest comes from two hashes in each header that a bundle can work out, and from indexes that keep eight bytes and let the block confirm a match.
Letting pebble keep a compression that saves under an eighth came after that measurement, and saved 3% of the blocks where a tenth was expected.

Not taken:

- A reference in place of the old credential in each outcome would save 190 bytes more. Serving a block would then take a random read for each update.
- A file of blocks beside pebble. Backups, damage, full disks and the simulation would each need a second path.
- Converting an old store when it opens. A signer on a full or read-only disk must still start, so old rows stay readable and are bundled in the background. Their `u` and `k` rows stay.

It costs this: reading one old block takes 55 to 70 µs, against 21, and a fork below the last 32,768 blocks raises the alarm but may have no evidence to export. A server that had caught up never had that evidence.

0.8.0 calls whatever it cannot read damage, sets the store aside and fetches again. Its only refusal that changes nothing is for another network's store, so the format's number went into the stored genesis.

## Catching up

| Change, each on top of the last | Seconds | Written, MiB |
|---|---|---|
| 0.8.0, from the earlier check | 222 | 36,000 |
| Bundles; gathered writes of 48 MiB, as tables | 158 | 6,173 |
| Replay on all cores; asking ahead; no second decoding for the annex | 97 | 5,006 |
| Replay beside the loop; writes of 98 MiB; merging eight writes and not two | 68 | 3,335 |
| A source that has bundles, whose answers hold twice the blocks | 58 | 2,904 |
| Writes of 146 MiB; a scan no longer clones the unwritten rows | 52 | 2,713 |
| The next replay does not wait for the loop | 42 | 2,529 |
| The same code twice more, at a lower load, and counting the last merge | 34 and 33 | 2,708 |

The store is then 1,700 MiB. The commit that this work began from was timed only on 300,000 updates, where it took 18 s and wrote 2,731 MiB.

The floor is about 8 s: 3 million signatures at 19 µs, on 8 cores. What remains is two serial stages of about equal length. One applies the rules, and the other updates the directory and sorts the rows.

Wrong guesses:

- That the write-ahead log and the levels made the 36 GiB. Much of it was pages: each update changes one of 7 kB, and each answer of 500 blocks wrote them all.
- That the tree of unwritten rows was slow because its items were large, and then because scans cloned it. It is mostly cache misses, and still takes 4 µs for each update.
- That the stages overlapped once replay was beside the loop. Timers showed the replay waiting 3 ms of every 18 for the loop.

Larger answers would have saved page hashes. They were not taken because a server keeps one seal for each answer, and could then serve nothing smaller over a thin line.

## Listings and names

Pages are ranges of identities, because a machine keeps its identity when it goes. So no server holds a view open for a slow reader, and no machine is listed twice. A list of over one page is therefore sorted only within each.
A table by height of departure would have kept the order, but every old store would have needed converting.

## Tokens

No rule reads a clock, so no token's record can be dropped without a new version of the rules. Keeping old records encoded in memory would still take about 160 bytes each.
They now stay on disk, with 8 bytes in memory, so that a question about any other token reads no disk. With 2.2 million tokens that list is 20 MiB.

The token run was linear already when it was measured again: 4.4 s for 10,000, 12 s for 40,000 and 33 s for 110,000.

## What still grows

- The identities of machines that have gone: 67 MiB after three years. They decide which admissions are valid, and opening checks their number against the head.
- A start reads each of those rows and two for each token, and takes 3.4 s.
- `token withdraw LABEL` and `list --token LABEL` fetch every token that ever had the label, in one reply.
- `log -n` and `token list` hold their whole result in the command, though the server sends pages.
