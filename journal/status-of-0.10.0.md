# Status of 0.10.0

This is how 0.10.0 stood when it was released. [The status](status.md) says what has changed since, and [that of 0.9.1](status-of-0.9.1.md) what was open before.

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
| The manual | 27,500 words, and a generated reference. A newcomer did every task but the three that are not built. | [The tasks](operators-tasks.md) |
| The README's tests | 5 min on two cores without root, after 2 min for the demo from an empty cache. CI also runs all the rest. | [Testing](../docs/testing.md) |

## Figures

Times are `enforced_ms`. [The runs on one host](runs-of-0.10.md) and [those on separate hosts](where-the-time-goes.md) give every run, with its commit. Rows marked †, and those from the callers' pause on, are of commits before 64087ee1, but for the idle handheld. No run broke P1, P3, P4, P5 or P7.

| Target | Measured: p99; max | 0.9.1 | |
|---|---|---|---|
| `firm-day-fifth` no slower | 107 to 126; 133 to 185 | 97 to 99; 109 to 113 | **Missed** |
| `firm-peak-fifth`: 300; 1,000; none late | 408 to 424; 1,167 to 1,463; 8 to 11 late | 396 to 411; over 13,000; 153 to 220 late | **Missed** |
| `failover-quarter` no slower | 196 to 237; 424 to 619 | 184 to 206; 355 to 418 | **Missed** |
| † `power-cut`: 250; 1,000 | 65; 129 | 63; 9,970 | Met |
| † `frozen-roots`: 250; 1,000 | 457; 552 | 10,953; 15,049 | **p99 missed** |
| † `depots-reconnect`: 500; 1,500; none late | 722 and 799; 7,598 and 12,419; 3,879 and 4,705 late | 871; 4,022; 2,643 late | **Missed, and worse** |
| † The `-quarter` scenarios keep every promise | They do. Two of the five are slower at p99. | | Met |
| `firm-day`, 40,000: 120; 500 | 167; 1,289; none late, on crowded hosts | 133; 484 | **Missed** |
| `firm-peak`, 40,000: 250; 1,000; none late | 266; 1,277; none late, in one run. On crowded hosts, 4,897 late and P2 broken. | No result | Promises kept once; **times missed** |
| `restart`, `signer-removal` and `split-view`, 40,000 | Every promise, at 312, 528 and 1,087. On crowded hosts, 12, 21 and 253 late. | | Met on quiet hosts |
| `firm-shift`, 40,000: 300; 1,000 wired, 3,000 mobile; none late | 7,172; 53,019 wired, 59,540 mobile; 14,902 late; P2 broken. The best run, of cfee9490, had 564 late. | | **Missed** |
| `firm-shift-fifth` keeps every promise | Cut to 68 s: 223 and 2,259 late. The slowest handheld took 2.8 and 14.8 s. | | **Missed** |
| `firm-tenfold` on separate hosts | Not run: `firm-peak` passed too late for that. One run on one host, with 4,000 running, kept every promise: 148; 325 | | **Missed** |
| 20,000 callers' pause: rotation 1 s; restart 5 s | 0.23 to 0.93 s; 18 to 23 s | 20 to 24; 22 to 25 | Met; **missed** |
| New callers a second: 5,000, and 90% in overload | 1,783; 74 to 96% | 1,819; none | **Missed** |
| An idle peer in 16 KiB; 20,000 silent connections in 500 MiB | 35 KiB; 1,206 MiB | 44; 2.3 GiB | **Missed** |
| A relay: 3,000 set-ups, no collapse; 250,000 packets | 2,978, and 2,865 at 9,000 offered, in one run each; about 100,000 | 331 to 489; 50,000 | Nearly met; **missed** |
| An idle agent: 40 MiB, and 70 at 400,000 | 56 and 75 | 57, and 105 to 141 | **Missed** |
| An idle handheld: 12 MB a day, silences of 20 s | 7.7 MB, and 92% of its time | 24.5; 2 s | Met |
| Flash: 20 MB a day; userspace TCP at 1% loss: 400 Mbit/s | 30 to 45; 263 | 64 to 94; 190 on another host | **Missed** |
| † `firm-rules-fifth`: every promise; `rules_ms` 500 | Every promise in three runs; 1,311 to 1,416 | | Met; **missed** |
| The filter under 3% of a stream | 1.4% of the processor time; the throughput's noise is over 3% | | Met by the profile |
| A name in 100 µs among 400,000 | 14 to 24 µs at the median, and up to 244 at p99 | | Met at the median |

## Open, worst first

