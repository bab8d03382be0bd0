# 8.26 to 8.28: Guessing who had sent a datagram locked members out

**Found by** independent testing of containers and connections, by a model. The fix of [3.23](bug-3.23-container-udp-reaches-the-next-holder.md) brought all three; 0.7.0 has none.

| Bug | How it showed | Cause |
|---|---|---|
| 8.26 | After its host left and joined again, about 640 of a container's 1,000 new sockets got "Connection refused". | Every flow ever seen was marked as ended, and a new socket on its port was taken for the old one. |
| 8.27 | A container's published port did not answer an address's next holder for 179 s. | What arrived for an ended flow was dropped, and a server that only answers could not show that it was unconnected. |
| 8.28 | A host with a default TTL of 128 lost datagrams. | Any TTL but 64 was taken for a container's. |

**Fix.** The mechanism is gone, and the device refuses no datagram. The TTL was also used in two other places, which now ask the kernel: connection tracking says whether a new TCP connection is translated, and the routes whether a DHCP lease is the host's.

**Cost.** 3.23 is open again. Each TCP connection that the host begins costs the reading of a counter, and one question to the kernel if that tracks any connections.

**Tests.** `TestNoDatagramIsRefusedWhateverCutsAndRestarts` and `TestARenewalIsTheHostsByItsLeaseWhateverItsHops`.
From outside, `connections/new-container-sockets-are-refused`, `container-server-deaf-to-successor` and `host-with-another-ttl-loses-datagrams`, which failed before.
