# limits-1: relays that were a little overloaded answered no call

**Found by** the report `limits`, on real processes.

**How it showed.** Relays with time for four fifths of their calls, or that had stood still for 8 s, answered no call for as long as the load lasted, and stored a revocation 25 s late.

**Cause.** Delay multiplied the work. A caller sealed each copy of its Call afresh, and each copy got a bridge, rings and timers at a relay. Silence also made callers dial the relays, and a failed dial counted as a refusal, which opened circuits.

**Fix.** A relay keeps one bridge for a Call, and serves last the callers that another relay may be serving. A caller repeats the same bytes to three relays at most, and dials silent relays less and less often. [Calls under overload](../calls-under-overload.md) has the measurements. A relay also begins few calls while its datagrams wait, and drops what has gone stale in its sockets: see [Relays that scale](../relays-that-scale.md).

**Tests.** `TestRelaysAtThreeTimesTheirLoadJoinWhatFitsAndTakeDenialsFirst`, `TestCallsThatWaitForFrozenRelaysDialThemLessAndLessOften`, `role/agent/copies_test.go`, `TestAPeerOnASlowPathIsPingedOnlyOnceItsAnswerIsOverdue`, and `e2e/outside/relays/overloaded-relays-answer-nobody`.
