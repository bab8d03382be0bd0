# Status of 0.10.0

[Known issues](../docs/known-issues.md) describes each open fault, and [`cases`](../e2e/outside/cases) gives the state of each script. [The status of 0.9.1](status-of-0.9.1.md) has what was open before.

## What works

| Piece | State | Entry |
|---|---|---|
| Version 4 of the rules | Tickets, holds, mandates and signed reasons. `suspend`, `resume` and `reinstate`. Signers store no commands, and forks heal by vote. | [Rules](rules-version-4.md), [blocklist](blocklist.md), [healing](healing-by-vote.md), [the last wrong answers](last-wrong-answers.md) |
| Upgrade | A network of the real 0.9.1 upgrades node by node under traffic. The stores of all six formats open. | [Upgrade](upgrade-to-version-4.md) |
| Access rules | Signed tags and rules, enforced at both ends, with a mode that only reports, a preview and a log of connections. `tag`, `rename` and `move`. | [Tags](tags-in-the-log.md), [filter](packet-filter.md), [judging them](judging-access-rules.md) |
| Names | Members resolve in glibc, musl, Go, Node and `dig`, with systemd-resolved or without, and through SOCKS. No file of the host is changed. | [The manual](../docs/names.md) |
| Doors | Any of a depot's eight doors is enough for a revocation or a call. | [Doors](doors.md), [past frozen roots](past-frozen-roots.md) |
| Contacts | They stay in datagrams when an end is behind, has a new key or has no UDP. Relays do their cryptography beside their loop. | [The manual](../docs/contacts.md) |
| The uplink | A late depot's root grants permits to cross it. | [Its owner](uplink-owner.md) |
| The lab | It runs 40,000 machines through the peak, checks P7, and says where the time went. | [Where the time goes](where-the-time-goes.md) |
| The README's tests | 6 min 38 s on two cores without root, from an empty cache. CI also runs all the rest. | [Testing](../docs/testing.md) |

## Figures

Times are `enforced_ms`. [The runs on one host](runs-of-0.10.md) and [those on separate hosts](where-the-time-goes.md) give every run, with its commit. No run broke P1, P3, P4, P5 or P7.

| Target | Measured: p99; max | 0.9.1 | |
|---|---|---|---|
| `firm-day-fifth` no slower | 122 to 128; 185 to 244 | 95 to 97; 107 to 116 | **Missed** |
| `firm-peak-fifth`: 300; 1,000; none late | 428 to 503; 1,154 to 1,913; 104 to 278 late | 331 to 380; 14,000 or more; 119 to 200 late | **Missed** |
| `power-cut`: 250; 1,000 | 65; 129 | 63; 9,970 | Met |
| `frozen-roots`: 250; 1,000 | 457; 552 | 10,953; 15,049 | **p99 missed** |
| `depots-reconnect`: 500; 1,500; none late | 722 and 799; 7,598 and 12,419; 3,879 and 4,705 late | 871; 4,022; 2,643 late | **Missed, and worse** |
| The `-quarter` scenarios keep every promise | They do. Two of the five are slower at p99. | | Met |
| `firm-day`, 40,000: 120; 500 | 181 to 397; 363 to 3,058; late calls in one run of four | 133; 484 | **Missed** |
| `firm-peak`, 40,000: 250; 1,000; none late | At best 408; 19,890; 171 late. It had 16,063 late before the new contacts. The last code, on crowded hosts, had 8,953 and 9,957 late, and broke P2. | No result | **Missed** |
| `firm-rules-fifth`: every promise, `rules_ms` 500 | 91, 56 and 4 late; `rules_ms` 1,312 to 1,391 | | **Missed** |
| The filter under 3% of a stream | 1.4% of the processor time; the throughput's noise is over 3% | | Met by the profile |
| A name in 100 µs among 400,000 | 14 to 24 µs at the median, and up to 244 at p99 | | Met at the median |

## Open, worst first

