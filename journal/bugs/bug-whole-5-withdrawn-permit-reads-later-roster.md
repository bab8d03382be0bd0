# whole-5: a withdrawn permit reads the roster at a head that holds its withdrawal

**Found by** the report whole-5. Its lead 5, a 404 where others get 401, is the same mistake.

**Showed as** a 200 from a signer that caught up during the request.

**Cause.** The permit was checked only before the wait.

**Fix.** Every reading and every refusal checks the permit again after it has been worked out, in `call.answer`. A change that was made is still reported. It costs one more call inside the process.

**Test.** `TestAPermitThatEndsDuringACallIsToldOnlyWhatItChanged`, and `api/withdrawn-permit-reads-later-roster`.
