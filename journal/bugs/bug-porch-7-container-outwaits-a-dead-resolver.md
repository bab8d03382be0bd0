# With `options timeout:1`, containers gave up before the second resolver was asked

**Found by** a tester of the first fixes for names, on real processes.

**How it showed.** The host resolved in 1 s, and the container failed after 2 s.

**Cause.** A resolver's turn was fixed.

**Fix.** It follows the host's `timeout`.

**Test.** `names/container-outwaits-a-dead-resolver`.
