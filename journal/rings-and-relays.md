# One ring for a call, and a relay on all its cores

## The problem

Rings were 53% of a large depot's downlink [at the peak](where-the-time-goes.md#the-commit-or-the-hosts). A throwaway build of 6db8ebbc logged each ring that a relay sent.
It ran on a shared host from which other tenants took 23 to 62% of the time, so the counts show causes and the times show nothing.

| Run | Frames for each Call | Bytes for each Call |
|---|---|---|
| `firm-rules-fifth`, under its load | 3.7 to 7.7 | 2,578 to 5,388 |
| The same, in the burst of 2,400 calls after settling | 12.7 to 23.2 | 9,115 to 14,850 |
| 1,000 machines on four cores, with a burst of 800 calls | 61 | 38,701 |

So the guess was right. Each copy of a Call went to both roots, and to all eight doors one round trip later. A slow callee drew a copy through every relay. Five sixths of each frame were padding.
The count also showed that one relay of the six took 39% of all requests, since every call to the data centre began there.

## Rings

| Question | Chosen | Not chosen |
|---|---|---|
| Where does a ring enter? | At one door, signed, so that it passes a broken tree too. A callee that has a link of its own is rung there, unsigned. | One root first and one door later saves a signature, but makes two frames for each copy of a slow call. |
| How is a dead door told from a slow callee? | The door acknowledges each ring. | A budget alone. Calls to dead machines would spend it in a power cut, which is just when the roots are dead. |
| What about a door that acknowledges and then drops? | An acknowledged ring is still repeated at all doors, twice a second for each depot and relay. A repeat that is answered at once is free. | Trusting the acknowledgement would let one door shut its depot. |
| How does the padding leave the ring? | It moves outside the encryption, and the relay cuts it off. | The callee could rebuild encrypted zeros from the key stream. That needs no second format, but agents of 0.9.1 need the whole Call either way. |

In the simulation, a calm call is one frame of under 200 bytes, against two of 675. Forty callers of dead machines cause 3.1 frames for each request, most of them from the first burst of repeats, against 10.
Both changes wait for `--end-old-agents`, apart from the budget for repeats.
