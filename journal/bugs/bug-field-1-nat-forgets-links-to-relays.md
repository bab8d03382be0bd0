# A depot could not be called for 27 s after its NAT forgot its links

**Found by.** The report field-1, and K41.

**Showed as.** A relayed pair was cut off for 27 s after the callee's router lost its table.

**Cause.** A root asked a relay for a sign of life only after 25 s of silence.

**Fix.** A replica's beat shows the fault within 2.5 s, and the root then tests its links to the relays. A root that follows nobody outside pings one relay every 1.5 s instead. While a root has no relay, it rests an address for 3 s at most, where it rested for 8. All three come from a2454cdd.

**Left.** A small depot that follows another depot still takes up to 30 s.

**Test.** `TestADepotWhoseNATForgetsItsLinksStaysCallable`, whose 16 cases all failed without the fix.
