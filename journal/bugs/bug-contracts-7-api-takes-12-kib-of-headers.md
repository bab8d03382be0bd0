# contracts-7: the API takes 12 KiB of headers

**Found by** the report contracts-7.

**Showed as** a 200 for 12,000 bytes of headers, where the limit is 8 KiB.

**Cause.** `net/http` adds 4 KiB to `MaxHeaderBytes`.

**Fix.** The handler measures the headers. Subtracting 4 KiB was the first idea, but a connection that is used again may have buffered another 4 KiB before the limit applies.

**Test.** `TestHeadersAreLimitedTo8KiB`, and `api/api-takes-12-kib-of-headers`.
