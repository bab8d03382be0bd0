# 5.11 Token runs lost data

**Found by** independent testing of the operator's daily tools, by a model.

**How it showed.** Two runs with one `--out` lost one's tokens. A repeat deleted a column that the operator had added. A bad life or a missing folder failed the run after it had issued tokens.

**Cause.** The file was read and replaced with no lock and with its own columns only, and some checks came only after the first batch.

**Fix.** A run holds a lock beside the file, which also shows that the folder can be written. Added columns are written back as they were read. Lives are checked with the rows. Tokens that still cannot be saved are withdrawn, and the code is then 1. Cost: runs with one file take turns.

**Tests.** `TestScripts/token_runs_lose_nothing`. From outside: `tokens/two-token-runs-one-file`, `tokens/token-run-drops-added-column` and `tokens/token-run-fails-after-issuing`.
