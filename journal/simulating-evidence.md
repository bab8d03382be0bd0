# Simulating machines that are far behind

## The problem

`sim/fleet` passed with a panic in the code that took a head without its pages. That code needs over 2,048 slots and a gap of over 256 blocks, and a
run had seven machines and tens of blocks. So an outsider could lock a depot out of 0.6.0, and no seed saw it.

## Getting there cheaply

| Option | Outcome |
|---|---|
| Admit 2,100 machines in each seed | Not tried: two keys and two signatures each, and a replay, would cost more than a whole run. |
| Sign them once, and share that log and its first disk among all seeds | Chosen. A seed copies the directory and the disk. |
| Seal 260 blocks by the protocol | Not tried: 12 or more votes for each. |
| Start machines from old heads of a fixed log | Rejected. It hands a machine a credential newer than its head without the proof, which no real one holds. |
| Stop the servers, and write the blocks to their disks | Chosen. It must wait until no signer has been asked to vote above the head, or the leap is a fork. |

A wide seed takes about 0.55 s of one core, on a shared 32-core host under other load.

Liars are honest nodes whose messages are changed or dropped on delivery. A scripted source would have had to follow each change to the protocol.
Only outsiders and announcers are scripted, since they say things that no honest node does.

## The judge

It does not work out what a machine should have learnt from each message, because a machine may ignore a page that it did not ask for. It takes what
the machine has enforced, checks that against the log, and from then on holds the machine to it. Directed cases require that the news did arrive.

That alone would pass a machine that refuses everyone. So each wide seed ends with the machines in pairs, which must talk.

## On 0.6.0

98 of 100 wide seeds report a head that is not whole. With that check off, 31 fail: 19 with a pair that cannot talk, 7 with a flood that is passed on, and 5 otherwise.

| Directed case | 0.6.0 |
|---|---|
| A head without pages | ends live peers |
| A denial of a machine with 20 peers | 140 dials within 2 s |
| Every prompt at once, for a minute | 811 to 850 dials by one machine |
| Replicas or roots that only announce | 10 s to over a minute without the head |
| 23 callers of a busy machine | 885 dials in the second 15 s |
| 79 callers that are 30 blocks behind | all served, 6.7 MB |
| 1,600 contacts on 1 Mbit/s | 705 to 1,011 still wait after 90 s |

0.6.0 passes the cases for old proofs, for waiting for a page, for the share of random peers and for replayed denials. Mutants show that those can fail.
It also passes the long outage, whose cost is flat in a fleet of 24, and no mutant covers that case.

## What it found in the new code

| Fault | Found by |
|---|---|
| A page after a signer's removal brought back a key that an earlier page had ended, and let a cut-off machine back in once it rotated. | reading, and 1 wide seed in 400 |
| After a restart on a full disk, a machine that had come and gone within an unstored head was let in by its old proof, and read the roster. | a directed case |
| Word of a large block held a machine from an honest source for 6 to 13 s, with no byte arriving. | a directed case |
| Callers that had just started pulled before they greeted, so a busy machine served them all. | a directed case |
| A machine that saw its re-vouch before its own earlier rotation stayed on its old key. | 1 wide seed in 4,500 |

## Wrong guesses

- With 99.7% of the roster off, 14 of 200 seeds failed because a signer's head or denial reached no machine. It draws slots at random, and found none that ran. So half of the seeds have vacant slots instead, and the rest no signer in an outage.
- The first test of a busy machine passed on 0.6.0. Its callers had live parents to wait for, and the machine had only just got the blocks, so it announced them and served none. Callers now have no source.
- Dials to denied machines looked like a leak in the budget. The caller had never met them, so it could not know who was in the slot.
- A mutant that hands no proof over survived: the refused machine asks for its page anyway.
- The case for a full uplink first had a queue without limit. No end of a link can pass 4 s of handshakes in a router, short of a fixed cap on dials, which would slow a server's rotation. It now has the lab's bounded queue, with the same limits.
- The case for announcers first counted a signer that showed its mark and hung up at once as a source. The clock now runs only while the link is open.
