# An HTTP API that shares the commands' workflows

**Problem.** In a trial of a firm's first month, a device-management system needed root on a signer to revoke. The knowledge of how to revoke
correctly (act on any head, check names again on a confirmed one, fall back to proposals) was in `cli`, mixed with printing.

## Where the workflows run

| Option | Why not, or why |
|---|---|
| The API calls the signer directly, and the commands keep their code | Two implementations of the subtlest sequence that we have. |
| Every workflow is one route in the signer | A question to a person and a spreadsheet would both have to cross the socket, and `list` and `show` also run on replicas and machines. |
| **`operator/service` is written against a control client** | Chosen. In the signer that client calls the handlers directly. Elsewhere the same code uses the socket, also against a signer that has not been restarted since an upgrade. |

Only the third was built. `revoke --yes` runs it in the signer. That brought one hazard: a paused signer could read a name long after the command gave up.
A deadline in the request would have made a revocation depend on two clocks, so the server asks the kernel whether the caller has hung up.

## Credentials and retries

Client certificates would keep the secret off the wire, but a header is what every webhook can send. So the permit's seed is a bearer secret.
The server's certificate is derived from the sealing key and signed deterministically, so no file has to be backed up and callers can pin it.
A table of answers by idempotency key would put tokens' secrets on the disk, and an old disk would lose it. Instead a token's secret is an HMAC of that key, and the log says whether it exists.

## Measurements

`BenchmarkAPI`, with 400,000 machines, 3 replicas and 12 signers, all on 8 cores of a busy EPYC host, and a static binary. Times are medians of 15.

| | Before | With `LookUpRoute` |
|---|---|---|
| Revocations by name, a second | 62 (the other run failed, see below) | 522, 599 |
| Answer to one revocation by name, ms | 94, 104 | 32, 26 |
| Request to denial by identity, ms | 1.47, 1.70 | 1.29, 1.31 |
| Command to denial, ms | 13.0, 16.3 | 12.0, 11.9 |

The runs alternated, but there are two each and not three, and the last also had other changes of that hour. The host's load was between 55 and 270, so only the first two rows are beyond the noise.
The same commit stopped parsing the dashboard's pages at start, which `GODEBUG=inittrace=1` had put at 0.32 ms.

The worst gap was hidden at first, because the burst gave identities (567 to 730 a second). After a revocation by name, the check that the name had not
passed on searched every machine for the name's last holder, though only a current holder matters.

The command still misses 6 ms. Package initialisation took 3.9 ms, mostly in libraries that only the daemons use (0.55 ms in Prometheus's client, and a long tail), and building
the command tree takes 0.37 ms. Our own regular expressions are about 0.25 ms of it. Closing the gap probably takes a second, small binary, which was not tried.

## The last millisecond

Time stamps along the way, with 400 machines on 8 cores of a host at a load of over 100. Each column is the median of about 30 requests in one run, in microseconds.

| Step | Before | After |
|---|---|---|
| From the caller's start to the handler | 444 | 403 |
| The permit, the body and the look-up | 343 | 325 |
| The permit's daily count | 152 | 23, with a bound in memory. It used to read a row for each of the day's revocations. |
| Signing | 37 | 36 |
| Verifying its own signature | 65 | 10, since it no longer does |
| From there until the benchmark's tap has read it | 377 | 412 |
| In all | 1,418 | 1,209 |

An earlier run of the old code had only 33 and 27 for the two changed steps, and a later run of the new code took 1.2 to 1.5 ms in all, so the gain is within this host's noise. From socket to socket that run took 0.95 to 1.12 ms.
A last run, at a load of about 50, took 1.2, 1.2 to 1.4 and 2.4 to 2.7 ms with 400, 40,000 and 400,000 machines, or about 0.3 ms less from socket to socket. The target of 1 ms is missed.
The largest roster had taken 1.3 ms in the first measurements. The datagrams to each depot go out before the frame that the benchmark watches, which may explain that. It was not traced.
Running the signer's callbacks on the request's goroutine gave 1,210, and was dropped. Most of what is left is threads waking. A server hands each frame to a writer's goroutine, and writing a denial at once was not tried.

## What went wrong

- Permits first required a signer that is ready to vote. In a burst, word of a block comes before the block, so the signer refused revocations for a moment. It now need only have caught up once.
- `revoke --wait` first printed both a result and an error without a quorum. The check of the clients' record caught that breach of the JSON's promise.
- A silent machine counts as off only if its address refuses a call or its depot answers. Excusing every silent machine would pass a depot that runs behind a broken uplink.
  The cost is that a depot which is wholly off fails the wait, and that any machine which is off makes it last at least 4.5 s.

## The denial leaves late from a large roster

We had guessed that the benchmark's 2.5 ms at 400,000 machines was only its taps' place in the queue, behind the datagrams for 2,000 depots. That was wrong.
In one run, the first datagram itself left 0.9, 1.0 and 2.2 ms after the request, at 400, 40,000 and 400,000 machines.
The likely cause is that `broadcast` lists every depot's addresses anew for each denial. That was found by reading, and is neither profiled nor changed.

## Has the rate of revocations fallen?

It measured 492 to 599 a second at 641ff2f8, and 341 to 460 later. So that commit and 4782eb11 ran `BenchmarkAPI/^400$/burst` alternately, with 390 revocations a run, on 8 cores of a shared EPYC host.

| Pairs | Host's load | 641ff2f8: median and range | 4782eb11 |
|---|---|---|---|
| 5 | 48 to 62 | 329; 318 to 402 | 345; 279 to 381 |
| 8 | 40 to 111 | 264; 212 to 372 | 268; 236 to 306 |
| 5 | 10 to 25 | 234; 199 to 515 | 250; 232 to 523 |

The medians of all 18 are 277 and 280, and the newer commit won 10 pairs, so no regression shows. Only the quietest pair reached the target of 500. The load does not explain the rest of the last row, which was not traced.
