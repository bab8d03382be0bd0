# A container lost all outside names when the host's first resolver refused

**Found by** the report `wild`, on real processes.

**How it showed.** It got REFUSED, while its host resolved the name.

**Cause.** The forwarder went on only after an error of the socket.

**Fix.** It also goes on after REFUSED, SERVFAIL and NOTIMP.

**Test.** `TestTheForwarderFallsBackAsTheCLibraryDoes`, and `names/container-never-gets-the-second-resolver`.
