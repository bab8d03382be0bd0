# limits-2: a server that had time for half of its callers answered none

**Found by** the report `limits`, on real processes.

**How it showed.** With half of the time that its load needed, a server answered none of 104 new callers within 10 s, and did not store a revocation for over 30 s.

**Cause.** It sealed a reply to every ring, outside its queue. New Calls passed the host's queue while Confirms waited in it, so contacts ended after their callers had gone. It then pinged those callers, called them back, and repeated WireGuard's handshake to them for minutes.

**Fix.** A callee keeps one record for each Call, and does all of its arithmetic from one queue: Confirms, new Calls, and then repeats. While it is overloaded, it parts with peers that stay silent. The host handles other datagrams before Calls. [Calls under overload](../calls-under-overload.md) has the measurements. It also [answers only as many as its tunnel can finish](../callers-in-hand.md). In the script a quarter to a half of those that it answers still wait for over 5 s.

**Tests.** `TestAServerAtThreeTimesItsLoadServesWhatFitsAndTakesDenialsFirst`, `TestAnOverloadedServerPartsWithSilentPeersAndCallsFewOfThem`, `TestACalleeAnswersOnlyAsManyAsItsTunnelHasRoomForAndTheRestUnasked`, `TestARushOfCallsNeitherDelaysNorCrowdsOutAnotherDatagram`, and `e2e/outside/calls/overloaded-server-answers-nobody`.
