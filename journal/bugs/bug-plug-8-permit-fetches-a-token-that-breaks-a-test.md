# A permit fetched tokens that broke a test of the rules

**Found by** testing the clients, on real processes.

**How it showed.** The API gave a token with tags that `token create` refused.

**Cause.** The tests were run only when the permit was made.

**Fix.** Each fetch of a permit with tags runs them, which costs a roll call.

**Test.** `access/permit-fetches-a-token-that-breaks-a-test`.
