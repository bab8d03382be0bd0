# Commands act only on what is unambiguous

This replaces the checks in [keeping-machines.md](keeping-machines.md), and the rules for two name columns in [csv.md](csv.md).

## The problem

0.8.0 took a name wherever it could argue that the name was safe. Each argument had a hole, and each hole had an outside case:

| The argument | The hole |
|---|---|
| `--keep NAME` is safe if no other machine has held the name since the cut-off | The thief takes a name from the inventory that nobody has used yet. |
| A repeated `revoke` is safe unless its file is older than the machine | An argument has no date, and the machine's date was the coordinator's word. |
| A second column called `host` can be ignored if it names no machine | The lost machine had never joined, and its owner's name was another machine's. |

## The decision

Each argument is replaced by a rule that reads no history of intent: whole identities to keep a machine, no `--yes` for a name or address that a revoked machine had, and `--column` for two candidates.
A prefix of an identity is refused too, since 8 digits can be ground and the genuine machine may be absent. That removed 470 lines and added 232.

An earlier holder that *left* does not stop `revoke --yes`. Reimaged machines leave and join again under their names, and a `revoke` that found the name's holder gone had revoked nobody.
A late repeat of such a run does revoke the next holder. Jobs that may be retried must give identities.

## The cost of looking for an earlier holder

The first version read every former machine for each `revoke NAME`. With 100,000 former machines in pebble that took 42 to 47 ms on a loaded host, against 0.13 ms by identity.
Five years at 2,000 departures a day would make it 1.6 s, in front of the one command that must not wait. A set in memory would have cost every start a decoding of all those rows.
So the ledger keeps an empty row for each name and address of a revoked machine, and the full pass runs only when such a row exists.

## CSV variants

229 automatically made variants of four sample files were given to `revoke --csv --dry-run`. None was misread. 65 were refused with the line or the cause: most had changed a name or a depot, and the rest had lost a column or gained a row that is no machine.

## Forwards

A forward's binding is lost at a reboot if no disk ever took it, and that start looks like the forward's first (bug 3.16). No design can tell the two apart without something that the operator wrote down.
So a forward can give `NAME@IDENTITY`, and the alarm for an unstored binding says so.
