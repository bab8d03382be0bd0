# 8.1: a machine whose join had not finished could never start again

**Found by** independent testing of machines, of the authority and of daily work, by a model.

**Showed as** "that identity has been admitted before" for ever, after a revocation in mid-join, and "belongs to network" after one refused token of another network. `leave` did nothing.

**Cause.** Only a stored credential could end an identity, and the first token bound the machine to its network.

**Fix.** Only a credential binds. Without one, the identity ends on another network's token, on `leave`, or on the issuer's signed word that it was admitted and has gone (`wire.Ended`).
The machine checks that word against the key that signed its token, so it needs no head. It then stands as `departed`, and does not join again by itself.
A roster page would not have done as the proof: the machine does not know its slot, and a liar could name another. The revoking block may be lost in a recovery.

Two more in the same place: a machine that was cut off with a stolen signer in mid-join now says so, and one that is signed by hand asks for its admission by identity, since it may have applied under two names (6.2).

**Cost.** One new kind of frame, which 0.7.0 skips. While the issuer or the replica runs 0.7.0, the way out is `leave`, which the refusal names.

**Tests.** `rejoin_test.go` in `role/agent`; in `e2e/outside`, `joins/revoked-in-mid-join`, `joins/wrong-token-bars-right-one` and `joins/revoked-in-mid-join-never-joins`.
