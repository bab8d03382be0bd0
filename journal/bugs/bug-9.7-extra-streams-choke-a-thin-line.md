# 9.7 A download's extra streams choked a thin line

**Found by** independent testing of the fix for [9.1](bug-9.1-late-depot-never-catches-up.md), by a model, with the kernel's own TCP. It was never released.

**How it showed.** Five machines behind 96 kbit/s lacked a head after 60 s, with 70 to 150 connections open, and often the denial too. 0.7.0 needed 35 to 48 s.

**Cause.** A slow download opened 32 more streams. They hid what filled a late depot's line. With them off, a trace of the simulation by kind of frame showed 240 of its 375 kB/s in parts of the same blocks:

1. A queue of 0.5 s passed for a free line, so each contact's download went on.
2. Each link had its own wait, so a machine with many contacts never waited.
3. Downloads that had taken the turn at once all paused for each other, and others began. On 0.1 Mbit/s, 11 copies' bytes came in.
4. A root that was dialling a replica, or trying a neighbour, took that for a parent.
5. A large denial was fetched again whenever its stream stalled for 2 s.

**Fix.** The extra streams are gone. The lowest slot keeps the turn. A handshake's round trip shows a full line at no cost, and that finding holds for all of a machine's links. A probe is 300 bytes.
What has come outlasts its link. Cost: one new frame, and on a full line a contact that needs a proof waits for the head.

| 1,000 revoked, in the simulation | Before | Now |
|---|---|---|
| 0.2 Mbit/s | 27 to 30 s | 15 to 18 s |
| 0.1 Mbit/s | 84 to 127 s | 33 to 36 s |
| 0.05 Mbit/s | minutes | 70 to 121 s, of which one copy needs 42 |

**Tests.** `TestADepotFetchesALargeBlockAboutOnceHoweverSlowItsLine`, with the two cases that had been dropped. `TestADownloadOutlastsItsLinks`, `TestFalseWordOfADownloadDoesNotHoldAMachineForEverOnASlowLine`.
From outside: `extra-streams-choke-a-thin-line` and `contact-brings-back-the-streams`.

**What failed.** Two rounds of tuning when to open the streams. Letting the download that is nearest its end go first, which only one machine can know.

**What it broke.** [9.8](bug-9.8-slow-replica-holds-a-depot.md), [9.9](bug-9.9-claimed-denials-hold-a-depot.md) and [9.10](bug-9.10-long-line-crawls.md).
