# 9.7 A download's extra streams choked a thin line

**Found by** independent testing of the fix for [9.1](bug-9.1-late-depot-never-catches-up.md), by a model, with the kernel's own TCP. It was never released.

**How it showed.** Five machines behind 96 kbit/s lacked a head after 60 s, with 70 to 150 connections open, and often the denial too. 0.7.0 needed 35 to 48 s.

**Cause.** Any slow download opened 32 more streams, whether or not anything shared the line. They lost each other's packets, and starved the link that carries denials. The simulation had rewarded that: its streams send in bursts and stall, and the helpers hid the stalls.

**Fix.** Helpers need a stream that gets under 40 kbit/s, and a contact across the line in the last two minutes. They are dismissed unless they raise the pace by half.
What they had hidden is mended apart: a download keeps the turn through a stall of 10 s, yields to none that has more left to fetch, and a failed try by one of many sources is not repeated for over a minute.
Cost: a full line clears about a second later in the simulation, and there 0.1 Mbit/s takes 84 to 127 s for 1,000 revocations, against 48 s with helpers. That case left the test, which keeps 1 and 0.2 Mbit/s.

**Tests.** `TestALineThatIsOnlyThinGetsNoMoreStreams`. From outside: `extra-streams-choke-a-thin-line`, which passed five times of five in 35 to 54 s. The slower runs moved about 200 kB more, which was not traced.

**What failed.** Weighing the helpers' gain alone: on a thin line the noise passed for a gain, and the script still failed with 50 streams. A thin line that also has contacts can still draw helpers for a few seconds.

**Still open.** Independent testing of this fix, by a model, found that it holds only for a depot with no outside contact in the last two minutes. With one, over 60 streams choke 96 kbit/s again, and hold up
the denial too, where 0.7.0 takes 40 to 45 s. The extra streams stay for now, since 9.1 needs them on an ordinary line. `contact-brings-back-the-streams` is an expected failure, and so is the first script, which has little margin.
