# The log named a discard only by its statement

**Found by:** trying the dashboard in a browser.

**Showed as:** `log` and the dashboard gave a hash that no other command shows.

**Cause:** A discard's record has only the hash of a statement, and a proposal's ID cannot be derived from that.

**Fix:** A signer adds the ID if exactly one proposal that it knows has that statement.

**Wrong guesses:** None.

**Cost:** A replica knows no proposals, and a signer forgets those that nobody approves, unless it discarded them itself. Those nodes still give only the statement.

**Test:** `TestScripts/removal_called_off`.
