# Withdrawing a label after a lost disk

## The problem

A token proves itself, and its label is only on the issuer's disk. After a restore, `token withdraw imaging` withdrew the tokens in the
backup and reported success, and a later one with that label still admitted machines.

## Options

| Option | Against |
|---|---|
| Refuse every token without a record | A lost disk would always spoil the tokens in disk images, even where nothing had leaked. |
| The label in the grant | A new signed format that older agents and replicas cannot read, and no help for tokens already out. |
| Log each token as it is issued | Issuing would need a seal, and 100,000 tokens would reach every machine. |
| Mark the store in `restore` | A disk that is rolled back by other means carries no mark. |
| **A label also withdraws "whatever this signer has no record of"** | It never lapses, because a grant does not say when it was issued. |

The last is one more key in the same withdrawal: a hash that no token has. So it is in the log, outlasts the next lost disk, and
needs no new rule. A record that was made again from a grant has a row prefix of its own, since an empty label would not tell it from a token that never had one.

## A newer backup brought them back

Restoring an older backup, withdrawing, and then restoring a newer one brought back the records in between, and with them the tokens. We first wrote
that down as a caveat. The independent check rightly called it a fault.

| Option | Against |
|---|---|
| Number the withdrawals, and end every token on a disk that missed one | The usual restore, of last night's backup, would end tokens of unrelated labels. |
| A hash of the label in the log | The label could never be used again, and could be guessed. |
| **A numbered mark for each label, hashed with the signer's secret** | A second update, since only a signer at the head knows the next number. |

A disk that finds a mark in the log that it has no record of takes its tokens with that label for withdrawn. It writes that down before it issues another.
`--lost` knows no label, so it falls back on the first option.

## Finding a token's machines

An admission names its token, but a credential does not.

| Option | Against |
|---|---|
| The token in the credential | A new signed format, which every peer would carry. |
| An index by token in the ledger | Existing stores would need it built, and an older version would leave gaps in it. |
| Scan the log | The cost grows with the log, and most of it is rotations. |
| **Read the block at each machine's height of admission** | The cost grows with the fleet. It is paid off the signer's goroutine. |

A label is looked up in all of the signer's records. `token list` hides those that expired over 30 days ago, and a permit lives longer than that.

## What is left

Records that an older version made again look like tokens without a label, and `token list` shows them as valid.
