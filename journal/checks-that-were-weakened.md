# Checks that were weakened: K60, K64 to K69 and K77

[An earlier review](review-of-changed-tests.md) listed these. This page says what became of each.

## K64: the judge's excuses

Seven records of `whole/load` (seeds 301 to 306 and 401) were judged by the changed checks.

| Excuse | Now |
|---|---|
| A packet held for a reused address | Removed. By G7 no address is reused in so short a run. |
| A name with no replica | Removed. |
| A head that falls, or a revoked peer that gets in, after a disk was rolled back | Removed. That has no fix only after a reboot (K20), and the load keeps the copy in `/run`. |
| A withdrawn permit that a cut-off signer honours | Removed, since the signer could refuse. This is stricter than H1. |
| Any fault on a poll's way | Only "cut off from all" is left. |
| A machine that is called `off` during any one cut, and every packet that it passes | Only "cut off from all" is left, also at the time of the packet. |
| A clone alarm after any restore | The restore must have gone back past a rotation. The cases are now counted. |
| Any delay while the load itself lagged | The load must have stood still for the whole excess. No failure is skipped. |

Three excuses stay.

- **Cut off from all.** A machine that reaches nobody in its depot, no replica and not the asker sends them what a machine that is off sends: nothing. The report names it. Failing every such wait would fail all waits in a large fleet.
- **Restored or copied.** A disk that went back past a rotation, and a copy whose original has rotated and is off, hold the same bytes and see the same log. The copy must raise the alarm.
- **Rolled back past a rotation.** The private key is gone, and P1 forbids traffic with another until that is sealed.

The first counts a way as lost if it failed at any time in the case's window, so it is somewhat wider than its argument.
The judge also still accepts that a signer whose own clock is fast refuses its tokens and permits as expired. Nobody has shown that this has no fix.

Two kinds of breach appeared.

- Seed 303, seven cases: `fleet` did not hear from running machines. Six were traced to a depot that was cut off from the servers, but not from other depots. Polls go only through the replicas.
  `whole/fleet-misses-a-depot-that-only-machines-reach` shows it (2 of 2, and 0 of 1 without the cut). It is open, and no fix was tried.
- Seed 302: a relayed call took 6.6 s, of which the load stood still for 1.2 s. No core was idle. It was not traced.

## The others

| Item | Verdict |
|---|---|
| K60 | The design does not mention it. Promise N9 replaced the refusal: a host on a carrier's NAT joins with no flag, and has the same routes as the old test's host. That host is back, in `TestALANInTheMeshsRangeThatIsTheUplinkIsNamedAfterTheJoin`. Its `status` and `doctor` and its peer's `ping` must name the cause, and `--exclude` must mend it. The peer's `doctor` stays silent, since it would warn of every machine on a carrier's NAT. |
| K65 | As strict. The receipt must be true of one of the command's machines, and every other must be revoked at or below it. Its order is judged by its own, lower height. `TestOneReceiptCoversACommandsEarlierBlocksButNoLaterOne` shows that a later block or another command's receipt fails. |
| K66 | As strict. The script requires a changed copy or the alarm after each block, so also after the first two. Those fit the copy's last page, and then there is nothing to report. |
| K67, the deleted cases | Withdrawn by the design's U2: programs of 0.7.0 or older need not run beside new ones. The scripts were not read again. |
| K67, revocations of 0.5.0 and 0.6.0 | **Not withdrawn in so many words.** They sign no epoch, so the log cannot take them. U1 holds: the test requires that they go on blocking, with an alarm. U2 sends such networks through 0.8.0 first. Their own signer could sign them again unasked, which was not tried. |
| K68 | No check changed. The lab's specification lets equal roster pages share memory where they would not fit, and the report says so. It gives approvals no order. Both changes are in 0.9.0, so they bias only a comparison with 0.8.0 or older. |
| K69 | [Mended](bugs/bug-K69-lab-attacks-missed-chunks-and-datagrams.md) for chunks, for datagrams at a machine's own address, and for the root's test. |
| K77 | The lab searched the kernel's sockets for the process that had dialled. b0622efb deleted that search, and the delay now follows from the source address alone. The test passed 1,000 of 1,000 runs. |
