# A restart reordered unsealed notes

**Found by:** whole-3 and storm-8.

**Showed as:** The first reason replaced its correction. Without any restart, a correction back to the first reason was lost too.

**Cause:** Rows were named by their hash, and the outbox merged updates of equal content.

**Fix:** Rows are numbered. A note is submitted only once the earlier notes about its machines are saved.

**Wrong guesses:** None.

**Cost:** A correction takes a block of its own. Notes that 0.9.0 stored are logged first, in no known order.

**Test:** `TestUnsealedNotesKeepTheirOrder`.
