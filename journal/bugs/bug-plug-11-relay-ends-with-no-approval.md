# A relay with an end was revoked with no approval

**Found by** testing the clients, on real processes.

**How it showed.** A machine of a `--member-for` token was named as the only relay, and calls failed at its end.

**Cause.** `relay add` did not look at the machine's term.

**Fix.** It refuses a machine that has an end. A relay that an earlier release named keeps its end.

**Test.** `relays/relay-ends-with-no-approval`.
