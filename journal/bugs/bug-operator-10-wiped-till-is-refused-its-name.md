# A wiped machine was refused its name on the token that was advised

**Found by** the report `operator`, on real processes.

**How it showed.** `token create --replaces` said that an ordinary token would do, and the join was refused.

**Cause.** A name keeps its tags, and a token must carry them. The hint and the manual did not say so.

**Fix.** The hint names the tags. The rule stays, since any holder of an untagged token could otherwise take a server's name.

**Test.** `access/wiped-till-is-refused-its-name`.
