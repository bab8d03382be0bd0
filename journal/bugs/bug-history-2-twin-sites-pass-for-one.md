# Two sites with one subnet and one router address passed for one

**Found by:** history-2, in the testing of 0.10.0 on real processes.

**Showed as:** A broken uplink got a site's running machines revoked, and a wait exited with 0.

**Cause:** Both went by a hash of the subnet and the router's hardware address.

**Fix:** A wait excuses no machine unasked, signers revoke no lasting machine, and a suspension needs a neighbour's answer. See [No guess of place](../no-guess-of-place.md).

**Test:** `TestA6ASiteThatIsCutOffLosesNoMachineWhateverItIsCalled`, and `ends/twin-sites-pass-for-one`.

**Still open.** In one run on a starved host, the three running machines were suspended. By reading, a machine that misses its summonses calls in to its depot through the relays, and a machine of the twin site then speaks for it. Only a neighbour on the same LAN should count, and an answer does not say which those are. That has not been tried.
