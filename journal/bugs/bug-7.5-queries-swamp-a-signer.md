# 7.5: 200 queries at once took a signer out for half a minute

**Found by** independent testing of servers, by a model.

**Cause.** Each query had a roll call of its own, and a report does not name its nonce, so each report was verified against every call.

**Fix.** `confirm.Roll` has one call open. It serves those that were waiting when it began, and later ones share the next. A call with no result gives way to a new one for all after 10 s.

**Cost.** A query that finds a call open waits for two round trips.

**Result.** In the script the slowest of 200 took 1 s, and none failed.

**Tests.** `TestQueriesShareOnlyRollCallsThatBeganAfterThem`, which bounds the calls, and fails if a query joins an open one; `e2e/outside/servers/many-queries-at-once`.
