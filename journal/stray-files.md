# Files that pebble takes for its own

## Problem

Pebble knows its files by name alone. A dated `20270105.log` counts as the newest write-ahead log, so the torn end of the real
one counts as damage. Any malformed `marker.*` fails the open, and so does a foreign `OPTIONS-999999`. The server then set a
whole store aside. With the test's 14 names and the fix left out, pebble also panicked in a flush.

## Options

| Option | Why not |
|---|---|
| Refuse to start, and name the file | A server would stay down for a harmless file. |
| Hide such files from pebble's listing | Its numbers grow, so a hidden log could turn up later between two real ones. |
| Pass over every log that has no record of its own number | An empty or recycled log is like that after any ordinary stop. |
| **Rename them before the store opens** | Chosen. It happens once, and deletes nothing. |

A log is a stray only if none of its blocks starts with its number, and pebble cannot have written it: the number is 0, another file's or more than 8 above
all of theirs, or it is the last log and starts with no kind of header. So damage to a real log is still found. At first only high numbers counted,
and `000001.log` still cost a young store, which replays every log until its first flush. Nothing is renamed if the manifest has no marker, since the marker itself may have been renamed.

## Left

An empty file with exactly the name that pebble could have written next, or a well-formed marker that names no manifest, cannot be told from damage.
