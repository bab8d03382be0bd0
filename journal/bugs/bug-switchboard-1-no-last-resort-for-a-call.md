# A call had no last resort while a relay or the callee replied

This covers switchboard-1, -2, -6, -7 and -8. All five came with [the call's redesign](../one-owner-of-a-call.md), and no release has them as they were found.

**Who found it:** tests of real processes behind firewalls.

**How it showed:** pairs that TCP and WireGuard could join never talked, if the callee got no Calls and could not be rung, if its Confirms were always dropped, or if a caller that was behind could not dial the relay that had answered. A first call to an agent of 0.9.1 without incoming UDP took 9.4 s.

**Cause:** any reply, even a relay's refusal, was taken to show that datagrams would do in the end. And a link was only ever dialled by the way on which the callee had spoken.

**Fix:** `want.lastResort` dials directly after two lost Confirms, after 3 s of silence with a relay's refusal or the lock off, and after 4 s of any silence. While agents of 0.9.1 are supported, one lost Confirm is enough. A link that has not opened in a second is joined by one of the other kind.

**Tests:** in `e2e/outside/calls`: `live-relay-ends-the-last-resort`, `lost-confirms-never-lead-to-a-link`, `callee-of-0.9.1-without-udp-answers-late`, `relays-keep-the-lock-on` and `caller-that-is-behind-dials-only-a-relay`.
