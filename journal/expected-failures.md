# Expected failures for the narrow cases

Many fixes of 0.9.1 left a narrower case, which was known only by reading. Each now has an expected failure, which [known issues](../docs/known-issues.md) names. No fix was tried for them here.

Each test showed its fault in ten runs of ten. Those of the signer, the replica's branches, the discard after a fork, the flood of questions and the long round trip were also run without their trigger, and then passed; the exceptions are the lost branch's change and the equal cut-offs.

Writing them corrected these descriptions:

- **Clocks that are set back a little.** While replicas run, beacons make the signers stamp often, and a step of 2 minutes was seen. The released machine is revoked if the step falls in an outage that is longer than the step.
- **A lost disk and the wrong request.** The case that shows is a note that is lost with the disk, and then a repeat by another operator. A proposal that was forgotten with the disk did not cause it in one attempt.
- **A small depot whose source is cut off** waited 20 s in the simulation, and one that follows another could not be called for 15 s after the relays lost power.
- **A machine that boots behind** and takes 3.6 s breaks no promise, since a first contact may take 5 s. It has no expected failure.

Three tests show only the mechanism. That of a stalled root reads the condition that holds a comparison back, that of a short freeze calls the detector with made-up times, and that of an old replica drops the message which 0.9.0 lacks.
