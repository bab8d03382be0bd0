# 5.42: an issuer honoured the tokens of a depot that it was closing

**Found by** independent testing of restores, by a model. 0.7.0 has it.

**How it showed.** In an outage, `token withdraw --depot` exited with 5 on the issuer. A machine that asked afterwards was admitted, in the closure's block.

**Cause.** The issuer counted only the closures in the log, and not the mark on its own disk.

**Fix.** A depot's next mark on its disk ends its tokens for that depot at once. What it had signed before lapses, as in 5.41.

**Tests.** `TestAnIssuerHonoursItsOwnClosureBeforeTheSeal`; `tokens/issuer-honours-a-depot-that-it-withdraws`.
