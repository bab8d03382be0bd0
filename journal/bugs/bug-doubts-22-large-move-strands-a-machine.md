# doubts-22 Machines that were off during a large move passed nothing until a replica was back

**Found by** the report `doubts`, on real processes.

**How it showed.** Three tills were off while 1,400 machines were moved with them, and for 260 blocks more. They started with the replicas down. A member of another depot had the whole head, and the tills still passed nothing.

**Cause.** A move changes a credential, and a machine that jumps sees only the new fingerprint. A machine of another depot keeps 256 changed credentials, and a jump carries 256.

**Fix.** All the machines that one block moves to one depot change alike. So each machine keeps one credential of each such move, and a jump carries those first. The till applies the same change to its own credential, and the roster's fingerprint decides whether that is right. No format changes.

**What is left.** A machine that was also renamed still needs its own credential from someone. A jump carries examples of 128 moves or renames at most.

**Tests.** `TestAMachineThatWasOffDuringALargeMoveLearnsItsDepotFromAnyMachine`. From outside: `large-move-strands-a-machine-that-was-off`.
