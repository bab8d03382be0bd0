# `restore` called a backup from a pipe broken

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** "not a whole meshlock backup: EOF", or a hang on a named pipe.

**Cause.** The file was opened twice, first for its card.

**Fix.** It is opened once, and what was read of a pipe is replayed. A signal ends any wait for it. The limit on unpacking went by the file's size, and so would have refused a pipe of over 512 MiB; it now goes by the bytes read.

**Tests.** `TestABackupIsRestoredFromAPipe`, `TestASignalEndsTheWaitForASilentPipe`. Script: `restores/restore-from-a-pipe`.
