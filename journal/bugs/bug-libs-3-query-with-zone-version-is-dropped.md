# The agent dropped a query that had the option ZONEVERSION

**Found by** the report `libs`, on real processes.

**How it showed.** The look-up timed out.

**Cause.** The DNS library refuses the empty option, and the agent dropped all that the library refused.

**Fix.** A readable question is enough.

**Test.** `TestAQueryWithAnOptionThatCannotBeReadIsAnswered`, and `names/query-with-zone-version-is-dropped`.
