# 8.6: a moved peer was now and then found 5 s late

- **Found by:** `e2e/outside/calls/moved-peer-lost-among-dead-ones`, once, while ten cases shared four cores.
- **Showed as:** a first reply after 6,936 ms, where about 1,900 was usual. The case then passed 52 times on free cores.
- **Cause:** two faults each cost 5 s. The run left no trace that tells them apart. The first is likelier, because it needs only a busy host.
  1. A contact took its dial for answered if the link's silence was over 1 ms shorter than the contact's age. The two were counted from different readings of the clock,
     so a stall of 1 ms between them passed for an answer. The keepers were then not asked until the dial timed out.
     A build with a sleep of 2 ms in that dial took 6,538 and 6,545 ms. Since b0267eed this case asks before it dials, which hides the fault. A caller that dials first still had it.
  2. A search sent its probes once in 5 s. If that burst was lost, it dialled a silent keeper, but searches for dead peers use up those dials.
     With the caller's datagrams to the keepers dropped for the first 2.3 s, the unchanged program took 6,529 ms.
- **Fix:** a contact reads the clock after its dial, and counts only bytes that came later. In a want's first 5 s, silent keepers are probed again after 0.5 s, and then after pauses that double.
  The run with dropped datagrams now takes 3,242 ms.
- **Wrong guesses:** a lost WireGuard handshake. With initiations dropped for the first 2.3 s, the reply came after 3.0 s. Stopping the caller or the mover for 1.2 s cost only that time.
- **Cost:** a want for a machine whose keepers are also off sends each of them up to three more small datagrams. It makes no more dials.
- **Tests:** `TestAStallInADialDoesNotPassForAnAnswer` and `TestAMovedMachineIsFoundInTimeAfterABurstOfProbesIsLost`.
