# A relay with thousands of links opened one request in each round of its loop

**Found by** a run of `firm-shift` at full size. No release had the bug.

**How it showed.** Nine in ten calls into a NAT failed from the first second, while the relays' loops were about a quarter busy. Each relay opened about 260 requests a second.

**Cause.** A batch was sized to take 4 ms, timed from the loop to another goroutine and back. With 7,000 links that round trip alone takes longer, so batches shrank to one. The index of doors, which walked all links, was rebuilt inside the same time.

**Fix.** Only the loop's own time for a batch counts. Mobile machines' links are no longer in the index.

**Test.** `TestARelayWhoseLoopIsLateOpensAsManyRequests`.
