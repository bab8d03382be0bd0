# Without a roster, a member's short name gave another host

**Found by** the report `filter`, on real processes.

**How it showed.** The full name gave SERVFAIL, and the short one the LAN's answer.

**Cause.** An agent that cannot tell must either fail all of the LAN's short names, or pass members' names on.

**Fix.** Short names are no longer taken from the host's programs. See [taking fewer queries](../taking-fewer-queries.md).

**Test.** `names/lost-heads-give-the-lans-answer`, which was rewritten for that.
