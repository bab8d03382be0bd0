# 3.7 to 3.10: the fix of 3.2 guessed whom old connections were with, and missed containers

**Found by** independent testing of that fix, by a model.

| # | How it showed | Cause |
|---|---|---|
| 3.7 | After a restart of the agent, a half-closed connection's bytes went to the address's next holder. | The start listed only the connections that could still receive. |
| 3.9 | A restart on a full disk reset a connection with a trusted machine. **The fix of 3.2 brought this.** | The start took each connection for one with the machine that its stored head showed in that slot, and that head was older. |
| 3.10 | After a restart, a denial reset no older connection. | Only whole heads were watched for those. |
| 3.8 | A container's bytes went to the next holder. | Only the host's own sockets were destroyed. |

**Fix.** The guess is gone. The agent notes the credential of each peer under `/run`, which lasts as long as the kernel's sockets do and does not fill with its disk (`daemon/met.go`).
The next start takes those for former peers, so one mechanism judges them all. A connection that cannot be destroyed, being a container's or on a kernel that lacks the call, is remembered by its ports,
and whatever it sends is answered with a reset. [3.11](bug-3.11-older-connections-reach-the-next-holder.md) replaced that list, and took up what is left below.

**Cost.** 1 KiB under `/run` for each machine that has been a peer since the boot.

**Left.** Connections that were opened under 0.7.0, with a machine that the new agent never meets, are not known. Nor is a container's connection if the host tracks over 65,536, or if it stays quiet
until the next holder has been met and the agent has restarted.

**Tests.** `TestTheNextStartLearnsTheLastMachineInEachSlot`, the case `restarted` of `TestConnectionsEndWithAMachineWhetherOrNotItIsAPeerThen`, and the tests of 3.11. From outside, in `machines/`:
`half-closed-connection-reaches-successor`, `restart-on-full-disk-resets-connection`, `denial-spares-inherited-connection` and `container-connection-reaches-successor`.
