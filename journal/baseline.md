# The baseline

The baseline is commit 3285ad3, the first at which `steady.json` (40,000 machines, 300,000 updates) kept every promise on one
32-core host with a revocation p99 under 2 s. It already has waves, because nothing earlier got under 2 s on that host.

| Host | Revocation p50 / p99 / max, ms | Memory |
|---|---|---|
| Xeon, the run that earned the tag | 528 / 1,639 / 2,054 | 75 GiB |
| EPYC, three runs against 79da95e | p99 1,985, 1,182, 1,206; the later commit 1,876, 1,319, 1,150 | |
| Another EPYC, three runs against b1f0533 | p99 3,396, 1,805, 1,597; the later commit 3,586, 1,849, 1,744 | 73 to 74 GiB |

No intruder was accepted in any. The work since has not moved the one-host headline: each difference is inside the baseline's own
range, and the same commit varies more between hosts than between versions. It cut the first exchange's p99 by about half, and the
host's CPU by 5 to 8%. `one-host-floor.md` says why the headline stays.
