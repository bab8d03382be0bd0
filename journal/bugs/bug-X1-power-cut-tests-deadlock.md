# X1: the tests of power cuts deadlock now and then

**Found by** CI, and traced in review-10.

**Showed as** a hang of `internal/edge/kv`, about once in 200 runs.

**Cause.** Pebble's memory file system takes one read lock twice in three operations. A `CrashClone` in between waits for ever. The product uses no such file system.

**Fix.** `kvtest.BeforeEachWrite` keeps them apart, for the store's test and the replica's. Both cut at the same writes as before.

**Test.** `TestStoreOpensAfterAPowerCutAtEachWrite` and `TestC23PowerCutAtEveryWriteOfAReplica`, repeated.
