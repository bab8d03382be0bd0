# 6.17: the dashboard refused its own address on port 80

**Found by** independent testing of the daily tools, by a model.

**Showed as** 403 in a browser.

**Cause.** The check of `Host` needed a port, which browsers leave out for 80.

**Fix.** It reads the name with or without one. Other names are refused as before.

**Tests.** `TestTheDashboardIsOnlyForWhoeverStartedIt`; `monitoring/dashboard-on-port-80`.
