# Four commands, one workflow

`suspend`, `resume` and `reinstate` came with version 4 of the rules. They run `revoke`'s workflow with another act, so they share its guards against old heads and names that have passed on.

| Question | Decision | What was turned down |
|---|---|---|
| Where does a reinstated machine's old record go? | Its former row moves to a table of past admissions. An identity is then current or former, and never both. | Keeping the row. `list --state any` would show the machine twice, and after a recovery its identity would read as revoked. |
| What does `resume` say of a revoked machine? | It refuses the whole list, and names the command that would let the machine in. | Passing it over, as `revoke` passes over one that has gone. Exit code 0 would then not mean that the machines are in. |
| Which machines does `reinstate --depot` mean? | Those revoked since a height, which must be given. | All that the depot has lost, which includes every stolen one. |
| How does a follower get a reason that is sealed late? | Each machine gets one `note` event, in the first block that has both the statement and the text. | Only a field in the `revoke` event. A live follower would miss it whenever the leader seals the denial before the text comes. |
| The event `reinstate` already meant a corrected cut-off. | Both use it, since both let a machine in again. The `detail` differs. | A new kind, which followers written for 0.9.1 would drop. |
| When does a plan count the running machines? | Only when a person reads it. | Polling under `--yes` too, which delays a denial by up to 2 s if one machine is off. |
| Do suspended machines count in `fleet` and `--wait`? | They are counted apart. | Counting them as silent. One suspended depot would then colour every poll. |

## A wrong first try

Version 4 has no notes, and 0.9.1 used one to remember that someone had tried to revoke a machine that had left. That guards the next holder of its name from a late repeat.
The first replacement was a reason whose salt was the start of the identity. It needed no new format, but it hid a fact in a field that means something else. It is now the record `Sought`.
