# 10.4: the lab kept every handshake, and failed its own soak

**Found by** the soak on d2baaf9. **Showed as** a worker whose resident memory and heap goal both grew by 5.1% in the last third. Every promise held.

**Cause.** Since 45ec462, which is after 0.5.0, the lab reads each payload's keys off the wire. For that its tap kept every session and every key of a machine's life.
In heap profiles of the soak, a minute apart, that was about 0.9 MB a minute in a heap of 260 MB. No site in the agent or the tunnel grew steadily.

**Fix.** The tap forgets a session after 4 minutes, a minute after WireGuard stops taking it, and a key as long after the tunnel last had it.
That excuses nothing: a payload of a forgotten session has a zero key, which breaks P1. The record's table of heads still grows, by about 0.1 MB a minute in the soak.

**Test.** `TestTheTapForgetsOldSessionsAndKeysButNotThoseInUse`.

**Wrong guess.** Removed WireGuard peers. Their queues and buffers wait for finalizers and pools, so they swing by megabytes between profiles, in both directions.
