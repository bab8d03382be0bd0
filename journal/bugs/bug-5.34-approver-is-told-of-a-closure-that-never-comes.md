# 5.34: an approver was told of a closure that never came

**Found by** independent testing of depot closures, by a model.

**How it showed.** `approve` said that it withdraws a depot's tokens. The depot's other machine then went with `--keep-tokens`, and the tokens worked.

**Cause.** The review counted machines of other open proposals as gone, as a command's plan does. A plan closes the depot at once, and an approval does not.

**Fix.** The review judges as the seal will: by the marks in the log, and with a machine that is only proposed counted as staying. A denied machine counts as gone, unless its revocation keeps tokens.

**Cost.** Of several proposals that empty a depot together, only the last to be approved names it.

**Tests.** `TestAnApprovalEndsTokensJustWhenItSaysSoAndItsCommandAsked`; `restores/approver-is-told-of-a-closure-that-never-comes`.
