# Five known issues, shown on real processes

A model wrote a script for each. Each fails, and passes with `control`.

| Script | Why it is not fixed |
|---|---|
| `daily/half-the-clocks-revive-a-token` | Two slow clocks of four look to the issuer like two fast ones. Going by the later time would let fast clocks end every token, and with two signers one would do. |
| `daily/two-signers-cut-off-by-the-thiefs-clock` | Every clock that the honest signer can read is slow alike. A height as the cut-off is safe. |
| `daily/slow-replicas-backdate-an-audit` | An exported log has no time but the coordinator's. Signers could refuse to vote for a wrong date, but then wrong clocks would hold up revocations. |
| `restores/away-machine-follows-stolen-quorum` | The machine sees exactly what it would if the signers had never been replaced. |
| `restores/stopped-proposer-leaves-depot-open` | A proposal does not say whether `--keep-tokens` was given, and the mark that does was never sealed. A fix needs a new format for proposals, and was not tried. |
