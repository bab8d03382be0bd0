# Who opened a connection

**Problem.** A peer that may call every port could make the filter forget a connection that it had accepted, and have it taken up as its own call. The connection then outlasted its rule.

**A wrong guess.** The fault seemed to lie in forgetting. The same result needed no forgetting: a SYN from the peer on the open connection made it a caller too, though the host ignores that SYN.
A simultaneous open did as well. The cause was that the peer's segments had a say in who had called.

Now only the machine's own segments decide: its SYN, or its answer to one. An answer that repeats the number of one of the machine's recent SYNs from that port is a simultaneous open, and accepts nothing.
The filter notes each use by the machine's port. That table has at most 65,536 rows, so it never has to forget.

| After a restart | Verdict |
|---|---|
| Believe either end | This was the fault. |
| List the host's listeners | Not enough. It resets connections to guests, and those whose listener has closed. |
| Read the kernel's connection tracker | Not built. It covers guests, but need not be loaded for the host's own connections. |
| Note the caller in the device's record of flows | Taken, beside the list. That record already outlasts the agent, covers guests, and had one spare byte. |

Two cases fail closed. A forgotten connection is reset if its port has been used both to accept and to call.
A connection that was accepted under an agent of 0.8.0, at a port where the host itself does not listen, counts as this machine's call.
