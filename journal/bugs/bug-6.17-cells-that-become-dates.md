# 6.17 Written cells became dates or formulas

**Found by** independent testing of the operator's daily tools, by a model.

**How it showed.** `list --csv` wrote `1/2`, `3.4.2027` and `May 1` bare, and `x;=1+1;`, which holds a formula where the separator is a semicolon.

**Cause.** The pattern knew only dates with hyphens, and only the start of a cell was looked at.

**Fix.** Anything that may be a number, amount, date or time is marked, but for plain whole numbers and addresses. A formula after a semicolon gets a mark of its own, since quotes protect only a row's first cell there. No spreadsheet was run.

**Tests.** `TestWhatASpreadsheetWouldConvertIsMarked`, `TestAnyWrittenNameAndDepotReadBackExactly`. From outside: `commands/written-cells-that-become-dates`.
