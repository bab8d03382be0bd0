# One lost datagram failed a forwarded look-up

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** On a guest network and in a container, `getent` failed after 8 s.

**Cause.** The fix for filter-17 made an exchange outlast the client's retry, which joined it, and nothing was sent again.

**Fix.** The forwarder repeats the datagram after each turn.

**Test.** `TestTheForwarderFallsBackAsTheCLibraryDoes`, and `field/one-lost-query-fails-a-look-up`.
