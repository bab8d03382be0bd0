# Reading spreadsheets

## The problem

A list of machines to revoke comes from a spreadsheet, and revocation is final. A misread row costs far more than a
refused file.

## Finding the table

Guessing the separator by counting characters fails on a title line, and on notes that hold commas. The columns'
names are known, so the reader instead tries each separator and takes the row, among the first 50, that names the most known
columns. That one rule covers titles, Excel's `sep=` line, semicolons, tabs and any order of columns. A file without a
heading is refused, since its first row could be a heading or a machine.

## What rewritten samples showed

Two sample files were rewritten by a script in the ways that people and spreadsheets save them, and run with `--dry-run`.

| File | Variants | Misread in silence, at first | After |
|---|---|---|---|
| Machines to revoke | 50 | 0 | 0 |
| Tokens to issue | 59 | 3 | 0 |

Revocation was safe by luck of its shape: every row must name a machine that exists. A token's name is free text, so a
row of totals and the closing fence of a pasted table each became a token, and a depot with a decomposed accent
became another depot. Totals are now refused, fences skipped, and names composed (NFC) wherever the commands take them.

One ordinary form is still refused on purpose: `1.2E+01`. A spreadsheet writes the digits that it shows, so such a
number may have been rounded. `1,500` and `1.500` are refused because they differ by country.

## Wrong machines, with exit 0

"Every row must name a machine that exists" was taken for enough. It is not when two columns both hold machines. A row was
read from the first of five name columns that was not blank, so `,hypervisor` under `Name,Host` revoked the hypervisor, and
`Anna,till7` under `Name,Hostname` revoked the machine `anna`.

| Option | Against |
|---|---|
| Another order of columns | Each order is wrong for somebody's export. |
| Refuse any file with two name columns | Breaks inventories whose `Host` is a rack or an outside server. |
| **Look both up. A second column that names any machine must agree throughout.** | If no cell of it names a machine, even without its DNS domain, the first column is believed. |

Taking the best heading also made titles of a whole table above it, and of rows that a sort had moved there. A title cannot be told
from a row by its shape, so three checks share the work: a second heading is refused, a title that names a machine is refused,
and whatever is still passed over is counted aloud.

## Safe reruns

Revocation keeps no record of progress: the log is the record, and machines that have gone are passed over. Tokens
cannot work that way, since a signer keeps no token's secret. So the output file is the record, and is replaced whole after each batch.
A crash between issuing and saving leaves up to a batch of tokens that nobody holds; they are listed until they expire.
