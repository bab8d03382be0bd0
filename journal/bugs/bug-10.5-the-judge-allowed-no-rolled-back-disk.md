# 10.5: the record's judge allowed no rolled-back disk its old head

**Found by** two runs of `e2e/outside/record/load`. **Showed as** seven breaches of P3, each by a machine that had just started on an old copy of its disk.

**Cause.** The judge allowed a member no fall at all. Such a machine starts at its disk's head by design, and goes by it until somebody better answers ([security.md](../../docs/security.md#limits)).

**Fix.** One fall at a rollback is counted apart, if it is no lower than what the machine had shown when the copy was made. A new check wants the machine back within 5 s of having a newer head in reach and a working disk.

**Test.** Both records pass, and both checks catch their doctors. One record was also doctored in eight other ways, and each failed: the same fall after a plain restart, a lost `heads` or a lost `journal`;
a second fall; a fall after catching up; a fall below the copy; 8 s at the old head; and another machine's fall at that moment.
