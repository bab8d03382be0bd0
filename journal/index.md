# The journal

Each entry records one design decision: the problem, the options and what failed. A decision still stands unless its line says otherwise.
[Status](status.md) has the targets beside what was measured, and [bugs](bugs/index.md) has an entry for each fault that 0.8.0 worked on.

## The log and its rules

- [What meshlock takes from Tailscale's key authority](tka.md)
- [Version 3 of the rules](rules-version-3.md)
- [Switching to version 3, and knowing each node's release](upgrade-and-switch.md)
- [The order of an upgrade from 0.6.0](upgrade-order.md). Replaced by [upgrade-and-switch](upgrade-and-switch.md).
- [Addresses and depots are in the sealed roster](roster-addresses.md). Extended by [roster-bindings](roster-bindings.md).
- [What the roster binds, and fresh mesh addresses](roster-bindings.md)
- [The roster in memory: shelves and patches](roster-shelves.md)
- [The ledger writes its derived rows with the blocks](ledger-rows.md). Its indexes and the storage of old blocks are replaced by [years-of-log](years-of-log.md).
- [Only readers get the log](readers.md)
- [Roles are single-threaded programs behind one interface](single-threaded-roles.md)
- [Carrying access rules and tags](carrying-access-rules.md)
- [Who gave a tag, and when](who-gave-a-tag.md)
- [Years of log](years-of-log.md)

## Sealing, forks and recovery

- [Rounds, statuses and the leader's patience](sealing-rounds.md)
- [Checking the production sealing code exhaustively](exhaustive-check.md)
- [What goes into a block, and when](blocks-and-bursts.md)
- [Raft and old disks](raft-and-old-disks.md)
- [Raft's writes: around sealing, or beside it](raft-overlap.md)
- [Receipts: what each kind needs, and one rule for leaving a replica](receipts.md)
- [A replica seals revocations before its directory is loaded](replica-start.md)
- [A full replica keeps room for signers](room-for-signers.md)
- [Servers that start together](starting-together.md). Its rules for how long to wait are replaced by [hearing-machines-out](hearing-machines-out.md) and [branches-and-runs](branches-and-runs.md).
- [Starting signers hear the machines out](hearing-machines-out.md). Its waits are shortened by [signers-that-restart](signers-that-restart.md).
- [Signers that restart](signers-that-restart.md)
- [Continuing the log when no server has its blocks](recovery.md). Partly replaced by [roster-bindings](roster-bindings.md).
- [Names through a recovery](names-through-a-recovery.md)
- [A head says which branch it is on, and the log supersedes a lost one](branches-and-runs.md)
- [Four ways in which a lost branch still gave wrong answers](what-a-lost-branch-knew.md)
- [Runs that look the same to a node](restores-that-cannot-be-told.md). Partly replaced by [branches-and-runs](branches-and-runs.md).
- [No success from an old head](stale-heads.md)

## Revocations and signers

- [Notices are counted, not numbered](notices.md). Replaced by [denials](denials.md).
- [Denials replace notices](denials.md). Partly replaced by [denials-never-lifted](denials-never-lifted.md).
- [Floods of denials, and denials beside evidence](floods-of-denials.md). Replaced by [denials-never-lifted](denials-never-lifted.md).
- [The ways in which a denial still ends unsealed](denials-that-lapse.md). Replaced by [denials-never-lifted](denials-never-lifted.md).
- [A denial is never lifted](denials-never-lifted.md). Its second budget, for denials that wait, is replaced by [one-budget](one-budget.md).
- [One budget, whether a denial waits or not](one-budget.md)
- [A revocation goes by datagram, straight into each depot](denials-by-datagram.md)
- [A revocation on a crowded host](crowded-hosts.md)
- [`fleet` names what only machines hold](fleet-names-what-machines-hold.md)
- [A signer keeps no queue on disk](signer-sequences.md)
- [Stopping a signer before it is retired](retiring-a-signer.md)
- [A removal that another change voids](voided-removals.md)
- [Keeping machines by name](keeping-machines.md). Replaced by [commands-that-do-not-guess](commands-that-do-not-guess.md).
- [A cut-off time rests on the heir's own record](cut-off-times.md). Replaced by [stamps](stamps.md).
- [Answers by time rest on the signers' stamps](stamps.md)
- [A proposal proves itself](proposal-files.md). Its way of taking an approval back is replaced by [discards](discards.md).
- [A discard is a record in the log](discards.md)
- [Expiry without a new rule of the log](expiry.md). Partly replaced by [expiry-against-thieves](expiry-against-thieves.md), which does add a rule.
- [Expiry against a stolen signer and lying parents](expiry-against-thieves.md)

## Tokens and permits

- [Tokens for a pipeline with no login](permits.md). Partly replaced by [tokens-and-permits-are-records](tokens-and-permits-are-records.md).
- [Withdrawing a label after a lost disk](token-labels.md). Replaced by [tokens-and-permits-are-records](tokens-and-permits-are-records.md).
- [Ending every token for a depot](closing-a-depot.md). Replaced by [revoking-ends-no-token](revoking-ends-no-token.md).
- [Revoking ends no token](revoking-ends-no-token.md)
- [Tokens and permits are records in the log](tokens-and-permits-are-records.md)
- [Repeating a command that makes secrets](repeated-secrets.md)
- [An operator adopts tokens, and nothing else does](adopting-tokens.md)

## How changes reach machines

- [A tree in each depot, against every machine following a replica](relays.md)
- [One overlay of standing links](overlay.md). Its path for denials is partly replaced by [denials-by-datagram](denials-by-datagram.md).
- [A frozen leader held up some machines for 2.5 s](root-ranks.md). The problem is now handled by the repair loop of [overlay](overlay.md).
- [Gossip is a datagram that prompts a link](gossip.md). Mostly replaced by [overlay](overlay.md).
- [Routine blocks reach machines in waves](waves.md). The leaves of a large depot now take several waves at once: see [peak](peak.md).
- [The head first, the roster behind it](head-first.md). Partly replaced by [evidence](evidence.md) and [one-way-to-fetch](one-way-to-fetch.md). Machines no longer skip signatures under load.
- [A head without its pages is evidence](evidence.md)
- [A jump carries the re-vouches](revouches.md)
- [Trouble must not make more work](dial-budget.md)
- [Why a morning rush collapsed the fleet](peak.md)
- [A fleet that starts empty must not hedge](cold-start.md). Its transfers of the roster are partly replaced by [one-way-to-fetch](one-way-to-fetch.md).
- [A burst of joins filled the uplink with rosters](bad-day.md)
- [A full uplink stayed full](full-uplink.md). Partly replaced by [one-way-to-fetch](one-way-to-fetch.md) and [contact-in-datagrams](contact-in-datagrams.md).
- [A depot on 1 Mbit/s](thin-uplinks.md). Its announcements of downloads are replaced by [one-way-to-fetch](one-way-to-fetch.md).
- [A busy depot's uplink collapsed, twice](wan-collapse.md). Partly replaced by [dial-budget](dial-budget.md) and [contact-in-datagrams](contact-in-datagrams.md).
- [How long word may hold a machine](word-of-a-download.md). Replaced by [one-way-to-fetch](one-way-to-fetch.md).
- [One way to fetch: progress is proved](one-way-to-fetch.md). Its pushing of chunks inside a depot is replaced by [overload-and-thin-lines](overload-and-thin-lines.md).
- [Links: one event queue for each node, and guards beneath TLS](links.md)
- [Floods from many addresses](many-addresses.md)
- [Why exchanges were late in the peaks](late-exchanges.md)
- [What the peaks wait for](what-the-peaks-wait-for.md)
- [The final figures of 0.9.0 on one host](final-figures-on-one-host.md)
- [Children pull, and what really filled the thin lines](overload-and-thin-lines.md)

## Tunnels and hosts

- [The tunnel: peers on demand, on unchanged wireguard-go](tunnel.md)
- [Contact is one round trip, and silence starts another](contact.md). A contact on a link is now only the fallback of [contact-in-datagrams](contact-in-datagrams.md).
- [A rush of callers waits in a lobby](rush.md)
- [Removing a peer without waiting for the uplink](teardown.md)
- [Narrow paths](narrow-paths.md)
- [Which address a machine advertises](advertised-address.md). Its limit on hosts with one IP version is lifted by [sites-that-let-little-out](sites-that-let-little-out.md).
- [Relays for machines behind NAT](relays-for-nat.md)
- [A contact in datagrams, and the choice of path](contact-in-datagrams.md)
- [A stream without losses](a-stream-without-losses.md)
- [Naming the cause of a failed call](naming-the-cause-of-a-failed-call.md)
- [Sites that let little out](sites-that-let-little-out.md)
- [Relays that pass on a cut, and forwards that keep to a machine](relays-and-forwards.md)
- [The fence and its repair](fence.md). Its refusal to join on a carrier's NAT is lifted by [sites-that-let-little-out](sites-that-let-little-out.md).
- [Sharing a host with other programs](sharing-a-host.md)
- [Root in a service's directory](root-in-a-services-directory.md)
- [Packaging, and testing it without a spare machine](packaging.md)
- [The packet filter](the-packet-filter.md). Partly replaced by [who-opened-a-connection](who-opened-a-connection.md).
- [Who opened a connection](who-opened-a-connection.md)
- [Verified names](verified-names.md)

## Disks and restarts

- [A machine's heads are one file: a snapshot and a journal](machine-store.md). Partly replaced by [one-view](one-view.md), [one-journal](one-journal.md) and [the-reserve](the-reserve.md).
- [A machine enforces one view, and its disk follows](one-view.md)
- [Denials, evidence and exclusions share one preallocated file, and heads stay out of it](one-journal.md). Partly replaced by [the-reserve](the-reserve.md).
- [The reserve, and the tmpfs copy that wins](the-reserve.md). Its size, and what it holds, are replaced by [summary-of-a-head](summary-of-a-head.md).
- [A reserve of fixed size, and a summary of what does not fit](summary-of-a-head.md)
- [A machine's own cost for a revocation](a-machines-own-cost.md)
- [A machine that has lost state waits for the signers](waiting-for-the-signers.md)
- [On a slow disk, writes give way to contacts](slow-disks.md). Replaced by [one-view](one-view.md).
- [Telling a clone from a restored disk, and a week from a wrong clock](clones-and-weekly-rotation.md). Its count of lost keys is replaced by [leaving-without-a-roster](leaving-without-a-roster.md).
- [Leaving without a roster, and commands that check first](leaving-without-a-roster.md)
- [Writes beside the loop in signers and replicas](server-writes.md)
- [A storage engine that does not exit](storage-failures.md)
- [The servers' memory rose for 40 minutes, in pebble's memtables](store-memory.md)
- [Files that pebble takes for its own](stray-files.md)

## Commands and reports

- [How commands reach a node, and what they may assume](operator-surface.md)
- [A command succeeds on a receipt, not on a seal](receipts-for-commands.md). Replicas now also tell signers unasked what is saved: see [receipts](receipts.md).
- [Queries on a full fleet](queries.md)
- [Reading spreadsheets](csv.md). Its rule for two columns of names is replaced by [commands-that-do-not-guess](commands-that-do-not-guess.md).
- [Fleet status is a signed poll, and the audit runs in segments](seeing-the-fleet.md). Polls no longer need a replica: see [waiting-for-enforcement](waiting-for-enforcement.md).
- [Commands act only on what is unambiguous](commands-that-do-not-guess.md)
- [An HTTP API that shares the commands' workflows](http-api.md)
- [A revocation's reason follows it as a note](reasons-for-revocations.md)
- [Reports of a host's faults say what was seen](reports-of-what-was-seen.md)
- [Wrong answers that look like right ones](known-issues-that-look-like-right-runs.md). Most of its first cases were mended after all, as its last section says.
- [`revoke --wait` ends with the last enforcement](waiting-for-enforcement.md)

## The lab and the simulation

- [Simulating the whole system](simulation.md)
- [Simulating machines that are far behind](simulating-evidence.md)
- [The wide storms sometimes lacked a crash in mid-fill](wide-storms-lacked-a-crash.md)
- [How the lab runs a fleet](lab-runner.md)
- [Making 300,000 real updates quickly](lab-histories.md)
- [A checker that can fail](lab-checker.md)
- [Auditing the lab](lab-audit.md)
- [The lab: bad disks, silent machines and crowded workers](lab-faults.md)
- [40,000 machines on 32 cores](lab-crowding.md)
- [Lying and delaying without touching the shipped binary](lab-liar-and-network.md)
- [Loss, NAT and traffic relays in the lab](lab-loss-and-nat.md)
- [The lab times enforcement apart from storing](timing-enforcement.md)
- [What the lab's checker could not see](what-the-checker-could-not-see.md)

## Independent checks

- [Checking the promises from outside](independent-check.md)
- [Checking the new promises from outside](checking-from-outside.md)
- [Putting back the tests that were loosened](loosened-tests.md)
- [Checking tokens, permits and discards (G1, G2)](check-tokens.md)
- [A second look at G3, G4 and G10](check-denials.md)
- [An independent check of G5 and G6](check-branches-and-restarts.md)
- [A second look at G7](check-addresses-and-names.md)
- [Review of the tests that changed since 0.8.0](review-of-changed-tests.md)
- [An independent record of the API, NAT paths, restarts and the switch](check-api-nat-and-restarts.md)
- [A check of access rules and names](check-rules.md)
- [A check of the last changes to the rules of trust](check-last-rules.md)
- [The independent check of 0.9.0](check-of-0.9.0.md)
- [The layout and size of the code](layout.md)
- [Deployed from the manual, by a model that was new to the project](deployed-from-the-manual.md)

## Measurements

- [The baseline](baseline.md)
- [The figures that 0.6.0 is timed against](before-denials.md)
- [Figures of versions up to 0.5.0](figures-to-0.5.md)
- [Giving etcd a fair run](comparing-with-etcd.md)
- [What limits 40,000 machines on one host, and what we would not trade for it](one-host-floor.md)
- [The roofline of a revocation, and the measured floor](roofline.md)
- [400,000 machines on 241 hosts: one run that broke P6, and half of another](tenfold-on-hosts.md)
- [A roster of 400,000 on one host](a-roster-of-400000.md)
- [0.9.0 on 20 hosts](twenty-hosts.md)
- [Figures of 0.6.0 to 0.8.0](figures-to-0.8.md)
- [Figures of single parts, which the design pages used to carry](figures-of-the-parts.md)
- [Figures for commands, the API, tunnels, relays and names](figures-for-operators.md)
