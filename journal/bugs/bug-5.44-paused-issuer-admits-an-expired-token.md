# 5.44: a signer that was paused with its clocks admitted a token that had expired

**Found by** independent testing of machines, by a model. It was left of [5.19](bug-5.19-slow-signer-on-a-busy-log.md), and 0.7.0 has it too.

**Showed as** a join that began 20 s after its token had expired, just after the issuer woke.

**Cause.** The others' clocks were kept as offsets from the signer's uptime, which had stood still too. The next poll came up to 10 s later.

**Fix.** A token or a permit is judged by a time that was asked for after the request came (`clockcall.go`). Requests that come together share one call, and the poll is such a call too.
A quorum's answers end it if the missing clocks could not move the result. Otherwise those have a second to answer, and are then forgotten.
A clock that has leapt forward also ends trust in the leader's, so an even split waits for the leader's next word.

**Cost.** A join or a `token fetch` takes one or two more round trips between signers, and up to 25 ms. With a clock that is wrong and a signer that is down it may take 2 s more, and in an even split after a leap 10 s.
`token fetch` needs a quorum each time, so `TestScripts/withdrawn_permit_old_disk` now expects exit 5 with the replica down, where it expected a token. A join that comes while no quorum answers is judged once one does, so its token may expire meanwhile.

**Left.** A lone signer has nobody to ask. For up to 10 s after such a wake a new token is shorter by the pause, and a sighting of a lone denial is dated early by it. A sighting cannot wait for the time, as it matters most when the coordinator is down.

**Tests.** `TestASignerThatWasPausedWithItsClocksAdmitsOnNoExpiredToken`, `TestJoinsShareTheirCallsForTheTime` (a guard); `tokens/paused-issuer-admits-an-expired-token`.
