# A marker that named no manifest cost the whole store

**Found in** the project's own records, by a model.

**Cause.** Pebble goes by the marker with the highest number.

**Fix.** Pebble writes a manifest before its marker. So a marker that names none, beside one that does, is a stray and is renamed.

**Left.** An empty file with the name of the next log, after a log with a torn end. Pebble syncs a log before it makes the next, so those are also the bytes of a log whose synced end was damaged.
The first run wants the store opened and the second wants an alarm, since votes are lost. The server takes the second, and fetches the log again.

If every store is set aside at once, sealing stops until a copy or the machines give a head. Going on would be a rival log.

**Tests.** `TestAStrayFileCostsNoRow`, with one more name.
