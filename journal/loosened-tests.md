# Putting back the tests that were loosened

A review of 0.6.0 found tests whose limit or workload had been changed so that they passed. These are five of them, each run on 0.6.0 as it first stood.

| Test | As it first stood | Cause | Change |
|---|---|---|---|
| A burst of joins is left to the tree for a second | 1.4 to 1.7 s in 20 seeds | A machine with no parent gave the tree as long as one with a parent, and then waited for a tick of 300 ms. | It waits 900 ms. |
| A download that stalls or drips, 8 s and 23 s | Passed | The cap had become 20 s plus up to 9, but the test never reached it. | The cap is 20 s again. |
| A joining machine waits for no datagram | Never got a head | Without a slot it had stopped asking. | It asks on a link, unless its join has one open. |
| Three pings in `revoke_in_gap` | Failed 6 times of 6 | A name failed at once while the machine caught up. An address waited. | A name waits too. |
| A flood of 256 padded notices a frame | Passed | | That frame no longer decodes, so the largest denial stands in. |

**The test of downloads proved little.** Its source was a machine, which keeps a block for 1.5 s. So in two cases the other source was asked before a byte had come, and the third failed
on 10 seeds of 20. A new test has a server for its source, and starts its clock once bytes are arriving.

**The joining machine.** Letting every machine without a slot dial a replica passed the test, and cost 3.0 links a join for 2.1, and 8,803 bytes for 7,867 on a thin uplink.
Passing the link of the join keeps both figures as they were.

**The flood: a wrong guess.** The review, and the commit that restored the flood, took the small forgery for the lighter load. It is by far the heavier. These are 48 links to each of
three replicas and an agent, over 4 s, on a shared 32-core host, one run each:

| Frame | On | Cores, all nodes | Read, MB/s |
|---|---|---|---|
| 256 padded notices, 1,076 kB | 0.6.0 | 0.7 | 69 |
| The largest denial, 338 kB | 9f3afe9 | 1.2 | 75 |
| One forged denial, 110 bytes | 0.6.0 | 10.6 | 509 |
| The same | 9f3afe9 | 18.2 | 1,028 |

A node ignored the denials of a link that had forged one, but went on reading them. Both floods stay in the suite.

**Two changes stand.** The scripts of a stale signer stop the machines, which would otherwise bring it up to date. The tests of doubt take the spares away, which would otherwise bring the head
that the doubt is to find. Each restores the state that its test is about, and changes no limit.

**One test is looser since W1.** `TestAVoidDenialInterruptsALivePeerOnlyBriefly` sent one packet after 2 s of quiet. It now sends throughout those 2 s, and fails in its old form:
a denial sets off no dial without traffic, so a pair that is quiet no longer finds each other unaided.
