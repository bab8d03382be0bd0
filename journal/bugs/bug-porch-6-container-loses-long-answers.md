# A container lost the answers that need TCP if the first resolver refused

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** The host got 100 addresses, and the container none.

**Cause.** A stream went to the first resolver that took a connection.

**Fix.** Queries in streams are forwarded one by one, as datagrams are. That deleted the relay of streams, so a zone transfer no longer passes through the agent's server.

**Test.** `TestTheForwarderFallsBackAsTheCLibraryDoes`, and `names/container-loses-long-answers-of-the-second-resolver`.
