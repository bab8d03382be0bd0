# `disablement check` called a spent secret valid

**Found by.** The list of known issues.

**Showed as.** "The secret is valid, and checking it has not spent it", for the secret that had switched the lock off.

**Cause.** The command only compared hashes, and the log lists a spent secret until the set is replaced.

**Fix.** While the node's lock is off, the command exits with 3 and names `meshlock enable`.

**Wrong guesses.** None.

**Cost.** The set's unspent secrets get the same answer, since a node's status does not say which was spent. `enable` replaces those too.

**Test.** `spent_secret`.
