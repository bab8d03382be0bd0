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
| Busy servers | A rotation keeps the callers' sessions, and a rush no longer collapses a server or a relay. A machine that is behind waits for proof, and catches up in one request. | [Rotation](rotation-without-a-pause.md), [callers](busy-server.md), [relays](rings-and-relays.md), [catching up](one-request.md) |
| Handhelds | Mobile machines, NAT64, relays with DNS names, and ARMv7 and arm64. | [Mobile machines](mobile-machines.md), [flash](sparing-the-flash.md) |
| Machines that end | `--member-for`, `--ephemeral`, `--replaces`, `list --idle` and `--expire-after`. | [Ends](machines-that-end.md) |
| Automation | Tokens and permits at any signer, commands from a desk, owners, the API behind a proxy, and an OCI image. | [Tokens](tokens-at-any-signer.md) |
| The lab | It runs 40,000 machines through the peak, checks P7, and says where the time went. | [Where the time goes](where-the-time-goes.md) |
| The README's tests | 6 min 38 s on two cores without root, from an empty cache. CI also runs all the rest. | [Testing](../docs/testing.md) |

## Figures

Times are `enforced_ms`. [The runs on one host](runs-of-0.10.md) and [those on separate hosts](where-the-time-goes.md) give every run, with its commit. No run broke P1, P3, P4, P5 or P7.

| Target | Measured: p99; max | 0.9.1 | |
|---|---|---|---|
| `firm-day-fifth` no slower | 115 to 132; 136 to 197 | 103 to 108; 117 to 137 | **Missed** |
| `firm-peak-fifth`: 300; 1,000; none late | 430 to 753; 1,243 to 2,094; 12 to 148 late | 331 to 380; 14,000 or more; 119 to 200 late | **Missed** |
| `power-cut`: 250; 1,000 | 65; 129 | 63; 9,970 | Met |
| `frozen-roots`: 250; 1,000 | 457; 552 | 10,953; 15,049 | **p99 missed** |
| `depots-reconnect`: 500; 1,500; none late | 722 and 799; 7,598 and 12,419; 3,879 and 4,705 late | 871; 4,022; 2,643 late | **Missed, and worse** |
| The `-quarter` scenarios keep every promise | They do. Two of the five are slower at p99. | | Met |
| `firm-day`, 40,000: 120; 500 | 181 to 397; 363 to 3,058; late calls in one run of four | 133; 484 | **Missed** |
| `firm-peak`, 40,000: 250; 1,000; none late | At best 408; 19,890; 171 late. The latest two, on crowded hosts, had 3,910 and 21,465 late, and the second broke P2. | No result | **Missed** |
| `firm-shift`, 40,000: 300; 1,000 wired, 3,000 mobile; none late | 667; 8,253 wired, 25,346 mobile; 564 late, in one run of the last code | | **Missed** |
| `firm-shift-fifth` keeps every promise | 472 to 1,263; 18,661 to 20,808; 68 to 272 late | | **Missed** |
| `firm-tenfold` on separate hosts | Not run, since `firm-peak` does not pass. One run on one host, with 4,000 running, kept every promise: 148; 325 | | **Missed** |
| 20,000 callers' pause: rotation 1 s; restart 5 s | 0.23 to 0.93 s; 18 to 23 s | 20 to 24; 22 to 25 | Met; **missed** |
| New callers a second: 5,000, and 90% in overload | 1,783; 74 to 96% | 1,819; none | **Missed** |
| An idle peer in 16 KiB; 20,000 silent connections in 500 MiB | 35 KiB; 1,206 MiB | 44; 2.3 GiB | **Missed** |
| A relay: 3,000 set-ups, no collapse; 250,000 packets | 2,978, and 2,865 at 9,000 offered, in one run each; about 100,000 | 331 to 489; 50,000 | Nearly met; **missed** |
| An idle agent: 40 MiB, and 70 at 400,000 | 56 and 75 | 57, and 105 to 141 | **Missed** |
| An idle handheld: 12 MB a day, silences of 20 s | 6.3 MB, and 96% of its time, before the last changes to its search | 24.5; 2 s | Met |
| Flash: 20 MB a day; userspace TCP at 1% loss: 400 Mbit/s | 30 to 45; 263 | 64 to 94; 190 on another host | **Missed** |
| `firm-rules-fifth`: every promise; `rules_ms` 500 | Every promise in three runs; 1,311 to 1,416 | | Met; **missed** |
| The filter under 3% of a stream | 1.4% of the processor time; the throughput's noise is over 3% | | Met by the profile |
| A name in 100 µs among 400,000 | 14 to 24 µs at the median, and up to 244 at p99 | | Met at the median |

## Open, worst first

