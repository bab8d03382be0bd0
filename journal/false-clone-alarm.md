# The clone alarm without a clone

The lab twice saw a machine with no copy raise the alarm, once at a power cut in mid-rotation.

The first guess was a key that had been submitted before it was durable, or erased too soon. Reading the keyring showed no such path, and the simulation's cuts at every call
on the disk raised nothing. They could not: the simulation ends a whole node at once, while a real agent closes its tunnel first and its loop a moment later.

If the head with the new key came in that moment, the tunnel refused the key, and the agent noted that it was not keyed. The next line took "not keyed" for "this disk never made
that key", and raised the alarm. An orderly stop has the same order, so this was not only the lab's.

The alarm now asks the keyring. `TestATunnelThatClosesAtAnyStepOfARotationRaisesNoAlarm` raised it at three of five steps before, and at none after. The soak's seed was not run again.
