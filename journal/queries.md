# Queries on a full fleet

## The problem

Each query should take under 200 ms with 40,000 machines and 300,000 updates. On the demo's three machines
nothing shows, so `BenchmarkCommands` times the real binary, from exec to exit, on a signer of a
network that seals ten admissions a second. About 10 ms of every figure is starting the program.

## What was slow

Medians of 7 runs, in ms, on a shared 32-core Intel Xeon VM. The two builds ran one after the other.

| Query | First version | Now |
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

## Left as it is

`list --json` of the whole fleet misses the target. It prints some 20 MB of indented JSON.

Searches by the start of a key, or for a machine that has gone, read every former machine from the store, on the node's
own thread. An index would cure that, at the price of more rows for each departure. It was not built: the cost is 80 ms, and
a signer that is late by that much is outvoted by the rest. It grows with the number of machines ever admitted.
