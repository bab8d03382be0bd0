# stale-5 One replica that was cut off kept reinstated machines out for minutes

**Found by** the report `stale`, on real processes.

**How it showed.** Two of 60 revoked machines asked a replica that had lost the other servers. They came back five minutes after their reinstatement.

**Cause.** The replica answered "no" from its old log. The machine turned to another only after 20 questions, and the pause between questions grew with its crowd.

**Fix.** A stale replica does not say "no", so the machine asks the others. The pause grows to 12 s at most, and a crowd's first dials are spread over 45 s at most. A pause of 1.5 s for every crowd was tried first, since the held link is pinged anyway. 300 revoked machines then used 0.87 of a thin line, where `TestADepotThatLosesHalfOfItsMachinesGetsTheBlocksAndKeepsItsLine` allows 0.75.

**What is left.** A replica that lies is left after 20 s, or 0.25 s for each machine of the crowd: 250 s for 1,000, where it was 83 minutes. Each turn is a handshake, and 1,000 machines that turned every 20 s would need about 2 Mbit/s for as long as they stay revoked (computed).

**Test.** From outside: `cut-off-replica-keeps-reinstated-machines-out`.
