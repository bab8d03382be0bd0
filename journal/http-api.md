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

## What went wrong

- Permits first required a signer that is ready to vote. In a burst, word of a block comes before the block, so the signer refused revocations for a moment. It now need only have caught up once.
- `revoke --wait` first printed both a result and an error without a quorum. The check of the clients' record caught that breach of the JSON's promise.
- A silent machine counts as off only if its address refuses a call or its depot answers. Excusing every silent machine would pass a depot that runs behind a broken uplink.
  The cost is that a depot which is wholly off fails the wait, and that any machine which is off makes it last at least 4.5 s.
