# A wait states only what it observed

## The problem

`revoke --wait` used to call a machine "off" and excuse it. That took three guesses: its site from its /24, whether a poll had reached it from its rank in the tree,
and whether it still followed a revoked parent from a timer of 25 s. Each round mended one guess and broke another.
In 0.9.1 one reused DHCP address failed every wait (promise-1), departures in one depot failed waits about another (waited-1), and running machines were still called off (waited-2).
No server can tell a machine that is off from one that is cut off, so the claim itself had to go.

## The design

A machine has confirmed, is behind, or was not reached. A wait fails for one that is behind, or for a site with no answer. The machine signs its site, and every server stores it.

| Question | Options | Choice |
|---|---|---|
| What names a site? | The subnet alone merges all sites that use 192.168.1.0/24. The router's hardware address alone merges all that use one VRRP group. The public address needs a relay, and changes with the uplink. A setting is forgotten. | A hash of the subnet and the router's hardware address. A host on a point-to-point link has no neighbours, and signs none. |

## The first attempt: sites in the answers to polls

A site first travelled as a second record in each answer, and only the server that had asked kept it. A machine that had never answered that server could not count as having no site,
or one laptop that was off would have failed every wait. So it counted as anywhere in its depot. That was a guess, and it was wrong: on a signer that had not polled since a site joined,
a wait exited with 0 while that whole site was cut off (waited-3). Clone alarms came by polls too, and only into memory, so `reinstate` seldom refused a copied machine (undo-7).

We had rejected telling unasked as a message from each machine to each of 15 servers. One message to one replica is enough, since the servers have links to each other anyway.

## Bulletins

| Question | Rejected | Choice |
|---|---|---|
| Where do they live? | In the log: that needs a new rule, and every machine would download every other's site. | In a table on each server, with two rows for a machine at most. |
| Which is newer? | Clocks are wrong. A counter alone goes back with a restored disk. | A counter. The replica shows a later bulletin to its author, which checks its own signature and signs past it. |
| One bulletin for both facts? | A copy that has no alarm would clear the other's whenever its site changed. | One counter for each topic. An alarm wins a tie, and no machine signs past an alarm to clear it. |
| How does a server catch up? | Sending all on each new link is 4.4 MB for 40,000 machines. Comparing on a timer costs idle links. | 256 sums when a link opens, about 2 kB, and again once a log that was behind has caught up. |
| How are the sums made? | Reading all rows for each link held the event loop for 33 ms with 40,000 machines, on a busy host. | Each group keeps its sum, and a page reads only the groups that it needs. An empty server gets 40,000 in 16 s of simulated time. |
| What if all servers lose one? | A refresh on a timer costs idle machines. | Each rotation repeats it, on the link that the rotation has opened. |

## What it costs

- A wait can succeed while running machines behind a hung parent lack the revocation. It counts and names them.
- A machine of 0.9.1 that stays off while the rest of its depot is upgraded forms a site alone, and fails waits until it returns or is revoked.
- A replica confirms a bulletin from its own disk alone. If that disk is lost before it has passed the bulletin on, the servers lack it until the machine's next rotation.
- After a router is replaced, machines that stay off form a site with no answer, until they return or are revoked.

None of this was measured on a large fleet of real machines.
