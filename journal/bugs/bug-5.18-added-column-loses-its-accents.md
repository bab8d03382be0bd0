# 5.18 A repeated token run damaged added cells

**Found by** independent testing of the fixes to joins and tokens, by a model.

**How it showed.** A column was added to `--out` and saved in Windows-1252. The next run wrote U+FFFD in place of each accent.

**Cause.** The reader replaces bytes that are not UTF-8, and complained only in the columns that it was asked for. Since the fix of 5.11 the others are written back.

**Fix.** An `--out` that is not UTF-8 is refused, with exit 2, and left alone. Guessing its encoding could damage it too. Cost: it must be saved again.

**Tests.** `TestATokenFileThatIsNotUTF8IsRefusedForThat`. From outside: `tokens/added-column-loses-its-accents`.
