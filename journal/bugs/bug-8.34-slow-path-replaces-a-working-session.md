# 8.34: on a round trip of 2.6 s or more, a working session was replaced again and again

**Found by** independent testing of the fix for [8.31](bug-8.31-stalled-handshake-delays-recontact.md), by a model. 0.7.0 has it too.

**Showed as** silences of 5 to 20 s, about every 14 s, on a slow path that lost nothing.

**Cause.** A new session takes two round trips to bring an answer, which is longer than the tunnel waits. So a new contact began. By the time that its dial was through the answers flowed, but its greeting began the session again at both ends.

**Fix.** A dial that silence has prompted is dropped before the greeting if the peer has been heard since. No wait was changed, so 8.31 stays fixed.

**Cost.** A wasted handshake after each new session on such a path. If a peer's last packet arrives during the dial and it then restarts, its silence has to be noticed again.

**Tests.** `TestAPeerThatIsHeardDuringTheDialIsNotGreetedAgain`. From outside: `long-round-trip-breaks-session`, which also passed once with a round trip of 4 s.

**It came back** with contacts in datagrams, whose Confirm lacked that check. A call takes only one round trip, so its answer can also come before the first reply. It is then left to a link. `TestACallDoesNotReplaceASessionThatWorks` covers both.