- **The peak and the shift at full size break P6 in every run, and P2 on crowded hosts.** Two collapses, of the relays and of the busiest server, are [traced and mended](where-the-time-goes.md#what-collapsed). The last code has had one run, on fairly quiet hosts.
- **Handhelds can get a revocation 25 s late** while relays are frozen, and, untraced, just after they thaw.
- **Depots that return from a long cut** no longer refuse a legitimate peer. `depots-reconnect` has not run at full size since, so its figures above are the older ones.
- **400,000 machines.** The servers were ready after 66 s, against an aim of 10, API revocations are no faster, and the work on years of log is not ported. The shelved pacing of the signers' dials failed three simulated tests, and was taken back without finding out why.
- **Departures from the design.** Doors keep no day of blocks: every node remembers which slots changed. A site of one machine is judged idle by its depot. A machine that stays suspended as idle for as long again is revoked. A permit that several signers have accepted can revoke up to twice its daily limit, so that no revocation waits for a quorum.
- **64-byte datagrams are a quarter slower** than on 0.9.1, untraced. A server's `rotate` can outlast its 30 s under load.
- **A revocation is slower than on 0.9.1 in calm,** and a machine uses about a third more processor time in the lab. In `large-depots`, one machine got two denials only by the block, after 11.6 s.
- **Overload (DL4)** is built only for calls and relays. 20 revocations a second break P2 in the lab.
- **Old mechanisms that remain.** Refusals, and pairs with no other source, still use the contact on links. `ping` and forwards still ask a replica for a name. Stand-ins remain in the servers' directory, and the old rules in `core/trust/old_*.go`.
- **Counts that were to fall by a third did not:** there are still about 200 named durations, and over 148 kinds of message. A first contact still costs about 8 kB, against an aim of 3.
- **Access rules.** An agent of 0.9.1 that is off when the first rules are set passes forbidden traffic to others like it, once it is back. `fleet` names only each machine's 15 busiest flows. A thief's renames and moves are named at its removal, and not reversed. New rules can delay a revocation by 30 to 50 ms on a server with 20,000 peers.
- **Names.** The host's search list comes before a short name, so `wms.corp.example` goes to the outside resolver. The nftables table may cost a stream up to 10%; the runs were too noisy to tell.
- **Guest networks.** For five minutes after `agent login-page`, and for a member far newer than the host's head, web requests can go to the gateway in clear.
- **After a recovery,** only 16 digits of an `unknown` machine's identity are its own.
- **Sizes.** An order for 1,000 machines is about 6 kB and crosses a thin line about five times, and its block still carries their credentials. Reinstating 1,000 machines of one depot can take six minutes.
- **Not built:** the platforms.
- **Size of the product:** about 134,000 lines, from 107,600. The authority's side is 6% longer without its new features, where it was to be shorter. The manual has 60,500 words, from 75,100, against an aim of 30,000.

## Checks

- CI failed on 6db8ebbc because a signer's search could miss the last machine that ran, which is fixed. Signers now notice a leap of their clocks within 0.1 s, which gives `slow-host-makes-a-dead-permit` about 0.4 s to spare.
- A full run on 2ed25111, beside other work, failed two tests of hosts. Both were faults of the product, and are fixed: a relay's own calls could be relayed, and new watches of the host's routes cost an agent a tenth of a core. A second run, on 2ebeb812, passed all 816 outside cases. In its Go tests, 13 upgrade tests lost their pings within the same 15 s, while other work ran on the host, and `TestARelayCountsAndLimits…` failed. A starved host is the likely cause, and not a proved one. The upgrade tests now wait for the whole host.
- The last full run, on a595315a, passed everything but one upgrade test, in which a pair was silent for 5.3 s against 5. Other tenants were taking about half of the host, and all the upgrade tests ran at once. They now run one for each four cores, and **no full run has followed that change.**
- Thin margins remain in `far-caller-waits-for-a-download` (0.8 s), `TestOtherProgramsChains…` (7% against 10) and `TestARelayCountsAndLimits…`, which has failed twice on a crowded host.
- Each of the new pieces had a tester who had not written it. They found and fixed over twenty faults. The worst were running handhelds and containers that were ended, a handheld that sent to a revoked peer while its relays were blocked, a signer's panic, and a server's collapse. **Their fixes had no second tester,** nor did the ration for rings and the watches of the host's network.
- The judge has loads for ends, tokens and a busy machine's rotation, outside CI's round. Its last run, on 3996ac9d, had no breach in 342,955 cases. It has no mobile machines, and has not run on the last code. One early run on starved cores had 660 breaches, of which most were only sampled.
- Nobody has done the operator's tasks from the manual alone, and the image has not run under a container runtime.
- Three times, a script of cases was run without its library, and so outside its namespaces. It sent about eleven DNS queries to addresses in 0.0.0.0/8, which may have left the host.
- Testers who had not written what they tried found 4 faults in access rules, 5 in names and 7 in contacts, which are fixed, but for what the list above says of old agents. One failed call at a site that drops large datagrams did not repeat. No forbidden traffic passed between agents of this release. Permits and sheets with tags were not tried by them.
- The last changes had no tester: the way past frozen roots, the permit for a page, the choice of a ticket, and the wait for a backup.
- The judge found no breach of P7 or A1 to A5 on six seeds, in userspace only. It has wrong clocks, lost writes and a fork again, outside CI's round, and still no NAT. It was not run with new seeds after the last changes.
- Calls to a stopped node read the kernel's list of locks, and could stall every file lock on the host. That is fixed. It may have caused the slow starts that were blamed on the disk, which is not proved.
- The long fuzzing was last run on 0.5.0, and the soak on 0.9.1. New decoders had a minute or so. No random schedule of the lab has run with access rules.
- The shortened pages of the manual were not checked against the list of its promises.
- The scripts five, stricter, rolling, streams and rotation-cuts need the deleted judges, and do not run.
- relink-4 is an expected failure that passes on a busy host.

[Changed tests](changed-tests-0.10.md) has each fault test that changed, with a second reader's verdict.
