# Through a relay, a refusal looked like an outage

**Found by.** The report gate-4.

**Showed as.** `ping` to or from a machine that was denied or cut off exited with 5, and blamed the depot or the relay.

**Cause.** A relay joins no such call, so the two ends never refused each other.

**Fix.** A caller that has reached nobody looks at its own denials and its own standing. The relay also sends it the credential of a callee that it refuses, and the caller judges that by its own head.

**Left.** A relay of 0.9.0 sends no credential, so a cut-off callee still looks off through such a relay.

**Test.** `TestARefusalIsNamedThroughARelayToo`.
