# Calls under overload

## The problem

In 0.10.0, relays with time for four fifths of their calls answered none, and so did a server with time for half of its callers ([limits-1](bugs/bug-limits-1-overloaded-relays-answer-nobody.md), [limits-2](bugs/bug-limits-2-overloaded-server-answers-nobody.md)). A review counted the cause: half a second of delay gave relays 12 times the requests and 32 times the rings, because each copy of a Call was served as new work. No test showed it, since the simulation charged nothing for work and the lab could not slow one node.

The aim is DL4: at three times the load that fits, a node does nine tenths of its best useful work, takes denials first, and is normal 5 s later.

## How it is measured

- **Simulation.** `sim.Node.Costs` charges for callbacks, sends, handshakes and keys. `role/agent/overload_test.go` adds opening a request, signing a ring and adding a peer, all on one core. The costs are estimates from earlier benchmarks, multiplied by 60 for the server and by 150 for the relays.
- **Lab.** `fleet.slow_relays` and `fleet.slow_server` make an agent's loop sleep in proportion to its processor time. They do not slow WireGuard or TLS.
- **Real processes.** The two scripts give a process 1 to 2% of a core. Only they showed the work outside the loop, which turned out to be most of it.

## Results

Nothing here was run at full size. The real runs had six cores of their own on a crowded host.

| Simulation, calls a second within 5 s | Fits | At three times that | A denial is stored in | Links opened |
|---|---|---|---|---|
| Public server | 26 | 25.2 | 156 ms | 0 |
| Server behind NAT | 22 | 20.8 | 170 ms | 0 |
| Three relays | 48 | 46.4 | 186 ms | 0 |

On the code of 0.10.0, with the test's first and slower settings, the relays joined no call in time and stored no denial, and the server's runs ended with every caller waiting.

| Lab, 240 machines, one run each | 0.10.0, in the review's patched build | Now |
|---|---|---|
| `slow-server`: late calls; slowest revocation | 325 and 331 of 530; 42 and 37 s | 0 of 540; 165 ms |
| `slow-relays` | 507 and 595 of 795; 31 and 41 s | **1** of 796; **541 ms** |

| Real processes | 0.10.0 | Now |
|---|---|---|
| Server with time for half: answered within 10 s, of 104 | 0 | 55 and 62, most of them after 5 s |
| Its revocation was stored after | over 30 s | 4.5 and 5.3 s |
| Relays offered three times 5 calls a second: joined within 5 s, in the rush; from 5 s after it | 0; 0 | 7.0 and 6.8; 5.0 and 5.0 |
| Their revocation was stored after | 39 s | 2.6 and 3.8 s |
| Relays with half as much again as they need, stopped for 8 s | late for 18 s or more | in time 3 s later |

The scripts' times for a revocation include sealing it, and polling a process that has 1% of a core. They do not show the 250 ms.

## What was changed, and what each step gave

1. **The callee.** One record for each Call, all arithmetic in one queue, one seal for each ticket, and no "busy" through a relay. Alone, in the simulation, that served 7 of the 14 calls that fitted.
2. **The relay.** One bridge for the copies of a Call, even if each is sealed afresh. Batches are sized by time and not by count. A caller that has had a Receipt marks its later requests, as 0.10.0 already does, and those now go last. That is what keeps three relays from serving one call.
3. **The caller.** It repeats the same bytes, asks three relays at most in 2 s, and asks none once the callee has spoken directly. With step 2 the server served 14 of 14.
4. **Fewer copies to a relay that has sent a Receipt.** Even to drop a request costs time. At 144 calls a second offered, this took the relays from 42.5 to 47.1.
5. **Confirms pass the host's queue.** After steps 1 to 3 the real server still answered only 1 to 7 of 104 in most runs. Calls passed the host's queue and Confirms did not, so Confirms waited up to 18 s. With this step, and no calls to silent peers, it answered 26.
6. **One Answer for each long wait, and parting with silent peers.** The loop had only 15% of the real server's time. Pings and WireGuard's handshakes for callers that had gone took about a third. Together these two gave 39.
7. **A slow path draws fewer pings.** Above 0.5 s of round trip each packet drew a ping and a reply, which were half of a late relay's packets. This cut their peak from about 1,700 to 1,000 in 5 s, and the relays' script then recovered in time.
8. **Silent relays are dialled less and less often, and get no circuits.** A failed dial had counted as a refusal, which opened 60 circuits a second after a stall.

## Options that were set aside, and wrong guesses

- **Always newest first** was not built. After a stall of 3 s at 60% load it would make the oldest callers wait 7 s, where order makes nobody late. So the callee changes to it only once a caller has waited 2.5 s.
- **A lane of lower priority in `node.Env`** was not built. With cheap intake, a denial waits for about four turns of the callers.
- **Limiting Answers by the loop's lag alone** did not help: 19 of 104, against 26.
- **The simulation passed long before the real server did.** It has no WireGuard, and no Go scheduler, which sends a preempted loop behind every other goroutine.
- **The relays' script first measured the kernel's tick.** A process with 1% of a core ran for 4 ms and then waited 300 ms, and a call passes a relay eight times, so calls took 2 to 4 s at any load. With that tick the stricter script passed in neither of two runs. It now wakes the core every 0.3 ms. 0.10.0 still answers nobody in it.

## What still fails, and what to do next

1. **A stall of 8 s during a threefold overload.** The relays answer nobody for 10 s after the thaw, and join 1 to 2 calls a second in time afterwards, where 5 fit. The likely causes are the handshakes that have queued, and new contacts for every pair that fell silent. To see it, give `STALL=1` the share 0.6 in the script. In the simulation, relays at half load that paused for 8 s were still down 10 s later, with 636 links opened, though it has no lobby to shed them.
2. **A slow standing link is still taken for dead** (`relay/relays.go`, `test`, and `tie.watch`). It should be replaced only once its successor has answered. A relay without a door then refuses calls, which sends them to circuits.
3. **The real server's callers are answered, but mostly after 5 s.** It still admits too many. A window that closes on each new peer's first packet would measure what the loop's lag only suggests.
4. **Relays that are late but not full still serve each call about twice,** because the second relay is asked after 0.2 to 1 s.
5. **`Call.referred` and the contact on links remain.** "Behind", a Confirm that is late twice, and one relay's refusal still lead there.
6. **A Call's age is stamped on the loop,** and not by the reader. After a stall, old Calls look new for 2.5 s.
7. **Links' denials and heads share the host's queue with timers.** Only datagrams are sorted.
8. The one late call of `slow-relays` was not traced. Callers of 0.10.0 were tested only with hand-made requests, and not in a mixed fleet under load. Run that, and then the full size.
