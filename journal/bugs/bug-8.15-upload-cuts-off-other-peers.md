# 8.15 An upload on a thin line cut a machine off from its other peers

**Found by** independent testing of the fix of 8.4, by a model.

**How it showed.** At 500 kbit/s with a deep queue, uploads to one peer lost every request to another for 6 to 8 s on end.

**Cause.** The socket's 256 KiB took longer to leave than a peer has to answer. So the healthy one was called silent, and lost its session again and again.

**Fix.** The buffer shrinks until a send waits about 0.2 s for room, and grows again when sends do not wait (`tunnel/pace.go`). Trains shorten with it. While the socket is about half full, a peer gets 4.5 s to answer.

**Left.** The first 256 KiB are queued before any send has waited. At that rate, 1.5 to 2 s of requests are still lost once, at the start of an upload.

**A test that then failed.** `TestC4NoPacketPassesOnceRemovePeerHasReturned` failed in a few runs of a hundred, and in none on 0.7.0. The first guess was an initiation that now waits for the reader.
The datagram was a handshake response: only packets were checked on their way out, and since floods no longer block, the test reached its removal while two handshakes were still crossing.
Handshakes now pass the same check, by their endpoint. The test is unchanged.

**Tests.** `TestTheSendBufferFollowsTheLine`. From outside: `calls/upload-cuts-off-other-peers`.
