# 8.18 and N15: a connection waited for ever on a userspace server that had been killed

**Found by** independent testing of hosts (lost prods), and a reading of the manual's caveat (firewalls and containers), by models.

**How it showed.** The server came back, and a program behind a TUN device, which sent no keep-alives, was never reset.

**Cause.** Each connection was prodded once, so a lost datagram or a burst of 4,000 left some waiting. The prod was an invalid segment for the host's own socket, which a firewall may drop and which no container got.

**Fix.** The agent sends the peer a true keep-alive, with the connection's last numbers, and the answer is a reset that every firewall lets in. A new session brings ten rounds, with pauses that double.

**Cost.** Up to 20 small segments, and their answers, for each open connection after each new session.

**Left.** If both agents have restarted since the connection last sent, there are no numbers, and only the older prod remains. A server that never comes back is waited for, as TCP does without keep-alives.

**Tests.** `TestAKeepAliveHasTheNumbersThatItsResetNeeds`, `TestConnectionsAreProddedAgainAfterANewSessionButNotForEver`, and in `e2e/hosts` `TestAKilledUserspaceMachineResetsAContainersConnectionThroughAStrictFirewall`.
From outside, `connections/lost-prod-leaves-connection-hanging`, also with `many`.
