# A refused request took the other signers' shares of a permit

**Found by** the report `tiller`, on real processes.

**How it showed.** A request for 8 of 10 failed with no effect. In a later outage another signer could revoke nothing.

**Cause.** Nothing withdrew the room that the request had asked for, and a signer charged only to shrink its share.

**Fix.** The asker withdraws its request for room, and the others take their shares back: see [the design](../shares-of-a-permit.md).

**Test.** `TestARefusedRequestGivesTheOthersTheirSharesBack` and `tokens/failed-request-takes-the-other-signers-shares`.
