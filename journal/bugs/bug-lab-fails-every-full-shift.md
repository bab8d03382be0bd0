# The lab failed every full-size run in which handhelds roam

**Found by** the first run of `firm-shift` with 40,000 machines that did not collapse. The check of the record said that 4,728 machines had proved themselves after settling, where 5,000 must.

**Cause.** The conductor drew its 5,000 from all machines that a fault had touched, roamers too, and the checker counted only those that had lagged, stopped or been cut off. A smaller fleet has fewer than 5,000, so all were drawn.

**Fix.** The checker counts roamers, and so also requires them to prove themselves.

**Test.** "roamer does not prove itself" in `TestEachBreachIsCaught`.
