# KE4: the dashboard showed a healthy network, or an enforced revocation, when it was neither

**Found by** earlier independent testing of the dashboard, by a model.

**Showed as** six cases: nothing for 30 s with two replicas down, and then the signers blamed; an unsealed revocation missing; an unconfirmed one gone after 200 updates; cut-off machines counted as current; a hung server's page looking well; and links to a machine that shares a depot's or a signer's name.

**Cause.** The page showed only the log's last 200 updates and the machines' own word, had no deadline of its own, and used one search for every link.

**Fix.** It shows the servers' one definition of health. It names denied machines, and counts those that have stored the node's denials. It looks back through the log once for the newest revocation, up to 5,000 updates a refresh. The census knows whom the gate refuses. The page turns grey after 5 s without news. Links say whether they mean a depot or a signer.

The cost is up to four more polls in the first 20 s of a page while any machine is silent.

**Tests.** The six browser tests of `e2e/observe/outage_test.go`, `TestTheNewestRevocationIsFoundHoweverFarBackAndNoOlderOneIsShown`, `TestAMachineThatOthersRefuseIsNotCurrent`.
