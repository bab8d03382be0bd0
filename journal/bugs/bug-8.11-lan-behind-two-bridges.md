# A LAN behind two bridges passed the fence

**Found by** a reading of the fix of 8.11, by a model. **That fix brought it**; 0.7.0 does not have it.

**How it showed.** A bridge with no gateway had one port, a `veth` whose other end was on a second bridge with a network card. A host on that LAN reached the machine's mesh address, against N6.

**Cause.** Any `veth` counted as a cable to a container.

**Fix.** It counts only if its other end is in another network namespace (`kernel/guests.go`). One that stays on the host and has no carrier counts neither way,
since a container's cable is so for a moment, and the other containers should not be shut out meanwhile.

**Cost.** Containers behind two of the host's bridges cannot use its mesh address, as in 0.7.0.

**Left.** The agent cannot see what another namespace bridges to its end of a cable. A port that joins a bridge, or gains its carrier, is fenced only at the agent's next look, which that change prompts.

**Test.** `TestALANBehindTwoBridgesIsNotTakenForContainers`, in `e2e/hosts`.