- **The shift at full size breaks P6 and P2.** After two relays freeze, the other relays and the busiest server [collapse](relays-in-the-shift.md), against DL4. The last runs were worse than the best earlier ones, on more crowded hosts, and a regression is not ruled out.
- **The peak and the three failures pass at full size only on quiet hosts,** each in one run. With a seventh of the cores' time taken, calls are late, and the peak breaks P2.
- **Depots that return from a long cut** still fall back on links. `depots-reconnect` has not run at full size since its repairs; the small one had 0 and 1 late calls of 7,654.
- **400,000 machines.** The servers were ready after 66 s, against an aim of 10, [since nearly all machines were off](start-at-400000.md). API revocations are no faster, and the work on years of log is not ported.
- **A server's restart** with 20,000 callers took 53 and 73 s on two busy cores. A collapse is not ruled out.
- **Small faults without a test** are in the known issues: a signer's missing `lapsed` alarm, one late call to a handheld, and the soak's five failed gauges.
- **Departures from the design.** Doors keep no day of blocks: every node remembers which slots changed. A site of one machine is judged idle by its depot. A machine that stays suspended as idle for as long again is revoked. A permit that several signers have accepted can revoke up to twice its daily limit, so that no revocation waits for a quorum.
- **64-byte datagrams are 9% slower** than on 0.9.1, [after a fix](small-datagrams.md).
- **A revocation is slower than on 0.9.1 in calm,** and a machine uses about a fifth more processor time in the lab. In `large-depots`, one machine got two denials only by the block, after 11.6 s.
- **Overload (DL4)** is built only for calls and relays. 20 revocations a second break P2 in the lab.
- **Old mechanisms that remain.** Refusals, and pairs with no other source, still use the contact on links. `ping` and forwards still ask a replica for a name. Stand-ins remain in the servers' directory, and the old rules in `core/trust/old_*.go`.
- **Counts that were to fall by a third did not:** there are still about 200 named durations, and over 148 kinds of message. A first contact still costs about 8 kB, against an aim of 3.
- **Access rules.** An agent of 0.9.1 that is off when the first rules are set passes forbidden traffic to others like it, once it is back. `fleet` names only each machine's 15 busiest flows. A thief's renames and moves are named at its removal, and not reversed. New rules can delay a revocation by 30 to 50 ms on a server with 20,000 peers.
- **Names.** The host's search list comes before a short name, so `wms.corp.example` goes to the outside resolver. The nftables table may cost a stream up to 10%; the runs were too noisy to tell.
- **Guest networks.** For five minutes after `agent login-page`, and for a member far newer than the host's head, web requests can go to the gateway in clear.
- **After a recovery,** only 16 digits of an `unknown` machine's identity are its own.
- **Sizes.** An order for 1,000 machines is about 6 kB and crosses a thin line about five times, and its block still carries their credentials. Reinstating 1,000 machines of one depot can take six minutes.
- **Not built:** keys in hardware, the embeddable member and the Windows agent, since the earlier work does not all hold.
- **Size of the product:** about 136,500 lines, from 107,600. The authority's side is 6% longer without its new features, where it was to be shorter.

## Checks

- **The full `.ci/run` passed on 2af01473.** Only the two changes to a handheld's relay links came after it, and they have had no tester but their author.
- [The last check](last-check-of-0.10.md) ran the record, the simulation, random schedules, the soak, the older scripts and 80 fuzz targets with new seeds. It found three faults, which are fixed. A shorter check ran on the last code.
- A second reader went over every change to the shipped code from 64087ee1 to 2af01473. That found one new fault, which let a revoked caller in for up to 250 ms in the simulation. Such a caller is now treated as a live peer is.
- Putting back a weakened case showed that a rotation could pause callers for 1.7 s. That is fixed.
- A newcomer upgraded a network of 0.9.1 under traffic by the manual, and ran the package's program and the image in a chroot. The image has not run under a container runtime.
- The rewritten manual was checked against the list of promises. Those that version 4 changed differ. Some others had gained conditions, which stay: a quorum must answer a machine that has lost state, a mobile machine may lag by 23 s, and a permit at several signers can pass its limit.
- [Some tests have thin margins](tests-that-fail-now-and-then.md): `slow-host-makes-a-dead-permit`, `far-caller-waits-for-a-download` and `TestOtherProgramsChains…`. A starved host can fail `TestARelayCountsAndLimits…` and `rotation-drops-every-caller`. Four other tests once failed for no known cause, and passed every repeat.
- The judge has no mobile machines and no NAT, and checks access rules in userspace only. The lab's random schedules have had both rules and roaming.
- A relay's memory when thousands of handhelds pull at once has not been measured.
- One run of `firm-shift-fifth` died in its set-up, and its message was not kept.
- Three times, a script of cases was run without its library, and so outside its namespaces. It sent about eleven DNS queries to addresses in 0.0.0.0/8, which may have left the host.
- The scripts five, stricter, rolling, streams and rotation-cuts need the deleted judges, and do not run.
- relink-4 is an expected failure that passes on a busy host.

[Changed tests](changed-tests-0.10.md) has each fault test that changed, with a second reader's verdict.
