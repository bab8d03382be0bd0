# 5.7 A name with a no-break space revoked its namesake

**Found by** independent testing of the operator's daily tools, by a model.

**How it showed.** `web1` with U+00A0 after it was admitted beside `web1`. `list` showed both alike, and the first one's CSV row revoked the second.

**Cause.** The log trims only U+0020, the CSV reader trimmed all that is invisible, and the writer protected none of it.

**Fix.** The writer marks any cell that the reader would tidy, and a marked cell is read exactly. An unmarked one is looked up both ways, and refused if it could mean two machines. A row that holds a key is never taken for a heading.
Signers admit no new name with an outer space of any kind; the log's rule is unchanged, so stored names stay valid. Terminals get such spaces as escapes. No cost.

**Tests.** `TestAnyWrittenNameAndDepotReadBackExactly` (a property), `TestNewNamesAreNotPaddedAndStoredOnesStayValid`. From outside: `commands/name-with-a-no-break-space`. Of 167 rewritings of three files none was misread.

Refusing outer zero-width marks too broke an existing test of names that 0.7.0 allows. They are shown as escapes and read back exactly, so they stay allowed.
