# 10.1: two test networks could draw the same addresses

**Found by** a full run of CI. **Showed as** "address already in use" at the start of one script of 71.

**Cause.** Each network drew one of 51,200 ranges of loopback, and nothing kept two apart. With some sixty at once, a few runs in a hundred have a clash. That this run's was one is inferred, since the other holder had gone.

**Fix.** A network reserves its range. It costs nothing. A demo that is kept running holds no reservation once its command has ended.

**Test.** `TestNetworksSideBySideShareNoAddress`.
