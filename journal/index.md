# The journal

Each entry records one design decision: the problem, the options and what failed. A decision still stands unless its line says otherwise.
[Status](status.md) says what works and what is open, and [bugs](bugs/index.md) has an entry for each that was worked on. [The status of 0.10.0](status-of-0.10.0.md) has the last figures at full size, and [that of 0.9.1](status-of-0.9.1.md) the older bugs. [The status of 0.9.0](status-of-0.9.0.md) has the speed targets.

## The log and its rules

- [What meshlock takes from Tailscale's key authority](tka.md)
- [Version 4 of the rules](rules-version-4.md)
- [Version 3 of the rules](rules-version-3.md). Its budgets, releases, discards and notes are replaced by version 4.
- [Tags, amendments and access rules in the log](tags-in-the-log.md)
- [The blocklist, and the model of version 4](blocklist.md)
- [Four commands, one workflow](suspend-and-reinstate-commands.md)
- [Upgrading to version 4](upgrade-to-version-4.md)
- [The last wrong answers on the authority's side](last-wrong-answers.md)
- [Switching to version 3, and knowing each node's release](upgrade-and-switch.md). Its unasked switch is replaced by an approved one.
- [The order of an upgrade from 0.6.0](upgrade-order.md). Replaced by [upgrade-and-switch](upgrade-and-switch.md).
- [Addresses and depots are in the sealed roster](roster-addresses.md)
- [What the roster binds, and fresh mesh addresses](roster-bindings.md)
- [The roster in memory: shelves and patches](roster-shelves.md)
- [The ledger writes its derived rows with the blocks](ledger-rows.md)
- [Only readers get the log](readers.md)
- [Roles are single-threaded programs behind one interface](single-threaded-roles.md)

## Sealing, forks and recovery

- [Rounds, statuses and the leader's patience](sealing-rounds.md)
- [Healing forks by a vote, and descent by hashes](healing-by-vote.md)
- [What signers cannot tell](signers-cannot-tell.md)
- [Forks and waits: what stays open](forks-that-cannot-be-told.md)
- [Expected failures for the narrow cases](expected-failures.md)
- [Checks that were weakened: K60, K64 to K69 and K77](checks-that-were-weakened.md)
- [Checking the production sealing code exhaustively](exhaustive-check.md)
- [What goes into a block, and when](blocks-and-bursts.md)
- [Raft and old disks](raft-and-old-disks.md)
- [Raft's writes: around sealing, or beside it](raft-overlap.md)
- [A replica seals revocations before its directory is loaded](replica-start.md)
- [A full replica keeps room for signers](room-for-signers.md)
- [Servers that start together](starting-together.md)
- [Starting signers hear the machines out](hearing-machines-out.md)
- [Continuing the log when no server has its blocks](recovery.md). Partly replaced by [roster-bindings](roster-bindings.md).
- [A head says which branch it is on, and the log supersedes a lost one](branches-and-runs.md)
- [Four ways in which a lost branch still gave wrong answers](what-a-lost-branch-knew.md)
- [Runs that look the same to a node](restores-that-cannot-be-told.md). Partly replaced by [branches-and-runs](branches-and-runs.md).
- [No success from an old head](stale-heads.md)
- [The state at the fork](the-state-at-the-fork.md)

## Revocations and signers

- [Notices are counted, not numbered](notices.md). Replaced by [denials](denials.md).
- [Denials replace notices](denials.md). Partly replaced by [denials-never-lifted](denials-never-lifted.md).
- [Floods of denials, and denials beside evidence](floods-of-denials.md). Replaced by [denials-never-lifted](denials-never-lifted.md).
- [The ways in which a denial still ends unsealed](denials-that-lapse.md). Replaced by [denials-never-lifted](denials-never-lifted.md).
- [A denial is never lifted](denials-never-lifted.md)
- [A revocation goes by datagram, straight into each depot](denials-by-datagram.md)
- [`fleet` names what only machines hold](fleet-names-what-machines-hold.md)
- [A signer keeps no queue on disk](signer-sequences.md)
- [Signers store signatures, and never commands](signers-store-signatures.md)
- [The signer as parts that own their state](signer-in-parts.md)
- [Stopping a signer before it is retired](retiring-a-signer.md)
- [A removal that another change voids](voided-removals.md)
- [Keeping machines by name](keeping-machines.md). Replaced by [commands-that-do-not-guess](commands-that-do-not-guess.md).
- [A cut-off time rests on the heir's own record](cut-off-times.md). Replaced by [stamps](stamps.md).
- [Answers by time rest on the signers' stamps](stamps.md)
- [A proposal proves itself](proposal-files.md)
- [A discard is a record in the log](discards.md)
- [A ticket that is used twice](a-ticket-used-twice.md)
- [A quorum carries out an overtaken denial](overtaken-denials.md)
- [A discard ends a denial that came after it](discards-and-denials.md)
- [Requests that find nothing to do](requests-that-find-nothing-to-do.md)
- [Barriers for amendments](barriers-for-amendments.md)
- [What a thief leaves](what-a-thief-leaves.md)

## Tokens and permits

- [Tokens for a pipeline with no login](permits.md). Partly replaced by [tokens-and-permits-are-records](tokens-and-permits-are-records.md).
- [Withdrawing a label after a lost disk](token-labels.md). Replaced by [tokens-and-permits-are-records](tokens-and-permits-are-records.md).
- [Ending every token for a depot](closing-a-depot.md). Replaced by [revoking-ends-no-token](revoking-ends-no-token.md).
- [Revoking ends no token](revoking-ends-no-token.md)
- [Tokens and permits are records in the log](tokens-and-permits-are-records.md)
- [Tokens and permits at any signer](tokens-at-any-signer.md)
- [Repeating a command that makes secrets](repeated-secrets.md)
- [Shares of a permit](shares-of-a-permit.md)
- [When a pod joins again](when-a-pod-joins-again.md)

## How changes reach machines

- [Relays in depots, against every machine following a replica](relays.md)
- [One overlay of standing links](overlay.md)
- [A frozen leader held up some machines for 2.5 s](root-ranks.md)
- [Gossip is a datagram that prompts a link](gossip.md)
- [Routine blocks reach machines in waves](waves.md)
- [The head first, the roster behind it](head-first.md). Partly replaced by [denials-never-lifted](denials-never-lifted.md).
- [A head without its pages is evidence](evidence.md)
- [A jump carries the re-vouches](revouches.md)
- [Trouble must not make more work](dial-budget.md)
- [Why a morning rush collapsed the fleet](peak.md), and [what an overloaded one spends its time on](overload.md)
- [A fleet that starts empty must not hedge](cold-start.md)
- [A burst of joins filled the uplink with rosters](bad-day.md)
- [A full uplink stayed full](full-uplink.md)
- [A depot on 1 Mbit/s](thin-uplinks.md)
- [One owner for each depot's uplink](uplink-owner.md)
- [A waiting call goes past frozen roots](past-frozen-roots.md)
- [A busy depot's uplink collapsed, twice](wan-collapse.md)
- [How long word may hold a machine](word-of-a-download.md) (replaced by the next)
- [One way to fetch: progress is proved](one-way-to-fetch.md)
- [Links: one event queue for each node, and guards beneath TLS](links.md)
- [Floods from many addresses](many-addresses.md)
- [One head for every pair](one-head-for-every-pair.md)
- [Denials first, and fewer copies of them](denials-first.md)
- [Calls while machines are behind and short of processor time](catching-up-under-load.md)
- [Three tests that hung on their seeds](a-busy-machines-test.md)
- [Staleness by lag](staleness-by-lag.md)

## Tunnels and hosts

- [Enforcing access rules on a machine](packet-filter.md)
- [The tunnel: peers on demand, on unchanged wireguard-go](tunnel.md)
- [Contact is one round trip, and silence starts another](contact.md)
- [A rush of callers waits in a lobby](rush.md)
- [Removing a peer without waiting for the uplink](teardown.md)
- [Narrow paths](narrow-paths.md)
- [Which address a machine advertises](advertised-address.md)
- [Relays for machines behind NAT](relays-for-nat.md)
- [NAT64, and DNS names for relays](nat64-and-names-of-relays.md)
- [Userspace TCP under loss](userspace-tcp-under-loss.md)
- [A contact in datagrams, and the choice of path](contact-in-datagrams.md)
- [A stream without losses](a-stream-without-losses.md)
- [Naming the cause of a failed call](naming-the-cause-of-a-failed-call.md)
- [Sites that let little out](sites-that-let-little-out.md)
- [Relays that pass on a cut, and forwards that keep to a machine](relays-and-forwards.md)
- [The fence and its repair](fence.md)
- [Sharing a host with other programs](sharing-a-host.md)
- [Root in a service's directory](root-in-a-services-directory.md)
- [Packaging, and testing it without a spare machine](packaging.md)
- [Calls under overload](calls-under-overload.md)
- [One owner of a call](one-owner-of-a-call.md)
- [How many callers a server takes in hand](callers-in-hand.md)
- [Relays that scale](relays-that-scale.md)
- [Taking fewer queries](taking-fewer-queries.md)

## Disks and restarts

- [A machine's heads are one file: a snapshot and a journal](machine-store.md)
- [A machine enforces one view, and its disk follows](one-view.md)
- [Denials, evidence and exclusions share one preallocated file, and heads stay out of it](one-journal.md). Partly replaced by [the-reserve](the-reserve.md).
- [The reserve, and the tmpfs copy that wins](the-reserve.md)
- [A reserve of fixed size, and a summary of what does not fit](summary-of-a-head.md)
- [A machine's own cost for a revocation](a-machines-own-cost.md)
- [A machine that has lost state waits for the signers](waiting-for-the-signers.md)
- [On a slow disk, writes give way to contacts](slow-disks.md)
- [Sparing an idle machine's flash](sparing-the-flash.md)
- [Telling a clone from a restored disk, and a week from a wrong clock](clones-and-weekly-rotation.md)
- [Leaving without a roster, and commands that check first](leaving-without-a-roster.md)
- [Writes beside the loop in signers and replicas](server-writes.md)
- [A storage engine that does not exit](storage-failures.md)
- [The servers' memory rose for 40 minutes, in pebble's memtables](store-memory.md)
- [Files that pebble takes for its own](stray-files.md)

## Commands and reports

- [An operator's tasks, done from the manual](operators-tasks.md)
- [How commands reach a node, and what they may assume](operator-surface.md)
- [A command succeeds on a receipt, not on a seal](receipts-for-commands.md)
- [Queries on a full fleet](queries.md)
- [Reading spreadsheets](csv.md)
- [Fleet status is a signed poll, and the audit runs in segments](seeing-the-fleet.md)
- [Commands act only on what is unambiguous](commands-that-do-not-guess.md)
- [An HTTP API that shares the commands' workflows](http-api.md)
- [A revocation's reason follows it as a note](reasons-for-revocations.md)
- [Reports of a host's faults say what was seen](reports-of-what-was-seen.md)
- [Wrong answers that look like right ones](known-issues-that-look-like-right-runs.md)
- [No guess of place](no-guess-of-place.md)
- [Proof of a network](proof-of-a-network.md)
- [What is left open on the servers, and why](left-open-on-the-servers.md)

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
- [One judge of real processes](one-judge.md)
- [The last check of 0.10.0](last-check-of-0.10.md)
- [Judging access rules, and narrower excuses](judging-access-rules.md)
- [Checking tokens, permits and discards (G1, G2)](check-tokens.md)
- [A second look at G3, G4 and G10](check-denials.md)
- [An independent check of G5 and G6](check-branches-and-restarts.md)
- [A second look at G7](check-addresses-and-names.md)
- [Review of the tests that changed since 0.8.0](review-of-changed-tests.md)
- [A second reading of the tests that 0.10.0 changed](changed-tests-0.10.md)
- [The README's tests in ten minutes](short-tests.md)
- [Tests that 0.10.1 changed](changed-tests-0.10.1.md)

## Measurements

- [The baseline](baseline.md)
- [The figures that 0.6.0 is timed against](before-denials.md)
- [Figures of versions up to 0.5.0](figures-to-0.5.md)
- [Figures of 0.6.0 to 0.8.0 on one host](figures-to-0.8.md)
- [Giving etcd a fair run](comparing-with-etcd.md)
- [What limits 40,000 machines on one host, and what we would not trade for it](one-host-floor.md)
- [What 0.10.0 costs on an ordinary day](cost-of-0.10.md)
- [Trimming a machine's work for a denial](trimming-a-denial.md)
- [The runs of 0.10.0 on one host, beside their targets](runs-of-0.10.md)
- [The roofline of a revocation, and the measured floor](roofline.md)
- [Where the time goes, with 40,000 machines on separate hosts](where-the-time-goes.md)
- [The commands' times, as last measured](times-of-commands.md)
- [400,000 machines on 241 hosts: one run that broke P6, and half of another](tenfold-on-hosts.md)
- [Receipts: what each kind needs, and one rule for leaving a replica](receipts.md)
- [Signers that restart](signers-that-restart.md)
- [A visited network in the mesh's range](visited-networks.md)
- [The clone alarm without a clone](false-clone-alarm.md)
- [A wait states only what it observed, and machines tell the servers their sites and clone alarms](sites-and-waits.md)
- [New replicas are learners first](learners.md)
- [Depots that return make calls late, and permits turn some into refusals](depots-that-return.md)
- [The late calls of the peak, one by one](late-calls-at-the-peak.md)
- [A machine catches up with one request](one-request.md)
- [Agents, commands and signers with a roster of 400,000](commands-at-400000.md)
- [Eight doors for each depot, and a call with one deadline](doors.md)
- [A contact stays in datagrams](one-contact-protocol.md)
- [A server's new callers, and its memory for each peer](busy-server.md)
- [Why servers need 66 s with a roster of 400,000](start-at-400000.md)
- [Small datagrams were a quarter slower than on 0.9.1](small-datagrams.md)
- [A machine that is away from its depot](mobile-machines.md)
- [Why handhelds were late in the shift](handhelds-in-the-shift.md)
- [One ring for a call, and a relay on all its cores](rings-and-relays.md)
- [Relays with 10,000 handhelds](relays-in-the-shift.md)
- [The file of access rules, its tests and its preview](access-rules.md)
- [Machines that end by themselves](machines-that-end.md)
- [Verified names, and how queries reach the agent](verified-names.md)
- [A busy server's rotation and restart](rotation-without-a-pause.md)
- [Tests that fail now and then, and a rotation's pause](tests-that-fail-now-and-then.md)