- **The peak at full size breaks P6 in every run, and P2 on crowded hosts.** The last code broke P2 in both of its runs, in which other tenants took two thirds of one host. So did an earlier commit on such hosts, and the last code has not run on quiet ones. The relays' rings can fill a large depot's line: they were half of its bytes in one run.
- **`firm-rules-fifth` has late calls after its load stops,** on the last code. It is not traced. That scenario did not run on this hardware before the last two changes to calls, so they are not cleared of it.
- **Depots that return from a long cut** make thousands of calls late, and a machine that is behind can then refuse a legitimate peer. [That is traced](depots-that-return.md). The part that permits added is mended, and the rest is not.
- **A revocation is slower than on 0.9.1 in calm,** and a machine uses about a third more processor time in the lab. In `large-depots`, one machine got two denials only by the block, after 11.6 s.
- **Overload (DL4)** is built only for calls and relays. 20 revocations a second break P2 in the lab. DL5 is not built.
- **Old mechanisms that remain.** Refusals, and pairs with no other source, still use the contact on links. `ping` and forwards still ask a replica for a name. Stand-ins remain in the servers' directory, and the old rules in `core/trust/old_*.go`.
- **Counts that were to fall by a third did not:** there are still about 200 named durations, and over 148 kinds of message. A first contact still costs about 8 kB, against an aim of 3.
- **Access rules.** An agent of 0.9.1 that is off when the first rules are set passes forbidden traffic to others like it, once it is back. `fleet` names only each machine's 15 busiest flows. A thief's renames and moves are named at its removal, and not reversed. New rules can delay a revocation by 30 to 50 ms on a server with 20,000 peers.
- **Names.** The host's search list comes before a short name, so `wms.corp.example` goes to the outside resolver. The nftables table may cost a stream up to 10%; the runs were too noisy to tell.
- **Guest networks.** For five minutes after `agent login-page`, and for a member far newer than the host's head, web requests can go to the gateway in clear.
- **After a recovery,** only 16 digits of an `unknown` machine's identity are its own.
- **Sizes.** An order for 1,000 machines is about 6 kB and crosses a thin line about five times, and its block still carries their credentials. Reinstating 1,000 machines of one depot can take six minutes.
- **Not built:** busy servers, handhelds, machines that end by themselves, 400,000 machines, and the platforms.
- **Size of the product:** about 126,800 lines, from 107,600. The authority's side is 6% longer without its new features, where it was to be shorter. The manual has 56,100 words, from 75,100, against an aim of 30,000.

## Checks

- No single run of CI has passed on this release. That on b38d2d75, which has the last change to Go code, passed every stage but for one outside case of 800, whose set-up gave a wait less time than it stated. That case is unchanged, and **can fail again** until signers return sooner after a leap of their clocks. All 800 passed in a run in which it had 1.25 s more. CI has not run on the final commit, and its last run took some packages' results from the cache.
- The full run of CI on 70e51624, beside other work, failed only the script `wait_ends_no_token`, which had to catch a state that lasts a second. Before that, one failed on a `backup` whose store the test wiped, with the wrong exit code.
- Testers who had not written what they tried found 4 faults in access rules, 5 in names and 7 in contacts, which are fixed, but for what the list above says of old agents. One failed call at a site that drops large datagrams did not repeat. No forbidden traffic passed between agents of this release. Permits and sheets with tags were not tried by them.
- The last changes had no tester: the way past frozen roots, the permit for a page, the choice of a ticket, and the wait for a backup.
- The judge found no breach of P7 or A1 to A5 on six seeds, in userspace only. It has wrong clocks, lost writes and a fork again, outside CI's round, and still no NAT. It was not run with new seeds after the last changes.
- A full `go test` stalls the disk for seconds as it begins. That is the likely cause of two failures of tests with real processes, and it is not proved.
- The long fuzzing was last run on 0.5.0, and the soak on 0.9.1. New decoders had a minute or so. No random schedule of the lab has run with access rules.
- The shortened pages of the manual were not checked against the list of its promises.
- The scripts five, stricter, rolling, streams and rotation-cuts need the deleted judges, and do not run.
- relink-4 is an expected failure that passes on a busy host.

[Changed tests](changed-tests-0.10.md) has each fault test that changed, with a second reader's verdict.
