# A resolver on the host's own bridge refused its containers every mesh name

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** They got "connection refused".

**Cause.** The fix for filter-13 took every interface but loopback for another host's.

**Fix.** The containers that the fence lets in may ask.

**Test.** `names/hosts-resolver-refuses-its-containers`.
