# A callee stayed busy for as long as one timer was late

**Found by** review-4, and tracing overloaded runs of the lab (K32).

**How it showed.** With timers half a second late, a callee served 66 calls in a second that had room for 1,000, and declined the rest.

**Cause.** Confirms that wait for the machine's rest of 2 ms were served only by a timer. Until it fired the machine called itself busy, and after 2 s of that each caller dialled a link.

**Fix.** The rest ends by the clock: any new Call or Confirm serves those that wait. No cost.

**Test.** `TestACalleeWhoseTimersAreLateKeepsServing`.
