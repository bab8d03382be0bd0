# census-7: the API answered 400 to a good request whose body stalled

**Found by.** Checking a record of requests under faults against the promises.

**Showed as.** A signer was paused for 12 s after a revocation's headers, and then answered 400. A caller does not repeat a 400, so the revocation was dropped.

**Cause.** `readBody` called every error of reading invalid, also the end of the read's deadline.

**Fix.** A body that is late gets 503, with the effect `none`.

**Cost.** A caller that sends a wrong `Content-Length` and then waits gets 503 too.

**Tests.** `TestAStalledBodyIsNotCalledInvalid`, `api/stalled-request-is-called-invalid`.
