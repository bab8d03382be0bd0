# 4.3 A contact left a sealed revocation to a parent that was as far behind

**Found by** independent testing of the agent, and a review of the code, both by a model.

**How it showed.** As in [4.2](bug-4.2-contact-brings-no-denial.md), with the revocation sealed 21 blocks ago.

**Cause.** A contact was not asked for blocks while the machine had any parent, and closed after a second.

**Fix.** The tree gets 1.5 to 3 s, and the contact stays until the blocks have come by either way. A busy machine serves a caller that has waited 8 s.
By itself that would give a late depot hundreds of downloads, so it landed with [9.1](bug-9.1-late-depot-never-catches-up.md).
Cost: a late depot's contacts hold their sockets, for a minute at most. In a large depot that claims to be downloading, a contact waits longer.

**Tests.** `TestAContactBringsEveryRevocationThatTheOtherKnowsOf`. From outside: `depots/contact-brings-no-blocks`, `depots/contact-leaves-sealed-revocation`.
