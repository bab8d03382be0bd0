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

## Left as it is

Searches by the start of a key, or for a machine that has gone, read every former machine from the store, on the node's
own thread. An index would cure that, at the price of more rows for each departure. It was not built: the cost is 80 ms, and
a signer that is late by that much is outvoted by the rest. It grows with the number of machines ever admitted.
