# A busy depot's uplink collapsed, twice

`steady-wan.json` on 100 hosts met its revocation target in every run, and broke P6 in three of seven. The lab splits a depot's
10 Mbit/s among its processes, so a busy peer in the largest depot had 1.1. I left that: it is harder than the scenario asks, and it
found real faults. Bytes were not counted by kind. The causes come from the records and the code, and a test holds each fix.

| Run | Routine blocks wait up to | Keepers asked late | Contacts wait for the wave | Gossip waits for the wave | P6 broken, of about 30,600 | Revocation p99 |
|---|---|---|---|---|---|---|
| 1 | 1 s | | | | 1,499 | 249 ms |
| 2 | 1 s | yes | yes | | 0 | 220 ms |
| 3 | 1 s | yes | | | 0 | 224 ms |
| 4 | 2 s | yes | | | 625 | 279 ms |
| 5 | 2 s | yes | yes | | 94 | 181 ms |
| 6, 7 | 2 s | yes | yes | yes | 0, 0 | 181, 181 ms |

Runs 1 to 4 had hosts of 4 cores, and the rest of 8. The commits were measured before their last rebase.

**Keepers (c5872a0).** In run 1 exchanges with the largest depot's busy peers were level at 1.5 s, began to climb after 20 s, and
from 36 s on stayed at the lab's limit of 10 s. A queue that never drains under a level load means that delay makes more traffic. A
dialler asked the peer's six keepers after 0.3 s without an answer, and a handshake between depots takes up to 0.6 s. So most first
contacts made six more TLS links, three into the same depot. Now it asks once a dial has failed, or at the first retry after 1.5 s.
The price: a moved machine whose old address is silent is looked for after 1.9 s.

**Contacts (a1da1db).** Heights differ at most contacts, so a busy peer sent the same blocks to each caller. A contact whose gates pass
now leaves up to 32 blocks to the tree, until the next wave is 0.5 s overdue. Runs 2 and 3 were alike, so I took this out as useless.
That was too early: the wait between waves had doubled meanwhile, and run 4 failed. Its record was lost, so that this change explains the
fall from 625 to 94 is likely and not shown; the hosts changed too.

**Gossip (9f5b93b).** In run 5 all was level until 50 s, and then the four largest depots' links were full for six seconds, while
revocations still reached them within 0.4 s. It began in a gap of 2.8 s between revocations. The recorded heads show one depot taking
routine blocks a second before the replicas released them. A joiner would do that: it jumps to the newest head, and that goes up its
tree. Gossip's grace was shorter than that second, so any machine that heard from the depot visited it. A lead of up to 32 blocks now
waits for the next wave too.

Both waits have one price. A machine whose tree fails just after a wave learns of the next revocation from its peers up to 2.5 s after
that wave, and no sooner.

## A third time, on one host

On one host `steady-wan.json` still broke P6 in some runs, and we had put that down to the processors. This time bytes were counted by kind. The late exchanges
were all with the largest depot, whose link was full of blocks that gossip visits had asked for. There were two causes.

- **Visits that never ended.** A visit stayed for as long as it was first with a head. On a crowded host some depot is always a little ahead, so
  visits gathered there, and each took its own copy of every block. A visit now ends once the machine's own source has pushed the same.
- **A herd.** When a large depot was late, all its machines that heard of a newer head visited at once. That made its tree later, which drew more. One visit is enough,
  since what it learns goes up and down the tree. Ranks from 16 up now wait a second longer for each eightfold.

The first 35 s of the scenario, held to 22 cores to provoke it:

| | Late exchanges in each run | Pushed to visitors, MB |
|---|---|---|
| 0.2.0 | 85, 9 | 26 |
| Visits end | 0, 52 | 10 to 12 |
| And high ranks wait; kept | 0, 0, 0 | 0.8 to 1.8 |

The first fix alone looked enough after one run. The price of the second is paid when a coordinator withholds from a depot whose first 16 machines
are down, or hear nothing: the way round takes up to 3 s longer in the largest depots.
