# 4.19: two revoked machines vouch for each other

**Found by** independent testing of restarts on faulty disks, by a model.

**Shows as** a machine that has lost its journal and the note, boots where only two revoked machines can reach it, and talks to both.

**Cause.** It lets a peer in on a third machine's word, and cannot know that the third is revoked too.

**Open: no fix is possible** that keeps P6. These runs give A the same disk, an empty memory and the same messages:

| It must talk | It must not |
|---|---|
| A loses both files in a depot that is cut off. It reaches B and C, which have its head and no denials. | The same, but the lost files had denials of B and C, which were off then or keep silent about them. |

Asking for more machines only moves the number. Passing over a machine that is itself unsure would part a depot in which all lost those files, and a thief need not say that it is.
Waiting for a server would lock out every machine that has only its keys, which M21 lets back in without one.

It takes a reboot, since the shadow has the denials, and it ends at the first contact with anyone who knows. A machine that A knows to be denied does not count.

**Test.** `e2e/outside/trust/two-revoked-vouch-for-each-other` is an expected failure.
