# 6.57 A depot behind the same NAT erased "can only dial out"

**Found by** independent testing of the fix of [6.48](bug-6.48-shared-nat-looks-reachable.md), by a model.

**Showed as** a status and a `doctor` that no longer said so, once another depot behind that NAT had joined. 0.7.0 has it too, and says `reachable`.

**Cause.** A spare's answer overrode a replica's no, which was not told from no answer.

**Fix.** The replica's last word is kept whole, and is what the status gives after a spare's yes (`relay/relay.go`). The spare's word still places the machine.

**Cost.** A root whose ports have since been opened says that it can only dial out until it next asks a replica, within about an hour, or restarts. Other machines always did.

**Tests.** `TestNoDepotsWordTakesBackAReplicasThatItCannotDialAMachine`. From outside, `depots/neighbour-depot-hides-dials-out-only`. Both failed before.
