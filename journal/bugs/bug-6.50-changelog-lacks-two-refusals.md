# 6.50 The changelog lacked two refusals of CSV files

**Found by** independent testing of upgrades, by a model.

**Showed as** exit code 2 for two files that 0.7.0 took: one with a `Machine` column of models beside `Name`, and an `--out` that a spreadsheet had saved in Latin-1.

**Cause.** Both refusals are meant. The first keeps `revoke` from going by the wrong column, and the second keeps a rewrite from spoiling the user's own. Only the manual had them.

**Fix.** The changelog has each, with its step.

**Test.** `daily/csv-of-0.7.0-is-refused`.
