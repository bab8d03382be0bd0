# 3.18 With about 75 container bridges the agent's repair hung for good

**Found by** independent testing of hosts, by a model. The fix of 8.11 brought it.

**How it showed.** The fence was no longer kept, revocations reset nothing, and the agent did not stop, while `status` said ready.

**Cause.** The kernel's answers to one large transaction overflowed the socket. The next write on that lasting socket waited for answers that were lost, and held the device's lock.

**Fix.** The fence has at most 128 rules for containers in a chain, and the socket has room for their answers. A write has a deadline, and a failure leaves no answer unread (`kernel/fence.go`).

**Cost.** Containers beyond 128 unbroken ranges of addresses cannot use their host's mesh address.

**Tests.** `TestAFenceForAnyNumberOfContainersIsWrittenAndAFailedWriteSpoilsNoLaterOne`, as root. From outside, `hosts/many-bridges-hang-the-repair`.
