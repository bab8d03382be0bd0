# An operator adopts tokens, and nothing else does

**Problem.** In a trial of a firm's first month, joins stopped while the issuing signer was off, and retiring that signer killed a prepared image and a permit.

Only the chosen option was built.

| Option | Why not, or why |
|---|---|
| Any signer admits on a recorded token while its issuer is away | A thief issues a token and hangs up. The thief's machine then has an honest vouch, which no cut-off reaches. |
| The issuer names a standby | A thief is the issuer. |
| The successor adopts at every retirement | Retirement would no longer be a way to end a signer's tokens, and nobody would read the list. |
| **`token adopt`, up to the newest token that the operator was shown** | Chosen. It costs one command, before or after the loss. |

An operator can still adopt between a theft and its discovery. So a stolen signer's removal revokes the machines that adopters admitted on its later tokens.
The log's rules would let adopters go on with the tokens from before the cut-off. Signers do not, because the secret of a token that was fetched with an idempotency key follows from the stolen key.

The rules would also let a signer adopt permits. But the holder needs the new signer's address and certificate anyway, which is as much work as a new permit. So `token fetch` takes several permits instead.
A token cannot be adopted once it has ended with its issuer, since `token list` has by then called it withdrawn.

## What a second reading found

- A thief could work out a token from before the cut-off, since its secret followed from the stolen key and an idempotency key such as `order-1041`. A machine that joined on it through an adopter survived the removal. The secret now depends on the permit's secret too, which no signer stores.
- The command showed ten tokens, and adopted all. It now shows up to 1,000.
- A removal lists machines when it is written, so one that an adopter admitted a moment later kept its vouch. The successor now proposes those once the removal is sealed.
  Signers cannot approve that unasked, because the log does not say which of the adopters' machines the operator kept. Withdrawing the tokens first would close the gap, but a removal must not wait for a seal.
