# Runs that look the same to a node

Each section has two runs in which a node reads the same bytes and gets the same messages, and which need different answers. The cases that it can tell apart are fixed.

## A snapshot of every server (KS2), and the wait after a power cut (KL17)

- **A.** The servers lose power at height 10, and start a day later. Machine M is off.
- **B.** Their whole disks are copied at height 10. M alone gets block 11, and is switched off. The copies start a day later.

In A they should seal, and in B that is a fork. Only waiting for every machine at every start is safe in both, and a fleet of 40,000 always has one that is off. So each power cut would need approvers.
The rule lies between: a few depots must vouch, and every machine is asked. That is why B can still fork, and why A waits for `recover` when too few depots are on. Moving either limit worsens the other.

Waiting for every machine is not enough either. Block 11 may be held by no machine, or by one that it admitted.

| Can be told | By |
|---|---|
| `restore` was used | its mark, after which every machine must vouch |
| the directory was copied file by file | [the birth of `held-a-log`](bugs/bug-KS2-machine-with-the-head-is-never-asked.md) |
| only `data` was set back or lost | the height in `held-a-log` |
| any server or machine that is in reach has more | its proof, which comes before its blocks |

Other evidence for A was looked for, to end KL17's wait. B has each piece too:

| Evidence | In B |
|---|---|
| A mark of a clean stop, or of having been alive a moment ago | The image has it. The time since looks like the outage. |
| The signers noted which depots were off before the cut | Those come on after the image, get block 11, and go off. |
| The one depot that is on was linked until the servers stopped | It was imaged with them, or cut off then. A rack with its own machines is just that, and [once lost a revocation](hearing-machines-out.md). |
| The kernel has not restarted, and the files are the same | A file system was rolled back. Nor does this help after a real power cut. |

A counter that no snapshot takes back, as in a TPM, would tell them apart. Virtual ones are copied with the machine.

`recover` refuses if the one holder of the highest head shows its seal and withholds its roster. Going on from a lower head is a fork that the signers know of, so the refusal stays.

## A signer that is restored with its memory (KS9)

- **A.** A signer is paused for a minute, and its links time out.
- **B.** Its memory and disk are copied. It votes at height 11, and is then replaced by the copy.

Its clock, links and state are alike, so nothing in it can know of the vote. In both it [asks the others and the machines again](bugs/bug-KS9-restored-with-its-memory.md). If all were restored and the holder of block 11 is off,
A should seal and B must not, as above. If its clocks show no leap, B looks like no pause at all. A vote on a block that nobody has sealed is left, and counts against the tolerance.

Damage to pebble's log was listed here too. It [can be told](bugs/bug-KS9-damaged-log-drops-votes.md).

## A machine that was away while its signers were stolen (KS15)

- **A.** A quorum of the signers that the machine knows seals a change, and the machine is shown it.
- **B.** They sealed another and retired. A thief with their keys seals the first, and the machine is shown that.

The bytes are equal, and P6 forbids it to wait for a second opinion or to go by a date. Once it meets a node with the other history, the first checkpoint that differs is evidence of a fork, and it raises the alarm.

A retired signer could erase its keys, but its backups would keep them, and so would a signer that was off. Keys that forget their past would need a new kind of signature in every seal.
