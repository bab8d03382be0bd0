# Making 300,000 real updates quickly

Every full-size run starts from a signed log that replicas and signers open as their own. Made in the plain way, each update
costs a key, one to three signatures and a seal of eight. That is about 200 µs (reasoned from 15 to 20 µs a signature), so a
minute for 300,000 and ten minutes for 3,000,000.

| Option | Verdict |
|---|---|
| Seal only the last block, which is all that a replay needs | A source answers a pull with blocks up to the next seal, so it would have to send the whole log. The disk would also be much smaller than a real one. |
| Fake the old signatures | An audit, or a wiped signer that replays, would refuse the log. |
| **Plan first, then sign on every core** | Chosen. |

The plan is integers only: who joins, rotates and leaves. Only the hash chain and the signers' sequences must then be made in
order. A rotation signs its machine's slot, which the builder decides, so the work goes in stretches of 4,096 updates: machines
admitted in an earlier stretch sign in parallel, and the few admitted in this one sign in line. Predicting slots in the plan
would have copied a rule of the product. Seals lie outside the chain and are a stage of their own.

| Updates | Time | CPU | On disk | Host |
|---|---|---|---|---|
| 300,000 | 17 s | about 2 minutes | 0.5 GB | 32 cores, shared |
| 3,000,000 | 323 s | 19 minutes | about 5 GB | held to 6 cores of a busy host; 2.2 GB of memory |

Of the larger run's CPU, seals took 34%, machines' keys and signatures 14%, the storage engine's compactions 13% and the ordered stage
13%. That stage's 149 s is the floor with any number of cores. `go test ./internal/lab/history -run none -bench Generate` repeats both.

The generator uses the product's builder without its signature checks. `TestHistoryIsARealLogWithItsKeys` puts a whole log
through the checks that a signer makes before it votes.

## Who survives

The runner chooses addresses for the fleet at the head, but those machines were admitted at different times, among others
that left. So the plan draws departures first, and gives the fleet's places to whoever is left. Keeping a fixed fleet and
letting only extras come and go would have been simpler, but the slots would have stayed in the order of admission, and a
lagging machine's changed pages would have been fewer than in a real roster.

## Lag

A machine that is 40 updates behind cannot hold a key from a rotation sealed 10 updates ago: it switches only once it has seen
that head. Giving it its older key would make it a restored disk, which is another test. So lags go first to machines that did not
change since. Only when those run out does a machine get a credential that is ahead of its head.

## The cache

A version number in the cache's name is forgotten at the first change of format, and the result is a baffling failure. A hash of the
binary would throw the cache away at every build. The name holds a hash of everything that a 60-update history writes, which takes
milliseconds and changes exactly when a format or the generator does. It would miss a change that shows only in larger histories.

The ledger is compacted once, in the cache, and its tables are hard-linked to the 15 servers. Otherwise each would copy it, and then
compact it during the timed part (reasoned, not measured).
