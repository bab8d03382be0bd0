# contracts-6: the API acts on a body that its decoder has changed

**Found by** the report contracts-6.

**Showed as** a token for the depot `K\ufffdln` from a body in Latin-1, and a 200 that revoked only one of two lists under the same key.

**Cause.** `encoding/json` replaces bad bytes and keeps the last of two equal keys. The query, the path and `Idempotency-Key` were not checked for UTF-8 either.

**Fix.** The strict decoder of `go-json-experiment/json` reads bodies, and the other three are checked. Keys still match in any letter case, as in 0.9.0.

**Wrong guess** (recheck-5): that the decoder differs only in being strict. It also zeroed a field at `null`, and ignored `-` and `_` in keys. Two options put both back.

**Test.** `TestARequestThatCannotBeReadExactlyIsRefused`, and `api/api-acts-on-a-body-that-it-has-changed`.
