# 4.25: an agent of 0.7.0 got no denial from a peer that it called

**Found by** independent testing of the fix for [4.12](bug-4.12-old-agent-gets-only-names.md), by a model. Two agents of 0.7.0 fail too, which is 4.2.

**Showed as** no denial on the caller after 40 s, with three or seven open.

**Cause.** At equal heights 0.7.0 hangs up as it reads the greeting, so it sees nothing that is sent behind that.

**Fix.** A caller that goes before the two are even, while denials are open, is treated as if it had [hailed](bug-4.24-hails-that-bring-nothing.md). It is pinged, and visited if it lacks them. On a link that it has not dialled, 0.7.0 takes them all.

**Cost.** While denials are open, a ping for each contact that an old agent makes, and a handshake if its mark differs. A contact whose handshake stood in a queue brings neither.

**What is left.** An old agent that cannot be dialled still gets none from a peer that it calls. The script shows that with `hidden`. The denials would have to go ahead of the greeting, when nothing yet tells an old caller from a new one.
Sending them to every caller is what filled a late depot's line in [9.1](bug-9.1-late-depot-never-catches-up.md). New callers could announce themselves in a new frame, on every contact for the sake of one old program. That was not built.

**Tried, and undone.** The answerer held its greeting back until it had read the caller's mark. If the heights were equal, the digests differed and the line was not full, it first sent its 5 to 64 open denials.
The script then passed with `hidden`. But a digest does not say which ones a caller lacks, so upgraded callers got them all too: 30 crossed in `TestAContactCarriesOnlyTheDenialsThatOneEndLacks`, which guards against 9.1. They also stand ahead of the greeting that traffic waits for.
Doing so only for a caller with no denial at all would pass the script, and leave out any old agent that holds one. A fault that ends with the upgrade was not worth that on every contact.

**Tests.** `TestACallerThatHangsUpOnTheGreetingIsVisited`. From outside: `machines/old-agent-that-calls-gets-no-denials`.
