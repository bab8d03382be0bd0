# 6.14 A repeated or raced `revoke` failed, or gave no receipt

**Found by** independent testing of the daily tools, the authority and the clients' record, by models.

**How it showed.** A repeat by mesh address exited with 4. The slower of two operators was told that a machine had taken over the address. A repeat by name had no receipt.

**Cause.** An address meant only its present holder, the final check left out machines that others had revoked, and the signer was not asked about machines that had gone.

**Fix.** A vacant address means its last holder, as a name does. The check covers those machines, and a repeat asks the signer for the first receipt. Cost: a pass over former machines for a vacant address.

**Tests.** `TestAVacantAddressMeansItsLastHolder`, `TestScripts/revoke_repeated`. From outside: `revocations/repeat-by-address-after-timeout`, `revocations/repeated-revoke-by-address`, `revocations/two-operators-revoke-one-address` and `revocations/repeated-revoke-gives-no-receipt`.
