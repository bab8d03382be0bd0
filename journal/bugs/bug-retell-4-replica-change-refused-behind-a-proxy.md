# retell-4: a change of replicas was refused on a signer behind a proxy

**Found by:** trying the fixes on real processes. The check for replicas that do not run caused it.

**Showed as:** With `HTTPS_PROXY` set only for the signer's service, `replica replace` exited with 5 although all replicas ran.

**Cause:** The command called the replicas itself, without the proxy.

**Fix:** The signer calls them, through a new call on its control socket.

**Wrong guesses:** None.

**Cost:** The calls now count against `--timeout`. Beside a running signer of an older release the command still calls them itself, and says that it needs the variable.

**Test:** `servers/replica-change-is-refused-behind-a-proxy`.
