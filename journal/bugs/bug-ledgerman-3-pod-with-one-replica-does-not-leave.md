# A pod that reached one replica did not leave at its stop

**Found by** the report `ledgerman`, on real processes.

**How it showed.** The stop took 5 s, and the pod stayed trusted. 0.10.0 left in 0.3 s.

**Cause.** The fix for tiller-5 had the pod catch up with a majority of replicas, which a pod needs for nothing else.

**Fix.** After 1 s, one replica that has brought the pod level is enough. If that replica lags behind a suspension, the pod can still shed it.

**Test.** `ends/pod-with-one-replica-in-reach-does-not-leave`.
