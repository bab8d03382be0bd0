# Reports of a host's faults say what was seen

Four reports stated a cause that had not been observed.

## The firewall (6.56)

A firewall that drops the whole mesh and one that lets in only a quiet peer show the kernel the same packets. Five fixes had tuned a guess between them, from counts of calls and rounds.
Only the operator knows which is meant. So the kernel now keeps two sets, of the peers that called and of those that got in, and the agent names the difference. It is "not ready" only for a peer in `--must-let-in`.
The guess, the test with TCP and the counting of calls on the packet path are gone.

**Cost.** By default a host whose firewall drops the whole mesh has two warnings and is ready. `--must-let-in 100.64.0.0/10` brings the failure back.

**Rejected.** Moving the whole diagnosis into `doctor`. The manual promises that `status` warns, and `status` cannot wait the 3 s that a failing test takes. What stays is one local datagram every 10 s.
The DHCP check stays too, because with most clients a renewal that enters the tunnel is the only sign of the server.

## Silent machines (6.66)

| Option | Verdict |
|---|---|
| Dial the machine | Most depots are behind NAT, and thousands of machines are off at any time. |
| Poll until hung relays have been replaced | Every `fleet` with one machine off would take about 15 s, not 5. |
| **Say `unreached` if the machine's parent and spare did not answer either** | Chosen. The server works both out from the roster, as the machine does. |

A machine whose usual relays are off, and which is off itself, is `unreached` too. A root is always `silent`, so a depot with an unreached machine has a silent one, and alerts on `silent` still fire.
A root whose replica and spares all hang at once is still called silent, since the server does not know whom it chose.

## A machine that dials itself

Where two depots share private addresses, a peer's address can be the caller's own. The caller greeted itself, refused the greeting, and reported that as the peer's refusal. It now sees its own key on the link, and says that the address leads to the wrong machine.

## Something answers for the replicas

Behind a captive portal, `doctor` advised starting or replacing healthy replicas. Sorting TLS errors would miss a portal that speaks plain HTTP or says nothing. So `doctor` also makes a bare connection, and reports that something accepts connections and does not prove the key.
That may still be a hung replica, so the advice is to run `doctor` there.

## A root whose replica and spares hang

`fleet` called such a root silent, because the rule for `unreached` assumed that a poll always gets to a root.

| Option | Verdict |
|---|---|
| Call each missing machine with the same poll | Chosen. It gets the true answer, and tells a stopped agent from a running one. It cannot pass NAT. |
| A root is `unreached` while any replica has sent nothing since the poll | Chosen too, for the roots that cannot be called. |
| Dial the replicas to see that they live | Rejected: a replica closes a key's oldest links when it has too many. The standing links say as much. |
| A new nonce for the calls | Rejected: it would spend each machine's allowance of polls. |
