# A waiting call goes past frozen roots

## The problem

With both roots of its depot frozen, a call to a machine that had just joined took up to 12 s. The end that was behind asked only up its tree, and so waited for the tree's repair.
A caller whose roster lacked the callee did not even ask: it only gave up its turn.

## What was built

Such a caller now sends the same word up the tree as any end that is behind. Each machine that passes the word on also asks its parents for a sign of life.
After 0.3 s of silence it pings the doors, and follows the first that answers, on trial. A door whose parents are all silent evens out with the other ends of its quiet links.
It is one more need of the search, whose timer and budget it shares. No message is new.

Simulated, with 25 ms each way on every path, on one seed. The depots have 5 to 140 machines, and their first two or six freeze.

| | Before | After |
|---|---|---|
| A call with a newcomer, with relays: the caller is behind | 5.4 to 10 s | 0.6 to 1.5 s |
| The same: the callee is behind | 3.7 s | 0.7 to 1.5 s |
| The slowest without relays | 8.1 s | 1.4 s |
| A call to a reinstated machine | 11.4 and 12.3 s | 1.35 s |
| A depot of 200 all call one newcomer: the last call | 10.2 to 11 s | 2.5 to 3.9 s |
| The machines of that depot that ask the outside | 17 to 50 | 2 to 6 |

## What failed, or was not chosen

- **Testing the parent alone gained nothing.** The next parent follows the same frozen roots.
- **The sign of life first had the usual deadline of 1.5 s.** Callers then gave up their parents early and became heads. With six frozen, 14 to 18 of 200 went outside, and not 2 or 3.
- Asking the relay from each caller was not built. A machine whose parent is silent grants its own permits, so all 128 children of the roots could cross.

## Left

- P6's 5 s is kept. DL1's added second is not always: the leaf and the door each wait 0.3 s, and each then dials.
- In a depot of 2,000 that all call at once, the last call takes 2.5 s with two frozen, and six machines go outside. With six frozen it takes 5.6 s, and 20 do.
  The likely cause is that the two doors answer only 50 pings a second each, so the tree's own repair begins meanwhile.
- A leaf is told of the doors only if they have been short. If none of its depot's first eight machines runs, it may know no door, and waits for the repair.
