# How the lab runs a fleet

## The problem

One program has to hold 40,000 machines on one host, and 400,000 on a thousand, and its figures have to mean the same in both.
A process may open 20,000 files. A machine needs five: a listener, a probe socket, a WireGuard socket, the link to its source, and
on average one from a follower. So there are many processes even on one host.

## Decisions

These were reasoned out before any run, and the alternatives were not built.

**One shape for one host and for many.** A conductor, a process on each host, and workers. On one host the host's part runs inside
the conductor, over the same TCP protocol. The alternative was pipes for one host and a protocol for several, which would have left
the second untested by every ordinary run.

**The conductor gives every order at its scheduled time.** The alternative was to hand each worker its schedule beforehand. But a
pick often depends on what has happened: who leads, who is down, which signer is left. One place that knows is simpler than
sixteen that guess. It costs a call for each exchange, up to 2,000 a second, and the call's delay counts against the product
because the clock starts at the scheduled time.

**Only the conductor makes the history.** Each host could derive it from the seed, but 3,000,000 updates take five minutes on six
cores, and a host of machines needs only one head and its own machines' keys.

**Hosts dial out and listen nowhere.** They answer a fixed list of typed orders over `net/rpc`. None takes a command or a path
outside the run's folder.

**Markers are admissions of machines that never boot.** A rotation would have been the natural marker, but in a cold storm every
machine is behind, so the marker would first wait for its own submitter to recover. A revocation would have added samples to the
headline that the load did not ask for.

**An intruder is not an agent.** An agent with a revoked key stops by itself, and one with a rotated-out key heals itself by
rotating. Either would pass the test without the target's gate doing anything. The intruder sends its credential by hand and then
starts WireGuard whatever the answer.

**A machine's key is read from what WireGuard is given,** not from the agent's status, so the record does not take the agent's
word for P1 or P4.

## What went wrong

- Directories were set up in one goroutine while another forked. The child held the directory's `flock` until its `exec`, and a
  signer refused to start. It showed only on a starved host. The lock is now released explicitly.
- A worker is born on one processor, so that WireGuard starts 3 goroutines a device and not 96, and then copies its parent's mask.
  The forking thread kept the narrow mask for the child's life, and had it been the parent's main thread, the worker would have
  copied that. This was found by reading, while looking for the cause of a slow run that had another.

## Known gaps

- With real disks a crash cannot drop what the kernel holds unsynced. Memory disks do.
- `skew_clocks` does not reach WireGuard's handshake timestamps, which read the process's clock.
- On several hosts the liar tells machines apart by IP address, so it lies to whole hosts.
