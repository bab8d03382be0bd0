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
| **A permit: a key that may ask one signer for tokens, on a port of its own** | No change to the core or the log. Links already prove both keys. Withdrawal is immediate. | That signer opens a port, and must be up. |

The signer has to be up for the join anyway, so the last cost is small. The port is off by default, and has its own
event loop, so a stranger who floods it does not queue behind or ahead of votes. That separation has not been load-tested.

The day's count is written before the token is issued. A crash in between loses allowance and never gains any.
A clock that goes back earns no new day.

Permits are local to the signer and are not in its backup. Losing them refuses their holders, which is the safe side.
