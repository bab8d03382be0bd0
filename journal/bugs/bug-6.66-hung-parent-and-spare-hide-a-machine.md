# 6.66 `fleet` calls a machine silent if its parent and its spare both hang (open)

**Open.** It was a known limit, and had no test.

**How it shows.** In a depot of five, the two machines that the others follow are paused, and `fleet` is run at once. It calls all five silent, though three run. With only the parent paused, it is right.

**Cause.** A poll reaches a machine by way of its parent and its spare. `fleet` asks twice, 3 s apart, and a machine takes about 10 s to give up both links and find another source.

**Test.** From outside, as an expected failure: `monitoring/hung-parent-and-spare-hide-a-machine`.
