# Tokens for a pipeline with no login

## The problem

An imaging pipeline enrols 2,000 machines a day. It must get tokens without a shell on a signer, where it could also
revoke and approve. It is the part most likely to leak. The options were reasoned, and only the last was built.

| Option | For | Against |
|---|---|---|
| One token with many uses and a long life | Needs nothing new | Every machine is handed the same secret, and one leak spends it all. No daily limit. |
| A delegated key that signs tokens offline | No port, and works while the signer is down | A new signed format in the trust core, and a second kind of count in the log. Nobody sees a token until it is used. |
| SSH with a forced command | Well understood | It is a login, and its limits live in a shell script. |
| Requests through the replicas | No port on the signer | The token would need its own encryption past the untrusted coordinator, and a route back to a caller that is no node. |
| **A permit: a key that may ask one signer for tokens, on a port of its own** | No change to the core. Links already prove both keys. Withdrawal is immediate. | That signer opens a port, and must be up. |

The signer has to be up for the join anyway, so the last cost is small. The port is off by default, and has its own
event loop, so a stranger who floods it does not queue behind or ahead of votes. That separation has not been load-tested.

The day's count is written before the token is issued. A crash in between loses allowance and never gains any.
A clock that goes back earns no new day.

Permits are local to the signer. Losing them refuses their holders, which is the safe side.

## Withdrawal and old disks

A withdrawal that is only in `permits.json` is undone by a disk snapshot. `restore --with-permits` guards one way back of many.

| Option | Against |
|---|---|
| Tie permits to the label's mark | It takes a second command, which fails if the permit never fetched a token. |
| A new kind of update | A new validity rule, which every machine must learn. |
| Confirm the head at every fetch | A pipeline would stop whenever the quorum does, and the signer already knows its own withdrawals. |
| Trust a signer that is ready | The quorum that it heard may know the withdrawal's block only as a lock. |
| **Log the key as a withdrawn token, and confirm the head once after each start** | `log` calls it a token. The first fetch after a start needs a quorum. |

The permit stays in the file, marked, until the log has it. So the command can be repeated, and the list shows what is still owed.
A withdrawal that was never sealed, or was made by a version that did not log it, is still undone by an older disk. So is the day's count.
