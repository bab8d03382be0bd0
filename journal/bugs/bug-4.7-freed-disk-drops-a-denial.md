# 4.7 Making room on a full disk dropped an unsent revocation

**Found by** independent testing of the fixes for 1.1 to 1.10 and 4.6, by a model. Those fixes had caused it.

**How it showed.** A signer with a full disk and no link revoked a machine. Room was made, the line returned, and the machine went on talking.

**Cause.** The signer starts again from its disk once that takes writes, and the denial was only in memory.

**Fix.** Each signer takes over the open denials of the last one in its process, also after an ordinary failed write.

**Tests.** `TestASignerThatStartsAgainInItsProcessKeepsTheDenialsThatItsDiskLost`. From outside: `freed-disk-drops-denial`.
