# Two sites with one subnet and one router address passed for one

**Found by:** history-2, in the testing of 0.10.0 on real processes.

**Showed as:** A broken uplink got a site's running machines revoked, and a wait exited with 0.

**Cause:** Both went by a hash of the subnet and the router's hardware address.

**Fix:** A wait excuses no machine unasked, signers revoke no lasting machine, and a suspension needs a neighbour's answer. See [No guess of place](../no-guess-of-place.md).

**Test:** `TestA6ASiteThatIsCutOffLosesNoMachineWhateverItIsCalled`, and `ends/twin-sites-pass-for-one`.

**The first fix was not enough.** The script passed by luck: on a busy host the three running machines were suspended in 19 of 32 repeats. A build with logs showed a machine calling in to its depot through the relays 2 s after `--expire-after` was set, before the first summons. A machine of the twin site then speaks for it. Delaying the first call would have passed the script and left the hole. Only a neighbour that has [proved to be near](../proof-of-a-network.md) counts now, and the script passed 18 of 18 repeats on a busy host.

**Wrong guess.** That [the rule of a quorum's summonses](bug-one-signers-summons-keeps-a-machine-from-calling-in.md) had caused it. With that rule 9 of 12 runs failed, before it 7 of 8, and with it only for ephemeral machines 3 of 12.
