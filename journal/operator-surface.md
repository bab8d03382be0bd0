# How commands reach a node, and what they may assume

## The problem

One operator runs 40,000 machines from a shell, and scripts do the same work unattended. Commands
need a running node's verified state and its keys, while the node is a single-threaded reactor
that must keep voting. Another local user must gain nothing. The choices below were reasoned;
where something was measured or found by a test, it says so.

## The socket

| Option | Why not, or why |
|---|---|
| Commands open the store and keys themselves | Pebble allows one process, and every command would ask for the passphrase. Kept only for `approve --offline`, `restore` and a stopped node's `backup`. |
| TCP on loopback with a bearer token | One more secret to store, and any local user or web page can connect. |
| gRPC | Generated code and a large dependency for about thirty calls. |
| **HTTP on a unix socket, with the caller's user from the kernel** | Chosen. No secret exists. |

A socket with mode 0600 would have been simpler, but then the kernel refuses the stranger and the
daemon never learns of it, and refusals have to be logged. So the socket is open to all, the
directory is 0711, and each route is for operators unless it is marked public. Only `status` is.
The test reads the routes from the source, so a new one cannot be forgotten. Refusals are slowed to
ten a second instead of being sampled, so that the log misses none.

A route is one typed value that both the server and the client use. Socket paths are limited to
107 bytes, which a deep directory passes, so a long one is reached through `/proc/self/fd`.

## The directory

Keys and genesis lie beside `data/`, not in it, because the protocol repairs an old or empty store and
cannot repair those. "Delete `data/` and start it" is then the whole runbook for a damaged replica.

The first supervisor treated any failure at the first start as a mistake in the set-up, and exited.
That made a machine with a read-only disk lose its traffic only because its control socket could not be
created. Now a full, read-only or failing disk is waited out, and the role runs without the socket.
It was tried on a full and on a read-only tmpfs: the signer came back by itself when space was freed, and
the agent answered a ping from its read-only disk. On the full one the signer first went on sealing, which looked like a
bug. The likely reason is that Pebble preallocates its write-ahead log.

## `join` starts an agent

Joining should take one command. Enrolling and exiting leaves a member that passes no traffic until a
second command; staying in the foreground hangs a script. So `join` uses the running agent, and starts one in
the background only if there is none, and stops that one again if the join is refused.

## Exit code 7

A revocation that waits for approvals has not happened. With exit code 0 a script would report a
machine as cut off while it still talks. So every command that leaves a proposal open exits with 7.

## What trying it found

Following the manual in tests, and a working day on a network of 200 real agents, found these:

| Found | Fix |
|---|---|
| With every replica's key lost or hijacked, new replicas could never seal the change that named them. Writing that runbook showed it. | `--coordinator` also gives replicas their group, and `replica set` records it. |
| `--cut-off 36h` showed a preview and then failed, since the command sent both the time and the height. | It sends the height that was shown. |
| The same command, repeated later, meant a later moment, and would have proposed to let the thief's machines back in. Seen while fixing the row above. | Only a height corrects a sealed cut-off. |
| A fifth approver, or `proposal wait`, was told "no such proposal" just after the seal. | A signer remembers the last 64. |
| A signer held 290 MB after it opened its keys. | scrypt's 256 MiB is returned at once. |

Machines choose their own names, so one can call itself `100.64.0.1` or the start of another's key, and have
the wrong machine revoked. Trying names first, or keys first, loses either way. A text that could mean
two machines is refused, and a whole key always wins.

## A working day from the manual

A model that had not read the source followed the README, `--help` and the manual on loopback: 7 signers, 265 machines in five depots,
a lost laptop, two machines that could not talk, a retired signer, a stolen one, and a replaced replica. Each task worked at the
first try. These got in the way:

| Seen | Now |
|---|---|
| The dashboard's first page said that all 263 machines were silent and none enforced the revocation. They had not been asked yet. | It says that it is asking, for up to 3 s. |
| Keys of 64 digits filled the dashboard's log and approvals. | They are cut to 16 there. `approve` shows them whole. |
| `ping` of a stopped machine gave a dial error, exit code 1 and no next step. | Exit code 5, and a hint. |
| `why` said yes, and stopped there. | It points to `ping`. |
| A token that was used up vanished from `token list`, and a mistyped depot gave a bare heading. | Each says so. |
