# Repeating a command that makes secrets

A voided `disablement replace` is proposed again. With the same `--secrets-dir`, that left dead and live files side by side under names that look alike.

| Option | Against |
|---|---|
| Delete or rename the earlier files | They may be the live ones, or those of a proposal that is still open. |
| Use them again unless the log has listed them | The log knows one network, and `init` has none. Files that were thought dead may have been handled carelessly, and anyone who could write there could have planted one. |
| **Refuse a directory that holds any** | Chosen. A script that retries needs a new directory each time. |

The refusal is where the files are written, so it covers `init`, `enable`, `disablement replace` and `disablement generate`. The secrets are now stored after the
plan is confirmed, and still before it is proposed. Otherwise a forgotten `--yes` would leave dead files, and they would block the repeat.
