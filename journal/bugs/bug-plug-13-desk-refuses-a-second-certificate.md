# A desk refused a second signer whose certificate came from a CA

**Found by** testing the clients, on real processes.

**How it showed.** With the issuer down, commands failed with a TLS error.

**Cause.** One certificate in the permit's file ended trust in the system's roots for every URL.

**Fix.** Only a URL that a certificate follows is pinned.

**Test.** `TestOnlyAURLWithACertificateIsPinned`, and `api/desk-refuses-the-second-signers-certificate`.
