# A checker that can fail

The lab's verdict is worth only as much as the checker's power to say no. Three things could take that away: sharing the
product's mistakes, excusing too much, and being too slow to keep every sample.

## What it shares with the product

| Option | Verdict |
|---|---|
| Replay the log with `trust.State.Replay` and ask `Gate` | A wrong rule would approve itself. |
| Have the runner write "machine X was revoked at height H" | The runner's beliefs are what is in doubt when a receipt is lost or a conflict is settled. |
| A second implementation of everything, with decoders and the roster's tree | A second parser mostly finds faults in itself. |
| **The product's decoders, and a model of its own** | Chosen. Keys by height for each identity, and a list of authorities. |

The checker builds the signed bytes itself and verifies with the standard library, where the product uses curve25519-voi in
batches. Signatures are the largest part of its cost, so it verifies all that the run sealed, and of the generated past only
the credentials still current. What stays shared: a decoder that drops a field would fool both.

The roster's root is compared between machines, not with the model. A root that every machine gets wrong alike would show only
through P1 and P6.

## Which head was the gate at?

A payload is judged by "the machine's own head", but the head moves while the payload travels, and the application sees the
payload after the gate did. Reading the head once on receipt would blame a gate that rightly let a packet through just before a
revocation. So each end gets a range: the receiver from its head when the payload was sent to its head on receipt, and the
sender from its head at sending to the next that it adopted after the receipt. A stream that outlives a revocation is still
caught, by the first packet sent after it.

The sender's key has the same race. The first version allowed the first and last key of the range. That was a wrong guess: with
`rotation_skew` 1.2 and a WAN, packets waited in the tunnel through two rotations, and one run of 1,000 machines showed 169 false
breaches in 213,392 checks. Now any key in the range is allowed if the key changed in it. An intruder gets no such allowance,
which is what keeps rotated-out keys caught.

## Excuses

Each excuse is a span of time for one machine, and only a stop, a cut or the starting lag makes one. The first version also
dropped any exchange whose peer had been revoked by the time the lab gave up, 10 s later. That hid a lock-out of 5 to 10 s. A
revocation now excuses only if it came within the 5 s.

"Still catching up" could have ended when the machine holds the fault's marker. It ends sooner, when the machine holds what was
sealed as the fault ended, so the marker and all after it are samples.

One thing is counted and not required: that every revoked machine's stream was flowing. The load is open-loop and the stream has
one second's start, while a first contact took 670 ms at the median on a WAN of 20 to 150 ms. There 11 of 15 flowed, against 24 of
24 without delay. Failing the run would test the lab's lead time, not the product. The report shows the count, and none at all fails.

## A hundred million heads

400,000 machines adopt about 250 heads each.

| Form of one adoption | Bytes | For 100 million |
|---|---|---|
| A JSON line with three hashes (reasoned) | about 280 | 28 GB |
| Binary, with 8-byte starts of the hashes (reasoned) | 32 to 40 | 3 to 4 GB |
| **An index into a table of the distinct heads that one process saw** | 16 | 1.6 GB |

The table also keeps whole hashes, and makes P3 one comparison for each distinct head. Writing an adoption takes about 42 ns.
`BenchmarkHundredMillionHeads` reads and checks that record in 24 s on 6 busy cores, within 4 GB: 45 CPU-seconds for 800,000
signatures, 31 for the samples and 14 for reading. Latencies go into HDR histograms, rounded up, so memory does not grow with them.

Every submission is a binary search in every machine's list, which misses the cache each time. Walking both lists together would be
faster, and was left, because one update at a time gives the timeline for nothing.
