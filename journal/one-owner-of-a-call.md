# One owner of a call

## The problem

In 0.10.0 `want`, `Call`, `contact`, `detour`, `relayLink` and the tunnel each timed a call. `Call.referred` was written in twelve places. Once it was set, the Call stopped, the want dialled directly and through one more relay each second, and no new Call was made while traffic lasted. A circuit cost three handshakes, and a fourth contact to leave it. The design review named this loop L6.

A patched build logged why each link was dialled, in one run of `depots-reconnect-small` on four cores of a crowded host. Of 1,780 dials, 1,600 were made while the dialler had a live source, and 680 of all were for a callee that had said that it was behind. Only 144 came from a machine with no source. So the guess that returning depots caused the links was wrong: slow trees did.

## What older agents need

Both know the contact in datagrams. It was a wrong guess that 0.9.1 knows only links.

| | Makes peers on a link or circuit | So a new agent must |
|---|---|---|
| A caller of 0.9.1 | after any Decline or 2 s of silence, and always without UDP | answer a Hello, directly and on a circuit, and carry traffic there |
| A callee of 0.9.1 | is silent without UDP, or if it cannot read the Call | dial blindly after silence, until `--end-old-agents` |
| A caller of 0.10.0 | after "behind", "busy" through a relay, a relay's refusal or two late Confirms. It then makes a `Keep` call to leave the circuit. | answer that too |
| A callee of 0.10.0 | says "behind" at once, and waits for its depot for ever | bring it the proof on a link |

So neither half of the link can go in this release. What could go was its use between new agents, and all that only a new caller needed.

## The design

- **A Call lives as long as its want.** No word ends it. It keeps the callee's latest word, which lapses after 4 s, and the way on which that came. For `Declined` or `Unjudged` the want dials that way, and the other kind of way if that fails.
- **The end that is behind decides whether a link would help.** It says "busy" while it waits. After a second it asks the owner of its uplink for a permit, which is refused while that fetches heads. It asks for none while its own processor is what is late. Only with the permit does it say "behind". A long download needs none, since a page is quicker.
- **A link only clears the way.** The dialler sends `Consult` before its Hello. The two even out heads or give a reason, and the Call then makes the peers. Older agents skip the message, and show by their Hello's port that they have made a peer.
- **A late Confirm** starts a new handshake, at doubling intervals.

### What is checked before a peer is let in

Nothing was loosened. `meetingGate.Judge` runs on the credential that signed the Answer or the Confirm: the machine is ready and has finished its survey, no denial blocks the machine itself, the slot's newest page has come or has had its second, and the gate passes the credential at the present view. `Gate.Add` judges it again, and applies the rules. For 5 s after a credential has passed on a link, its Call is answered and the second is not waited again, since the link has waited it. `oldcontact.go` lets in only what `contact.check` has passed, as before.

## What each change gained

These are simulations, each with a test. The host was too crowded for the lab to compare times.

| Change | Before | After |
|---|---|---|
| No circuit for a relay's refusal, or for late Confirms | a dial and a circuit every 1 to 3 s | a direct dial after 3 s, and then at doubling intervals |
| No link while the depot refuses a permit | a link after 1.5 s | none |
| A relay that expects an answer has the Call to itself for 400 ms | the second relay is asked at 200 ms, and two more at 400 | one, for a callee that is 300 ms late |
| A depot that has answered directly is called directly first | 4 of 4 calls to a private data centre asked a relay | 1 of 4 |
| Calls older than 5 s share 200 copies a second | 500 requests a second for 1,500 machines that are off | under 250 |
| A quick contact that brings no packet is followed by a relayed one | 6 s behind a firewall that drops WireGuard | under 5 s |
| Keepers come from the roster's index of depots | a walk over all slots for a depot of under four | no walk |

The three tests of DL4 serve 26.1, 22.2 and 47.6 calls a second at three times the load, where 26, 22 and 48 fit. They had 25.2, 20.8 and 46.4, but callees and relays have changed too.

## What failed, and wrong guesses

- **The allowance for dials as the permit.** It has room for 13 machines, and then one a second. Of 40 callers in a depot whose tree was late, 23 failed. The allowance for pings is refused for the same reasons, and is large enough.
- **A link after 2.5 s, permit or not.** On a host with a load of 300, side by side, the lab dialled 5.2 times for each machine against 6.4, and about a third of the calls were late with both. Every depot was that late, so the limit went.
- **Releasing a held Call when the callee gave up on its depot.** Its Decline closed the relay's bridge, and the Answer then had to wait for a new request. The Call is now held all along.
- **A link that passed, and a Call that still could not.** With no source, the link waited its second for a page and passed, but each Call began that second again. The fleet's simulation found the lock-out. Hence the 5 s above.
- **The gate can pass a credential and still not add it,** if it lacks the pages to move its head. Links had hidden that, and a call to a newcomer waited 10 s for a download. `Gate.Try` now comes before the Confirm and on the link.
- **Giving any ringing relay a whole second.** Only a second relay makes up for a lost Answer, which took 1.8 s, and a callee finds that it has no UDP by counting rings.
- **Slowing all requests after one Receipt.** At full size, calls to handhelds with two frozen relays reached the third after 5 s. Only the relay that sent the Receipt now holds up the next: 5.25 s became under 3 in the simulation.
- **No link at all after silence or lost Confirms.** That parted pairs whose firewalls pass TCP and WireGuard, and not the call. See [the lock-outs](bugs/bug-switchboard-1-no-last-resort-for-a-call.md). A direct dial costs the relays nothing, and a callee that says it is busy gets none.
- **Copies beside a direct link's handshake** kept an unbounded queue full for good.

## What was not done

- **A refusal by the callee still opens a link,** for its reason. A Decline has a fixed length that older callers check, and any member could forge it. The link is also how a void denial is released.
- **Two new agents still make peers on a direct link** while the lock is off, or as a last resort. Carrying the same datagrams on that link would add code and a round trip, and delete nothing while older agents are supported.
- **The code is about 200 lines longer.** The `Keep` call and most of the detour went, and the permit and `Consult` came. `oldcontact.go` and `circuit/oldpaths.go` hold what goes with the older agents, but for those two cases. Circuits stay for the link itself, for comparisons and for `ping`.
- A pair that meets on a circuit, which now takes an agent or relay of 0.9.1, stays on TLS until its next contact.
- **No gain is shown for `depots-reconnect`.** On four cores of a crowded host, its small form had 576 late calls of 7,655 before, and 1,395 and 1,248 an hour and more later, with other changes too. Side by side, a copy with 600 machines had 738 of 3,287 before and 548 after, with 5.3 and 4.5 dials for each machine. All these runs lacked processor time, so it needs a quiet host.
