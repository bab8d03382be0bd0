# 8.20 Neighbours that died as their ARP entries went cut a machine off for 6 s

**Found by** independent testing of hosts, by a model, as what was left of 8.4.

**How it showed.** Eight peers on a LAN lost power while the neighbour table was flushed. A healthy peer answered nothing for 5.7 to 6.7 s.

**Cause.** Their datagrams waited for ARP and filled the socket. A peer was rationed only once it was called silent, and a full socket puts that off to 4.5 s, so they filled it a second time.

**Fix.** Rationing begins when the answer is overdue, full socket or not. Only the new contact still waits. The gap is now 2.7 to 2.9 s, which is ARP's own wait.

**Cost.** A live peer that answers nothing for 1.5 s behind a full socket loses its large datagrams until it does.

**Tests.** `TestAPeerThatDoesNotAnswerStopsFillingAFullSocketBeforeItIsCalledSilent`. From outside, `calls/freshly-dead-neighbours-fill-the-socket`.

## The fix had a hole

The script still failed in 5 of 20 runs on a busy host, with gaps of 6.1 and 9.0 s. A trace of each write showed the dead peers filling the socket again, in two ways.
A batch was judged before it waited for the socket, when its peer was not yet overdue. And an overdue peer's whole batch went if the socket was empty, as it is when ARP gives up. By then the long wait had shrunk the buffer to 16 KiB.

**Fix.** The ration is judged for each write, after the wait for room and while no other peer can write (`tunnel/ration.go`). A peer for which the socket has taken nothing since it was last heard is not rationed, since that silence is the socket's.
The gap was then 2.7 to 2.9 s in 32 of 32 runs, at a load of about 90.

**Cost.** Two small system calls for each train of datagrams.

**Wrong guess.** Larger bursts do not bring it out: with four times the traffic, six runs of six passed.

**Test.** `TestWhatWaitedForTheSocketWhileItsPeerDiedDoesNotFillItAgain`.
