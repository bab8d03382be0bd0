# Queries on a full fleet

## The problem

Each query should take under 200 ms with 40,000 machines and 300,000 updates. On the demo's three machines
nothing shows, so `BenchmarkCommands` times the real binary, from exec to exit, on a signer of a
network that seals ten admissions a second. About 10 ms of every figure is starting the program.

## What was slow

Medians of 7 runs, in ms, on a shared 32-core Intel Xeon VM. The two builds ran one after the other.

| Query | First version | Second |
|---|---|---|
| `show`, by the start of a key | 148 | 87 |
| `show`, by a revoked machine's name | 147 | 79 |
| `list --key`, by its start | 99 | 80 |
| `list --signer`, for the busiest | 389 | 82 |
| `list`, all 40,000 | 1,149 | 193 |
| `list --json`, all 40,000 | 779 | 390 |

The causes were found by reading, not by a profile, and fixed together, so their shares are unknown.

- The table was slower than the JSON, which was the clue: `text/tabwriter` wrote each cell and each pad with a system call of its own. It is buffered now.
- The list crossed the socket as JSON, with two keys in hexadecimal for each machine. That one reply is binary now.
- A search that missed the indexes built maps of every machine, to serve a CSV file of thousands of rows. It now maps the
  texts that are wanted, and passes over the machines once. That suits one text and thousands alike.

## The whole fleet, and the whole log

Later runs on the same VM, under other work that came and went, so small differences mean little.

| Change | Before | After |
|---|---|---|
| `list --json`: one machine to a line, not indented, encoded on every core | 390 ms | 229 ms |
| The same, with the list allocated once as it is decoded, on a quieter host | 229 ms | 168 and 186 ms |
| `list`: text cells skip `fmt` | 217 ms | 162 ms |
| `fleet --cached` fetches only the rows that it prints, not all 40,000 | 190 ms | 24 ms |
| `export` of 300,000 updates: blocks cross the socket in binary, not base64 in JSON | 7.1 s | 3.5 s |

The first try at `export` changed nothing. The blocks had been given a binary encoding, but the socket chooses its binary replies
from a list of types, and they were not on it. Only the benchmark showed that.

## 400,000 machines, and every command

The benchmark covered 20 commands. It now runs a tour of all of them, and a test fails if one is left out. At 400,000 machines:

| ms | Before | After | Change |
|---|---|---|---|
| `show` by the start of a key | 1,315 | 374 | Former machines are read in parts, and only matches are kept |
| `list --name` | 715 | 323 | The same |
| `list --csv` | 5,880 | 1,399 | Two patterns were tried on every cell, on one core |

The worst of it was not the time. Searches ran on the node's own thread, which had been judged harmless at 80 ms. At this size one held it for
over a second, and a leader is replaced after 0.6 s of silence. A search now copies the slots on that thread and does the rest apart.

`backup` compressed a store of signatures, to save 2% at 5 ms a megabyte. It no longer does.

## Left as it is

Searches by the start of a key, or for a machine that has gone, still read every former machine. An index would cure that, at the price of
more rows for each departure and a migration. Whole lists, `export`, `audit` and `backup` cost in proportion to what they write or verify.

## Confirming the head

A query now [calls the signers' roll](stale-heads.md#queries) first. Whole commands in ms, medians of 101 alternating runs on a shared AMD EPYC VM,
with 3 replicas, 12 signers and 2 machines on loopback. Between hosts, add a round trip from a replica to the signers, or two from a signer.

| Command | Signer, before | After | Replica, before | After |
|---|---|---|---|---|
| `why` | 10.0 | 12.0 | 10.4 | 11.7 |
| `list` | 9.3 | 11.5 | 9.3 | 10.5 |
| `log` | 8.9 | 11.1 | 9.5 | 11.2 |
