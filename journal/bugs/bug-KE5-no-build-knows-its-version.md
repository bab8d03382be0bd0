# KE5: no build knew its version

**Found by** earlier independent review, by a model.

**Showed as** `meshlock (devel)`.

**Cause.** The version came from a tag, and there is none.

**Fix.** It is the newest heading of the changelog, which the program embeds. A package's own version still overrides it.

**Tests.** `TestAPlainBuildKnowsItsVersion`.
