# Servers that start together

## The problem

In 0.5.0 a signer answered the roll call while it was still starting. So eight signers restored from one snapshot confirmed each other's old head.
With every server restored across 400 blocks, they sealed a rival chain that lacked 481 of 501 acknowledged updates, and no alarm was raised.
Restored and lagging signers did the same while the others were away for 8 s, and `show` called a revoked machine trusted.

Counting only signers that have caught up is no answer alone: after a power cut there are none.

## Who else knows

Machines hold sealed heads. These ways to hear them were weighed; only the last was built.

| Option | Against |
|---|---|
| Each signer polls the fleet | Twelve polls, each signed by 40,000 machines, of the 32 that a machine takes in 15 s. A crash loop would silence `fleet`. |
| Replicas poll for the signers | After the replicas are replaced, no machine knows the new ones, and none takes their polls. |
| Signers only dial machines | It misses machines that can only dial out. |
| **Signers dial, and replicas poll if that is not enough** | Two paths into one tally. |

A dialled machine needs no poll, for its link proves its key and its first message gives its height. The replicas' poll is shared: its nonce is the hash of
the waiting signers' nonces. Agents of 0.5.0 answer both.

A starting signer's report has the old encoding and another purpose under its signature. Older programs drop it as a bad signature, which is right.

## How many depots

Three, or all if there are fewer, would let one branch office that is switched off stall a network of three depots after every power cut.
One would let a single stolen or restored machine pass an old head. So it is most of the depots, up to three. A network of two still needs both.

A machine that is behind cannot be told from one that is current: it syncs from the old servers and then agrees with them. Requiring their exact head
would therefore add nothing. The signer listens 0.5 s longer instead, and one proof from anyone outweighs all answers.
A claim without proof only fails to count, and lengthens that to 3 s once.

## An empty log

An empty roster lists nobody to ask, and looks like a new network's. The signer's keys outlive its store, so a file beside them records that it has held blocks.
Keys restored on a new host lack the file. For them there is only time for machines to dial in, scaled by the genesis's age so that a new network does not wait.

## A seal without its block

Stopping at any sealed head would let whoever gathers a seal show the header, keep the block, and stop everything. The signers that sealed it are locked
on that block, so they join the two.

## Results

With 12 signers, 3 replicas and nine machines as real processes:

| Restored | Result |
|---|---|
| All servers, old or empty, 400 blocks back | No second block at any height, and no old answer in 171 and 175 queries. The servers stop with the gap alarm. |
| 8 signers, the other 4 late by 8 s; 4 with 4 lagging and no machine for 8 s; 8 after 5 s down | Service resumes unaided, with all 574, 110 and 559 acknowledged updates. |
| None: a power cut, with 4 signers gone | A revocation is saved 0.94 to 0.98 s after the start. |

## What went wrong

- Three scripts restarted every signer with no machine running, or used a lone signer at once after its start. They now start a machine, or wait.
  The lab waited for ready servers before it booted any machine, and the benchmarks' fleets existed only in the log.
- The proof of a shown head first began at the sender's own head. A server an epoch further behind could not have followed it, and a rival chain
  with other signers showed nothing at all. It now begins at the first epoch.
- Comparing heads at any height does not prove every fork. A machine far ahead on another chain holds no header near the server's, so only the dates betray it.
