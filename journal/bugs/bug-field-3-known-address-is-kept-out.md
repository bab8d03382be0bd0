# field-3: retries with a withdrawn permit keep out a good caller at the same address

**Found by** the report field-3.

**Showed as** 17 to 20 of 20 good requests cut off before TLS.

**Cause.** The rate for one address applied also after that address had shown a permit.

**Fix.** Such an address has no rate. It may hold 128 connections that have shown no permit, and a new one closes the oldest.

**Cost.** An address that once showed a permit can make the signer do TLS handshakes as fast as it can ask, until the signer restarts.
A flood from that very address that opens 128 connections within one handshake's time still displaces a good caller; nothing tells them apart before TLS.

**Test.** `TestAFloodFromAKnownAddressKeepsNoCallerThereOut`, and `api/api-known-address-is-kept-out`.
`TestBadRequestsAreRefusedAndChangeNothing` required the bug. Its stranger now has an address of its own, and the same counts.
