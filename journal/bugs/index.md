# The bugs that releases have worked on

Each entry says who found the bug, how it showed, its cause, the fix and its test. Some were made by an earlier fix in this list.
[Known issues](../../docs/known-issues.md) lists those that are open, and [`cases`](../../e2e/outside/cases) has each one's script.
[Denials that lapse](../denials-that-lapse.md) and [restores that cannot be told](../restores-that-cannot-be-told.md) argue why some have no fix.

## 1. A change of authority undid a revocation

| | |
|---|---|
| 1.1 | [A weaker removal ended a stolen signer's](bug-1.1-weaker-removal-ends-a-stricter.md) |
| 1.2 | [An earlier change ended an approved denial](bug-1.2-change-ends-approved-denial.md) |
| 1.3 | [A corrected cut-off sent no denial](bug-1.3-correction-sends-no-denial.md) |
| 1.4 | [A lower budget let a revoked machine in](bug-1.4-lower-budget-ends-a-revocation.md) |
| 1.5 | [Two retirements ended a revocation that both signers had made](bug-1.5-two-retirements-end-a-revocation.md) |
| 1.6 | [A revocation with all its approvals was never submitted](bug-1.6-spare-approval-never-submitted.md) |
| 1.7 | [After a recovery, a retirement let in a machine that its signer had revoked](bug-1.7-retirement-after-recovery.md) |
| 1.8 | [Ending a wait let in a machine that a notice of 0.5.0 blocked](bug-1.8-ending-a-wait-frees-a-notice.md) |
| 1.9 | [A recovery stranded an approved removal](bug-1.9-removal-is-stranded.md) |
| 1.10 | [A second proposed removal let both signers vouch](bug-1.10-second-removal-lets-both-vouch.md) |
| 1.11 | [In an outage, `approve A B` never came to B](bug-1.11-approve-stops-at-the-first.md) |
| 1.12 | [A signer that was added later counted a discarded approval](bug-1.12-added-signer-counts-a-discarded-approval.md) |
| 1.13 | [Correcting a cut-off removed the honest successor](bug-1.13-correction-removes-the-successor.md) |
| 1.14 | [A fixed tolerance barred a stolen signer's removal](bug-1.14-fixed-tolerance-bars-a-removal.md) |
| 1.15 | [Any change had honest signers revoke a thief's victims](bug-1.15-thief-doubles-its-budget.md) |
| 1.16 | [A change that a few signers refused stopped all sealing](bug-1.16-a-disputed-change-stalls-the-log.md) |
| 1.17 | [A thief held up its removal behind one that could never be sealed](bug-1.17-thief-holds-up-its-removal.md) |
| 1.18 | [Under a leader of 0.7.0, a change that was held back stopped all sealing](bug-1.18-old-leader-stalls-on-a-held-change.md) |
| 1.19 | [A retirement waited for one absent approver](bug-1.19-retirement-waits-for-an-approver.md) |
| 1.20 | [Three disputed changes took turns, and nothing was sealed](bug-1.20-disputed-changes-take-turns.md) |
| 1.21 | [A change could overtake the revocation behind a notice of 0.5.0](bug-1.21-change-overtakes-a-notices-revocation.md) |
| 1.22 | [A denial that is made while its signer is being retired lapses](bug-1.22-denial-made-during-a-retirement.md) |
| 1.23 | [A removal that was approved while a recovery waited was dropped](bug-1.23-removal-during-a-recovery.md) |
| 1.24 | [One command's plan changed another's time of theft](bug-1.24-plans-share-a-time-of-theft.md) |
| 1.25 | [A proposal from before the upgrade ended a restored notice (partly open)](bug-1.25-open-proposal-ends-a-restored-notice.md) |
| 1.26 | [A proposal that the heir once discarded let a revoked machine back in](bug-1.26-old-discard-undoes-a-later-revocation.md) |
| 1.27 | [The heir's choice did not pass through signers of 0.7.0](bug-1.27-late-signer-misses-the-heirs-choice.md) |

## 2. A restore forked the log, or a backup did not restore

| | |
|---|---|
| 2.1 | [Restored servers sealed over blocks that a survivor was still sending](bug-2.1-slow-survivor.md) |
| 2.2 | [Signers restored from the first day's backups started a rival log](bug-2.2-first-day-backups.md) |
| 2.3 | [`backup` and `restore` passed a damaged block](bug-2.3-damaged-block-in-backup.md) |
| 2.4 | [`backup` and `restore` passed a ruined key file](bug-2.4-ruined-keys-in-backup.md) |
| 2.5 | [A restart took a backup's snapshot away](bug-2.5-restart-during-backup.md) |
| 2.6 | [`restore` left damaged keys and settings](bug-2.6-restore-leaves-damaged-files.md) |
| 2.7 | [A replica's backup went into the signer's directory](bug-2.7-replica-restored-as-signer.md) |
| 2.8 | [A killed `backup` left a cut file, and a full disk was blamed on the backup](bug-2.8-half-backups.md) |
| 2.9 | [`recover` was impossible once the first signers had all been replaced](bug-2.9-no-recovery-after-new-signers.md) |
| 2.10 | [Damage that a command met raised no alarm](bug-2.10-damage-met-by-a-command.md) |
| 2.11 | [One signer replayed the end of a wait that a cold signer had approved](bug-2.11-one-signer-replays-an-end-of-wait.md) |
| 2.12 | [`backup` passed a damaged write-ahead log](bug-2.12-backup-passes-damaged-write-ahead-log.md) |
| 2.13 | [`restore --passphrase-file` replaced sound keys](bug-2.13-restore-brings-back-old-passphrase.md) |
| 2.14 | [`restore` failed where `data` is a link](bug-2.14-restore-where-data-is-a-link.md) |
| 2.15 | [`restore` called a backup from a pipe broken](bug-2.15-restore-from-a-pipe.md) |
| 2.16 | [A signer without its key file took another's backup](bug-2.16-keyless-signer-takes-anothers-backup.md) |
| 2.17 | [`backup` exits with 0 on a signer whose store is missing](bug-2.17-backup-passes-a-missing-store.md) |
| 2.18 | [`recover` did not name blocks that the signer knew it had held](bug-2.18-recover-hides-blocks-it-held.md) |
| 2.19 | [Restored signers did not hear one that knew of lost blocks](bug-2.19-restored-signers-pass-over-one-that-knows.md) |
| 2.20 | [`restore` did not mend settings with a flipped bit](bug-2.20-restore-refuses-garbled-settings.md) |
| 2.21 | [`restore` replaced sound keys, and followed a link as root](bug-2.21-restore-goes-by-a-bad-sum-or-link.md) |
| 2.22 | [`backup` passed a running signer that had lost its log](bug-2.22-backup-passes-a-running-signer.md) |
| 2.23 | [Directories that 0.7.0 last ran in were not known for copies (partly open)](bug-2.23-copies-by-0.7.0-pass-for-a-power-cut.md) |

## 3. A packet came from, or went to, the wrong machine

| | |
|---|---|
| 3.1 | [A stranger's fragment passed the fence](bug-3.1-fragment-passes-fence.md) |
| 3.2 | [A revocation reset no connection unless the peer was live](bug-3.2-connections-outlive-their-machine.md) |
| 3.3 | [A forward could follow a reused name or address](bug-3.3-forward-follows-reused-name.md) |
| 3.4 | [A burst of noise made a machine deaf for good](bug-3.4-noise-ends-the-reader.md) |
| 3.5 | [Beside IPv4 traffic, datagrams for IPv6 peers went to wrong addresses](bug-3.5-ipv6-datagrams-go-astray.md) |
| 3.6 | [A forward bound itself to a machine that had already gone](bug-3.6-forward-binds-at-an-old-head.md) |
| 3.7 | [To 3.10: the fix of 3.2 guessed whom old connections were with, and missed containers](bug-3.7-connections-across-a-restart.md) |
| 3.11 | [To 3.15, 3.17: connections that the agent did not find reached the address's next holder](bug-3.11-older-connections-reach-the-next-holder.md) |
| 3.12 | [A restart of the agent broke a container's idle connection](bug-3.12-restart-breaks-container-connection.md) |
| 3.16 | [A forward's binding that a full disk could not store is lost at a restart](bug-3.16-full-disk-loses-a-binding.md) |
| 3.18 | [With about 75 container bridges the agent's repair hung for good](bug-3.18-many-bridges-hang-the-repair.md) |
| 3.19 | [Failed attempts to connect let an old connection through to the next holder](bug-3.19-retries-open-the-way-for-an-old-connection.md) |
| 3.20 | [What was connected before the upgrade reached the address's next holder](bug-3.20-connections-from-before-the-upgrade.md) |
| 3.21 | [After a new join, the peers of an earlier run were judged late](bug-3.21-former-peers-are-recalled-late.md) |
| 3.23 | [A container's connected UDP socket reaches the address's next holder](bug-3.23-container-udp-reaches-the-next-holder.md) |
| 3.24 | [A LAN behind another namespace passed the fence](bug-3.24-lan-behind-a-container.md) |
| 3.25 | [The agent's service could not use what an agent of root's had left in /run/wireguard](bug-3.25-service-cannot-use-roots-run-files.md) |
| 3.27 | [A departed agent that was restarted left connections open](bug-3.27-leave-then-stop-resets-nothing.md) |
| 3.29 | [After a second upgrade, a connection reached the next holder of an address](bug-3.29-second-upgrade-lets-a-connection-reach-the-successor.md) |
| 3.30 | [A name could read as another machine's address](bug-3.30-name-that-reads-as-a-mapped-address.md) |

## 4. A machine went on talking to a revoked peer

| | |
|---|---|
| 4.1 | [A hung disk froze the agent in its own logging](bug-4.1-hung-log-freezes-agent.md) |
| 4.2 | [A contact brought no denial](bug-4.2-contact-brings-no-denial.md) |
| 4.3 | [A contact left a sealed revocation to a parent that was as far behind](bug-4.3-contact-brings-no-blocks.md) |
| 4.4 | [Joining again left a depot's tree a ring](bug-4.4-tree-without-a-root.md) |
| 4.5 | [Two roots without an uplink cut their depot off (and KL14)](bug-4.5-roots-without-uplink.md) |
| 4.6 | [A signer that restarted on a full disk could not revoke](bug-4.6-signer-on-a-full-disk-cannot-revoke.md) |
| 4.7 | [Making room on a full disk dropped an unsent revocation](bug-4.7-freed-disk-drops-a-denial.md) |
| 4.8 | [A signer that restarted on a read-only disk could not revoke](bug-4.8-read-only-signer-cannot-revoke.md) |
| 4.9 | [A machine in a late slot never tried a replica that it could not ping](bug-4.9-late-ranks-never-try-a-replica.md) |
| 4.10 | [A machine that only a live peer could dial got no revocation from it](bug-4.10-live-peer-brings-no-revocation.md) |
| 4.11 | [A thief's machine passed on its old key if the source had restarted](bug-4.11-thief-passes-if-source-restarted.md) |
| 4.12 | [An agent of 0.7.0 gets no denial from a contact once five are open](bug-4.12-old-agent-gets-only-names.md) |
| 4.13 | [User's file in /dev/shm kept a read-only signer from revoking](bug-4.13-leftover-file-bars-spare-socket.md) |
| 4.14 | [On btrfs a read-only signer could not revoke, and was said not to run](bug-4.14-spare-socket-unused-on-btrfs.md) |
| 4.15 | [A stolen signer's marks froze the honest ones](bug-4.15-a-thiefs-marks-froze-signers.md) |
| 4.16 | [The package's units needed a writable /tmp](bug-4.16-packaged-units-needed-a-writable-tmp.md) |
| 4.18 | [A disk that kept filling made `revoke` fail with no denial](bug-4.18-revoke-failed-between-two-lives.md) |
| 4.19 | [Two revoked machines vouch for each other](bug-4.19-two-revoked-vouch-for-each-other.md) |
| 4.20 | [A machine whose disk was mended forgets a revocation](bug-4.20-mended-disk-forgets-revocation.md) |
| 4.21 | [A restart judges denials by an older authority than the last run did](bug-4.21-restart-forgets-a-newer-authority.md) |
| 4.23 | [A withheld denial held a depot for 11 s](bug-4.23-withheld-denial-holds-a-full-line.md) |
| 4.24 | [A cut-off machine's hail did not always bring it a revocation](bug-4.24-hails-that-bring-nothing.md) |
| 4.25 | [An agent of 0.7.0 got no denial from a peer that it called](bug-4.25-old-agent-that-calls.md) |
| 4.26 | [Damage to `heads` makes a start throw its shadow away](bug-4.26-damaged-heads-discard-the-shadow.md) |
| 4.27 | [A replica that answered pings, and brought nothing, stopped the hail](bug-4.27-answering-replica-stops-the-hail.md) |
| 4.28 | [A hail brought no revocation on a slow line](bug-4.28-slow-line-ends-the-visit.md) |
| 4.29 | [A hail brought no revocation where the agent's UDP port is dropped, or at a round trip of 3 s](bug-4.29-hail-needs-datagrams.md) |
| 4.31 | [One damaged `heads` in a restored fleet revives the dead branch](bug-4.31-damaged-heads-revive-a-dead-branch.md) |
| 4.32 | [A disk that took no writes since its backup revives the dead branch (partly open)](bug-4.32-read-only-disk-revives-a-dead-branch.md) |
| 4.33 | [Room set aside in `/run` crowded out the shadow](bug-4.33-reserve-in-run-crowds-out-the-shadow.md) |
| 4.34 | [A crash just after a restore revived the dead head](bug-4.34-crash-in-the-shadow-revives-a-dead-head.md) |
| 4.36 | [A directory that was moved off a read-only disk forgot revocations](bug-4.36-moved-disk-forgets-revocation.md) |
| 4.37 | [A lost block that is dated ahead keeps a machine from the live log (open)](bug-4.37-later-dated-dead-head-strands-a-machine.md) |
| 4.38 | [A shadow that was out of date passed for a lost journal](bug-4.38-stale-shadow-passes-for-lost-journal.md) |
|  | [Three suspicions about the view and the survey](bug-4-suspicions-in-the-view-and-the-survey.md) |

## 5. A token or a selection let in, or revoked, the wrong machine

| | |
|---|---|
| 5.1 | [A depot that was emptied in steps kept its tokens](bug-5.1-depot-emptied-in-steps.md) |
| 5.2 | [After a recovery, `revoke NAME` passed over the rebuilt machine](bug-5.2-revoke-by-name-after-a-recovery.md) |
| 5.3 | [After a recovery, `--keep NAME` kept the thief's machine](bug-5.3-keep-after-a-recovery.md) |
| 5.4 | [`--keep` of an `unknown` machine crashed the signer](bug-5.4-keep-unknown-machine-kills-signer.md) |
| 5.5 | [After a recovery, used-up tokens were issued again](bug-5.5-used-tokens-issued-again.md) |
| 5.6 | [`why`, `audit` and its own identity denied an `unknown` machine](bug-5.6-unknown-machine-is-denied.md) |
| 5.7 | [A name with a no-break space revoked its namesake](bug-5.7-name-with-a-no-break-space.md) |
| 5.8 | [Tokens for `'s-Hertogenbosch` were issued for another depot](bug-5.8-depot-with-an-apostrophe.md) |
| 5.9 | [Withdrawing another network's token succeeded](bug-5.9-another-networks-token.md) |
| 5.10 | [A token run on another signer overwrote working tokens](bug-5.10-token-run-on-another-signer.md) |
| 5.11 | [Token runs lost data](bug-5.11-token-runs-lose-data.md) |
| 5.12 | [A depot's withdrawal took effect twice](bug-5.12-depot-withdrawn-twice.md) |
| 5.13 | [Two backups of 0.5.0 revoked a pardoned machine](bug-5.13-old-backups-revoke-a-pardoned-machine.md) |
| 5.14 | [Paging with `log --before` skipped updates](bug-5.14-log-before-skips-updates.md) |
| 5.15 | [Refused fetches used up a permit's day](bug-5.15-refused-fetches-spend-the-permit.md) |
| 5.16 | [`revoke` closed a depot that its plan did not mention](bug-5.16-revoke-closes-a-depot-unannounced.md) |
| 5.17 | [A depot's closure waited for the proposer, and then ended the replacements' tokens](bug-5.17-closure-waits-for-the-proposer.md) |
| 5.18 | [A repeated token run damaged added cells](bug-5.18-added-column-loses-its-accents.md) |
| 5.19 | [A restarted signer with a slow clock admitted expired tokens](bug-5.19-slow-signer-on-a-busy-log.md) |
| 5.20 | [A signer's restart withdrew tokens that no command was to withdraw](bug-5.20-restart-closes-a-kept-depot.md) |
| 5.21 | [A revocation on a full disk lost its depot's closure](bug-5.21-a-full-disk-forgot-a-closure.md) |
| 5.22 | [A proposer closed a depot that no plan had named](bug-5.22-a-proposer-closed-a-kept-depot.md) |
| 5.23 | [Tokens kept a time that was corrected, and permits went by one clock](bug-5.23-corrected-clocks-left-tokens-in-the-future.md) |
| 5.25 | [To 5.29: a depot's closure went by the first command, and by the signer that took it](bug-5.25-repeated-revoke-leaves-tokens.md) |
| 5.30 | [A permit that was made on a slow host was born expired](bug-5.30-permit-born-expired.md) |
| 5.31 | [Half the signers' clocks revived an expired token](bug-5.31-half-the-clocks-revive-a-token.md) |
| 5.32 | [A recovery that a locked change voided left every token alive](bug-5.32-voided-recovery-leaves-tokens.md) |
| 5.33 | [A discarded revocation closed a depot that was to be kept](bug-5.33-discarded-revoke-closes-a-kept-depot.md) |
| 5.34 | [An approver was told of a closure that never came](bug-5.34-approver-is-told-of-a-closure-that-never-comes.md) |
| 5.35 | [A revocation that signers approved unasked left its depot open](bug-5.35-unasked-revocation-leaves-depot-open.md) |
| 5.36 | [A repeat without `--keep-tokens` needed its proposer (partly open)](bug-5.36-repeat-without-keep-needs-its-proposer.md) |
| 5.37 | [An approver of 0.7.0 left a retirement's depot open](bug-5.37-old-approver-leaves-retirements-depot-open.md) |
| 5.38 | [The program of 0.7.0 made an expired permit](bug-5.38-old-program-makes-an-expired-permit.md) |
| 5.39 | [`approve --offline` said nothing of a closure](bug-5.39-offline-approver-is-not-told-of-a-closure.md) |
| 5.40 | [A joint restart forgot an owed recovery](bug-5.40-restart-forgets-an-owed-recovery.md) |
| 5.41 | [An admission that was waiting outlived its depot's closure (partly open)](bug-5.41-waiting-admission-outlives-a-closure.md) |
| 5.42 | [An issuer honoured the tokens of a depot that it was closing](bug-5.42-issuer-honours-a-depot-that-it-withdraws.md) |
| 5.43 | [A restored signer's next discard brought back the approvals that it had taken back (partly open)](bug-5.43-restored-signer-revives-an-approval.md) |
| 5.44 | [A signer that was paused with its clocks admitted a token that had expired](bug-5.44-paused-issuer-admits-an-expired-token.md) |
| 5.45 | [One signer's fast clock gave tokens a far longer life than was asked for](bug-5.45-fast-issuer-makes-a-lasting-token.md) |
| 5.46 | [An earlier `revoke` ended the tokens that a later `--keep-tokens` was to keep](bug-5.46-wishes-for-tokens-had-no-order.md) |
| 5.47 | [A restarted signer sealed a revocation without its mark](bug-5.47-restarted-signer-seals-without-its-mark.md) |
| 5.48 | [A machine that has lost `heads` judges secrets by the genesis](bug-5.48-lost-heads-accept-replaced-secret.md) |
| 5.49 | [A discarded `--keep-tokens` outranked a later revocation](bug-5.49-old-keep-outranks-a-later-revocation.md) |
| 5.50 | [A restore took back an approval that was given again](bug-5.50-restore-takes-back-a-renewed-approval.md) |
| 5.51 | [A depot's token admitted a machine after `approve` had reported the depot emptied](bug-5.51-admission-follows-an-approved-revocation.md) |
| 5.52 | [While blocks were lost, a removal said that it shut out nobody, and shut out good machines](bug-5.52-plan-in-a-gap-shuts-out-nobody.md) |
| 5.53 | [The identity that `list` gave for an unknown machine meant nothing once it had returned](bug-5.53-listed-unknown-machine-cannot-be-revoked.md) |
| 5.54 | [`proposal discard FILE` never read the file](bug-5.54-discard-does-not-read-a-file.md) |
| 5.55 | [`audit --machine` denied a machine that was given by address or key](bug-5.55-audit-denies-a-machine-given-by-identity.md) |
| 5.56 | [After a recovery, `fleet` called a depot empty and `log` lost a name](bug-5.56-fleet-and-log-after-a-recovery.md) |
| 5.57 | [A machine that has lost its journal takes a replaced secret](bug-5.57-lost-journal-accepts-replaced-secret.md) |
| 5.58 | [`revoke` dropped the closure that its operator had agreed to](bug-5.58-confirmed-closure-is-dropped.md) |
| 5.59 | [A withdrawal that outlived its command closed a depot again](bug-5.59-late-withdrawal-closes-a-depot-again.md) |
| 5.60 | [A `revoke` that had waited closed a depot again](bug-5.60-waiting-revoke-closes-a-depot-again.md) |
| 5.61 | [A `revoke` that had waited overruled a later `--keep-tokens`](bug-5.61-waiting-revoke-overrules-a-later-keep-tokens.md) |
| 5.62 | [A `revoke` that timed out drops its closure if a machine joins (open)](bug-5.62-timed-out-revoke-drops-its-closure.md) |
| 5.63 | [A `revoke` that waits ends a token that was issued before its seal (open)](bug-5.63-waiting-revoke-ends-a-token-from-before-its-seal.md) |
| 5.64 | [A thief's denial had signers approve a revocation that nobody had asked them to](bug-5.64-thiefs-denial-seals-a-rejected-proposal.md) |
| 5.65 | [A restart stopped a restored signer from mending its list](bug-5.65-restarted-signer-leaves-its-list-short.md) |
| 5.66 | [A removed thief's denial outranked a later `--keep-tokens`](bug-5.66-ended-denial-outranks-a-later-keep.md) |
| 5.67 | [After a restore, a discard takes back the renewed approval of another proposal (open)](bug-5.67-discard-after-restore-takes-back-another.md) |
| 5.68 | [A lost signer's `--keep-tokens` ends the tokens that an earlier one kept (open)](bug-5.68-lost-keep-undoes-an-earlier-keep.md) |
| 5.69 | [A stale discard makes a restored signer take back its renewed approval (open)](bug-5.69-stale-discard-takes-back-a-renewed-approval.md) |

## 6. A command or a monitor said what was not so

| | |
|---|---|
| 6.1 | [`join` exited with 0 on a machine that was out](bug-6.1-join-succeeds-on-a-machine-that-is-out.md) |
| 6.2 | [`sign` said "Admitted" of a machine that stayed out](bug-6.2-sign-admits-a-machine-that-stays-out.md) |
| 6.3 | [A signer with no link said that its denial was spreading](bug-6.3-isolated-signer-says-spreading.md) |
| 6.4 | [`disable --wait` counted a machine that had stored nothing](bug-6.4-lock-off-is-counted-unstored.md) |
| 6.5 | [`rotate` and `leave` exited with 0 with the old key still on the disk](bug-6.5-old-key-stays-after-success.md) |
| 6.6 | [A signer that was behind issued a dead token](bug-6.6-token-born-dead.md) |
| 6.7 | [`doctor`, `/readyz` and the metrics passed while nothing could be sealed](bug-6.7-monitors-pass-while-nothing-seals.md) |
| 6.8 | [A signer's clock was never checked, and a slow one admitted expired tokens](bug-6.8-signers-clock-is-never-checked.md) |
| 6.9 | [A machine whose firewall dropped the whole mesh said `ready`](bug-6.9-firewalled-machine-says-ready.md) |
| 6.9 | [A machine that nobody could reach said `ready`](bug-6.9-unreachable-machine-says-ready.md) |
| 6.10 | [`fleet` called a dead machine current after a clock stepped back](bug-6.10-old-answer-counts-after-a-clock-step.md) |
| 6.11 | [`recover` called running depots behind NAT silent](bug-6.11-recover-calls-nat-silent.md) |
| 6.11 | [`fleet` and the dashboard called machines silent that nobody had asked](bug-6.11-unasked-machines-are-called-silent.md) |
| 6.12 | [A spent budget showed as full, and the `forward` alarm had no metric](bug-6.12-spent-budget-and-forward-alarm-unseen.md) |
| 6.13 | [`doctor` blamed healthy replicas, and commands denied that an agent ran](bug-6.13-doctor-blames-the-wrong-party.md) |
| 6.13 | [A machine that had missed a refill accused an honest signer](bug-6.13-machine-accuses-an-honest-signer.md) |
| 6.13 | [A retiring signer blamed the replicas for its missing receipt](bug-6.13-retiring-approver-gets-no-receipt.md) |
| 6.14 | [A repeated or raced `revoke` failed, or gave no receipt](bug-6.14-repeated-revoke.md) |
| 6.15 | [Wrong exit codes, and `--json` that printed nothing](bug-6.15-exit-codes-and-json.md) |
| 6.16 | [`status` never named the reason for a refusal](bug-6.16-status-names-no-refusal.md) |
| 6.17 | [Written cells became dates or formulas](bug-6.17-cells-that-become-dates.md) |
| 6.17 | [The dashboard refused its own address on port 80](bug-6.17-dashboard-on-port-80.md) |
| 6.18 | [`leave` and `rotate` exited with 0 and did nothing while an admission was not stored](bug-6.18-leave-in-mid-join-leaves-nothing.md) |
| 6.19 | [A change that was sealed in lost blocks was called void](bug-6.19-sealed-change-called-void.md) |
| 6.20 | [`disable` on a revoked machine exited with 0, and the lock stayed on](bug-6.20-disable-on-a-machine-that-is-out.md) |
| 6.21 | [The permit port listened on loopback](bug-6.21-permit-port-on-loopback.md) |
| 6.22 | [One block's date made every rotation late](bug-6.22-one-blocks-date-rotates-the-fleet.md) |
| 6.23 | [A machine that mostly slept, or ran only briefly, did not rotate weekly](bug-6.23-sleeper-misses-weekly-rotation.md) |
| 6.24 | [One signer off and one wrong clock passed for an outage](bug-6.24-wrong-clock-passes-for-an-outage.md) |
| 6.25 | [A signer that was cut off with one replica called the fleet silent](bug-6.25-islanded-signer-calls-fleet-silent.md) |
| 6.26 | [Each change of leader made a stalled block look healthy](bug-6.26-handover-hides-a-stalled-block.md) |
| 6.27 | [A machine that is behind called an honest signer stolen](bug-6.27-overtaken-denial-accuses-an-honest-signer.md) |
| 6.28 | [`doctor` checked replicas that the node did not use](bug-6.28-doctor-checks-the-wrong-replicas.md) |
| 6.29 | [`fleet` called silent the machines of a replica that was cut off from the others](bug-6.29-replica-apart-hides-its-machines.md) |
| 6.30 | [`backup` of a node on a read-only disk timed out, and blamed another backup](bug-6.30-backup-blames-another-backup.md) |
| 6.31 | [`doctor` found no fault in a ruined key file or card](bug-6.31-doctor-passes-ruined-keys.md) |
| 6.32 | [The gap alarm advised `recover` when no block was lost](bug-6.32-gap-alarm-advises-a-needless-recovery.md) |
| 6.33 | [A host whose firewall lets in only some peers was called not ready](bug-6.33-allow-list-is-called-damaged.md) |
| 6.34 | [Just after a gap alarm, `revoke` said that no machine had an address](bug-6.34-address-called-free-after-a-gap-alarm.md) |
| 6.35 | [`fleet` called machines silent whose parent or replica had just hung](bug-6.35-hung-parent-hides-its-machines.md) |
| 6.37 | [A `revoke` that waited across a recovery gave no receipt](bug-6.37-revoke-across-a-recovery.md) |
| 6.38 | [A `leave` that waited across a recovery was told that the machine had gone](bug-6.38-leave-across-a-recovery.md) |
| 6.39 | [A host whose firewall rejects the whole mesh said ready](bug-6.39-rejecting-firewall-looks-ready.md) |
| 6.40 | [One dropped call made a host with a list of peers say not ready](bug-6.40-one-refused-caller-makes-an-allow-list-damaged.md) |
| 6.41 | [A removal's plan said that it ends denials which were then sealed](bug-6.41-plan-ends-a-denial-that-is-sealed.md) |
| 6.42 | [A signer whose disk had just been mended was called down](bug-6.42-mended-signer-is-called-down.md) |
| 6.43 | [`revoke --keep-tokens` listed the depot that it keeps as emptied](bug-6.43-kept-depot-is-listed-as-emptied.md) |
| 6.44 | [On a disk that takes no writes, a machine judges a secret by its stored head](bug-6.44-unstored-authority-is-not-asked.md) |
| 6.45 | [A full /run costs an agent its shadow, with no alarm](bug-6.45-full-run-raises-no-alarm.md) |
| 6.46 | [A machine on a restored disk raises a false `lapsed`](bug-6.46-restored-disk-raises-false-lapse.md) |
| 6.47 | [A machine whose credential is lost says only that it is catching up](bug-6.47-catching-up-for-ever.md) |
| 6.48 | [A machine behind NAT said that it was reachable](bug-6.48-shared-nat-looks-reachable.md) |
| 6.49 | [`token withdraw --depot --json` lost `depots`](bug-6.49-withdrawal-loses-a-json-field.md) |
| 6.50 | [The changelog lacked two refusals of CSV files](bug-6.50-changelog-lacks-two-refusals.md) |
| 6.51 | [A cold approver was told that a removal shuts out nobody](bug-6.51-cold-approver-is-told-nobody-is-shut-out.md) |
| 6.52 | [One packet kept a host whose firewall drops the mesh ready](bug-6.52-one-packet-hides-a-deaf-firewall.md) |
| 6.53 | [A request that a signer of 0.7.0 could not read was said perhaps to count](bug-6.53-refused-request-is-said-to-count.md) |
| 6.54 | [A label's withdrawal that waited across a recovery failed as busy](bug-6.54-label-withdrawal-fails-across-a-recovery.md) |
| 6.55 | [A retirement whose cut-off was lost said "not in the log"](bug-6.55-retirement-with-a-lost-cut-off.md) |
| 6.56 | [A host with a quiet list of peers says not ready (open)](bug-6.56-quiet-list-of-peers-says-not-ready.md) |
| 6.57 | [A depot behind the same NAT erased "can only dial out"](bug-6.57-neighbour-depot-hides-dials-out-only.md) |
| 6.58 | [A proposal that was made again missed some signers for 10 s](bug-6.58-proposal-made-again-goes-missing.md) |
| 6.59 | [A command outlasted its deadline, and an upgraded agent looked silent](bug-6.59-command-waits-for-the-list-of-locks.md) |
| 6.60 | [`signer add --votes 2` said "so already" of a signer with one vote](bug-6.60-added-votes-are-called-so-already.md) |
| 6.61 | [A cut-off in lost blocks was called "not a sealed head"](bug-6.61-lost-cut-off-is-called-unsealed.md) |
| 6.62 | [After a recovery, a repeated removal was sealed again as a correction](bug-6.62-repeated-removal-is-sealed-again.md) |
| 6.63 | [`doctor` passed files that stop the next start, and `backup` passed settings that cannot run](bug-6.63-doctor-passes-files-that-stop-a-start.md) |
| 6.64 | [On a removed replica, `doctor` said that nothing can be sealed](bug-6.64-removed-replica-calls-quorum-lost.md) |
| 6.65 | [`doctor` told a restored cold signer to start](bug-6.65-restored-cold-signer-told-to-start.md) |
| 6.66 | [`fleet` calls a machine silent if its parent and its spare both hang (open)](bug-6.66-hung-parent-and-spare-hide-a-machine.md) |
| 6.67 | [An interrupted second join raises the disk alarm](bug-6.67-interrupted-rejoin-raises-damage-alarm.md) |
| 6.68 | [A status during a change of routes gave no cause, or too wide a one](bug-6.68-status-during-a-change-of-routes.md) |
| 6.69 | [`backup` refused a replica that runs by its flag](bug-6.69-backup-refuses-a-replica-that-runs-by-its-flag.md) |
| 6.70 | [`approve` and `proposal wait` failed for a finished revocation](bug-6.70-sealed-proposal-is-called-unsaved.md) |
| 6.71 | [`revoke` said that tokens were not withdrawn when they were (partly open)](bug-6.71-waiting-revoke-says-that-ended-tokens-stay.md) |

## 7. Sealing stopped although a quorum was there

| | |
|---|---|
| 7.1 | [The leader kept the lead on the strength of a signer that could not vote](bug-7.1-leader-counts-a-signer-that-cannot-vote.md) |
| 7.2 | [One signer's leftover lock blocked joins and queries](bug-7.2-late-lock-blocks-queries.md) |
| 7.3 | [A failover or power cut during a large block stopped sealing for minutes](bug-7.3-large-lock-floods-thin-lines.md) |
| 7.4 | [Empty replicas never got the log over thin lines](bug-7.4-link-closed-in-mid-frame.md) |
| 7.5 | [200 queries at once took a signer out for half a minute](bug-7.5-queries-swamp-a-signer.md) |
| 7.6 | [A voided recovery stopped sealing, and nothing said so](bug-7.6-voided-recovery.md) |
| 7.7 | [A signer that lost its store dialled the first replicas for good](bug-7.7-emptied-signer-dials-first-replicas.md) |
| 7.8 | [`--coordinator` was ignored for replicas that kept their keys](bug-7.8-moved-replicas-with-old-keys.md) |
| 7.9 | [The hijack runbook left every signer down](bug-7.9-runbook-without-passphrase.md) |
| 7.10 | [In mid-upgrade, `recover` could not end the signers' wait](bug-7.10-wait-in-mid-upgrade.md) |
| 7.11 | [Once the first replicas were replaced, an added signer never got the log](bug-7.11-new-servers-dial-first-replicas.md) |
| 7.12 | [One dead name server stopped rotations, and after a restart all sealing](bug-7.12-dead-name-server-stops-dials.md) |
| 7.13 | [A moved replica's old host booted again, and all sealing stopped](bug-7.13-old-host-of-a-moved-replica.md) |
| 7.14 | [Replicas half a second apart elected no leader after an outage](bug-7.14-far-replicas-elect-nobody.md) |
| 7.15 | [A large proposal never left a signer on a thin line](bug-7.15-proposal-never-leaves-thin-line.md) |
| 7.16 | [One replica's clock, 90 s off, made every node stale](bug-7.16-leaders-clock-stops-beacons.md) |
| 7.17 | [A signer that was off during a recovery waited for the lost blocks](bug-7.17-late-signer-needs-second-recovery.md) |
| 7.18 | [Upgraded replicas passed for restored until the next block](bug-7.18-upgraded-replicas-pass-for-restored.md) |
| 7.19 | [A new replica found nobody when the last of the first was dead](bug-7.19-last-first-replica-is-dead.md) |
| 7.20 | [A leader without a quorum kept the lead if the fit replica was linked only to the other follower](bug-7.20-fit-replica-beyond-the-leader.md) |
| 7.21 | [A late signer does not vote after a `recover` that only ended a wait](bug-7.21-late-signer-after-an-ended-wait.md) |
| 7.22 | [A leader of 0.7.0 stalls on a held change while few signers are upgraded](bug-7.22-old-leader-stalls-with-few-upgraded.md) |
| 7.23 | [A leader kept the lead on the strength of a replica whose disk hung](bug-7.23-leader-counts-a-replica-that-cannot-store.md) |
| 7.24 | [A signer that dripped frames kept a leader that could not seal](bug-7.24-dripping-signer-keeps-a-useless-leader.md) |
| 7.25 | [A signer or machine that ran with `--coordinator` was lost when those replicas were replaced](bug-7.25-told-node-misses-later-replicas.md) |
| 7.26 | [A thief's bare claim of lost blocks stalled a joint start](bug-7.26-bare-claim-stalls-a-joint-start.md) |
| 7.27 | [A joint start in a large fleet took over a minute](bug-7.27-joint-start-takes-over-a-minute.md) |
| 7.28 | [With one block lost, `recover` proposed what could not be sealed](bug-7.28-one-lost-block-hides-signers.md) |
| 7.29 | [A full disk behind NAT held up a restore](bug-7.29-full-disk-behind-nat-holds-up-a-restore.md) |
| 7.30 | [One altered digit in `held-a-log` keeps a signer from voting](bug-7.30-altered-mark-of-a-log.md) |
| 7.31 | [A leader of 0.7.0 offered a lapsed admission, and nothing was sealed meanwhile](bug-7.31-old-leader-offers-a-lapsed-admission.md) |
| 7.32 | [A machine does not repeat a lost answer to a poll, and starting signers wait 40 s for it (open)](bug-7.32-lost-answer-to-a-poll-is-not-repeated.md) |

## 8. A legitimate machine was locked out

| | |
|---|---|
| 8.1 | [A machine whose join had not finished could never start again](bug-8.1-unfinished-join-is-a-trap.md) |
| 8.2 | [From behind NAT, connections hung for good](bug-8.2-connections-hang-behind-nat.md) |
| 8.3 | [A server with two addresses answered from the wrong one](bug-8.3-answers-from-wrong-address.md) |
| 8.4 | [A dead or flooded peer held up the others](bug-8.4-dead-neighbours-fill-the-socket.md) |
| 8.5 | [Traffic for dead addresses kept a machine from healthy ones](bug-8.5-dead-addresses-crowd-out-calls.md) |
| 8.6 | [A machine had no keepers outside its depot](bug-8.6-no-keepers-outside-the-depot.md) |
| 8.7 | [An unreadable sector kept the agent down](bug-8.7-bad-sector-keeps-agent-down.md) |
| 8.8 | [A dial for another depot reset a neighbour's tunnel](bug-8.8-stray-dial-resets-neighbour.md) |
| 8.9 | [Large UDP was lost out of all proportion](bug-8.9-large-udp.md) |
| 8.10 | [Userspace connections hung, and slow readers filled the memory](bug-8.10-userspace-tcp.md) |
| 8.11 | [The host lost its resolver, its containers, a peer or its callers](bug-8.11-host-loses-its-own-network.md) |
| 8.11 | [A LAN behind two bridges passed the fence](bug-8.11-lan-behind-two-bridges.md) |
| 8.12 | [After a recovery, new tokens died with their signer's data](bug-8.12-tokens-die-with-data-after-a-recovery.md) |
| 8.13 | [On a nearly full disk, a machine that had rotated was not found after a move](bug-8.13-nearly-full-disk-hides-a-move.md) |
| 8.14 | [A slow UDP stream lapsed behind NAT](bug-8.14-slow-stream-lapses.md) |
| 8.15 | [An upload on a thin line cut a machine off from its other peers](bug-8.15-upload-cuts-off-other-peers.md) |
| 8.16 | [A machine that was revoked while `unknown` never learnt it](bug-8.16-unknown-machine-never-learns-its-end.md) |
| 8.17 | [A join that `leave` has abandoned can be admitted later](bug-8.17-abandoned-join-is-admitted-later.md) |
| 8.18 | [A connection waited for ever on a userspace server that had been killed](bug-8.18-connection-waits-for-a-killed-server.md) |
| 8.19 | [After an upgrade, the first connection to an address's next holder was aborted](bug-8.19-first-connection-to-a-successor-is-aborted.md) |
| 8.20 | [Neighbours that died as their ARP entries went cut a machine off for 6 s](bug-8.20-freshly-dead-neighbours-fill-the-socket.md) |
| 8.21 | [A slow boot parts a pair of legitimate machines](bug-8.21-slow-boot-parts-a-pair.md) |
| 8.22 | [A restored fleet waits for a height that was lost](bug-8.22-restored-fleet-waits-for-a-lost-height.md) |
| 8.23 | [The packaged agent does not start on a hung disk](bug-8.23-packaged-agent-on-a-hung-disk.md) |
| 8.24 | [A restart on a hung disk passes no traffic](bug-8.24-restart-on-hung-disk-passes-nothing.md) |
| 8.25 | [A copy of an image that was made by the manual did not join](bug-8.25-image-does-not-join-at-boot.md) |
| 8.26 | [To 8.28: Guessing who had sent a datagram locked members out](bug-8.26-guessing-at-datagrams-locked-members-out.md) |
| 8.29 | [Repairing an interface that was set down lost the containers' connections](bug-8.29-interface-down-loses-container-connections.md) |
| 8.30 | [Going back to 0.7.0 and upgrading again reset a sound connection (open)](bug-8.30-second-upgrade-resets-a-connection.md) |
| 8.31 | [One stalled handshake kept a pair apart for 16 s after a restart](bug-8.31-stalled-handshake-delays-recontact.md) |
| 8.32 | [A leader's clock that had been set right still expired tokens](bug-8.32-leaders-past-clock-expires-a-token.md) |
| 8.33 | [A machine that lost its journal stays out for a whole outage if one more revocation was made](bug-8.33-lost-journal-and-new-denial-lock-out.md) |
| 8.34 | [On a round trip of 2.6 s or more, a working session was replaced again and again](bug-8.34-slow-path-replaces-a-working-session.md) |
| 8.35 | [The keep-alive of an idle connection was taken for a hail](bug-8.35-keep-alives-taken-for-hails.md) |
| 8.36 | [With `/run` full, a restart of the agent resets sound connections (open)](bug-8.36-full-run-resets-connections.md) |
| 8.37 | [One unanswered packet on a slow path brought no new contact](bug-8.37-one-packet-on-a-slow-path-is-never-missed.md) |
| 8.38 | [A full disk remembers a peer's rotation, but cannot show it the block (partly open)](bug-8.38-full-disk-remembers-a-rotation-without-its-block.md) |
| 8.39 | [A signer that had just woken issued short or dead tokens](bug-8.39-woken-signer-issues-a-short-token.md) |
| 8.40 | [Split clocks held up a join for 10 s](bug-8.40-split-clocks-hold-up-a-join.md) |
| 8.41 | [After a restore with a damaged tail of `heads`, a member is taken for revoked](bug-8.41-damaged-tail-refuses-a-member.md) |
| 8.42 | [A machine with a lost journal waits for denials that its shadow has](bug-8.42-second-start-without-journal.md) |
| 8.43 | [A machine with a whole shadow waited because its note was behind](bug-8.43-note-behind-the-shadow-locks-out.md) |
| 8.44 | [A machine that is far behind and has just rotated gets no heads from its peers (open)](bug-8.44-rotated-machine-far-behind-is-not-served.md) |

## 9. A thin line or a crowd broke the time limits

| | |
|---|---|
| 9.1 | [To 9.4 A depot that fell behind did not catch up (and KL1, KL3, KL4, KL24, KT1)](bug-9.1-late-depot-never-catches-up.md) |
| 9.5 | [A rush of new callers leaves exchanges late (open)](bug-9.5-rush-of-new-callers.md) |
| 9.7 | [A download's extra streams choked a thin line](bug-9.7-extra-streams-choke-a-thin-line.md) |
| 9.8 | [One slow replica kept a depot from its heads](bug-9.8-slow-replica-holds-a-depot.md) |
| 9.9 | [A member that only claimed to fetch denials held up its depot](bug-9.9-claimed-denials-hold-a-depot.md) |
| 9.10 | [On a long line a download crawled](bug-9.10-long-line-crawls.md) |
| 9.11 | [A far caller waited up to 20 s while the other's depot downloaded](bug-9.11-far-caller-waits-for-a-download.md) |
| 9.12 | [Beside replicas of 0.7.0, second sources filled a thin line](bug-9.12-second-source-of-old-release-fills-the-line.md) |
| 9.13 | [A slow second source kept a head from trying a quick replica](bug-9.13-slow-second-source-hides-a-quick-one.md) |
| 9.14 | [Pardons queued up for a peer that read nothing](bug-9.14-pardons-queue-for-a-peer-that-reads-nothing.md) |

## 10. Tests hid a failure, or passed by luck

| | |
|---|---|
| 10.1 | [Two test networks could draw the same addresses](bug-10.1-test-networks-shared-addresses.md) |
| 10.4 | [The lab kept every handshake, and failed its own soak](bug-10.4-the-labs-tap-kept-every-handshake.md) |
| 10.5 | [The record's judge allowed no rolled-back disk its old head](bug-10.5-the-judge-allowed-no-rolled-back-disk.md) |
| 10.6 | [Tests that delete `heads` no longer made a machine fetch them](bug-10.6-lost-heads-were-no-longer-fetched.md) |
|  | [Checkers that excused too much, and one that asked too much](bug-10-checkers-that-excused-too-much.md) |
|  | [Two overlay links kept a part that was no longer theirs](bug-10-overlay-links-kept-an-old-part.md) |
|  | [Shouts waited twice, and a root's search handed out rosters](bug-10-shouts-and-searches.md) |
|  | [Tests that failed now and then, or passed by their seed](bug-10-tests-that-failed-now-and-then.md) |
| | [Tests that had been loosened](bug-10-tests-that-had-been-loosened.md) |

## Limits that earlier releases had recorded, and others

| | |
|---|---|
| KS1 | [A thief's machine passed on the key before its rotation](bug-KS1-thiefs-machine-passes-on-its-old-key.md) |
| KS2 | [Servers from snapshots forked the log where they could have known better](bug-KS2-machine-with-the-head-is-never-asked.md) |
| KS3 | [A restart on a failed disk forgets whom the machine had shut out](bug-KS3-KS5-KS8-a-restart-forgets-whom-it-shut-out.md) |
| KS4 | [A full disk and a restart forget part of what was enforced](bug-KS4-full-disk-forgets-part.md) |
| KS6 | [A stolen signer's removal ended denials that were known to be genuine](bug-KS6-denial-from-before-the-theft.md) |
| KS7 | [A lone revocation reaches an agent of 0.6.0 only once it is sealed](bug-KS7-denial-does-not-reach-0.6.0.md) |
| KS9 | [Damage to the write-ahead log dropped synced votes and blocks](bug-KS9-damaged-log-drops-votes.md) |
| KS9 | [Signers that were restored with their memory asked no machine](bug-KS9-restored-with-its-memory.md) |
| KS10 | [A fork could go without an alarm](bug-KS10-fork-without-alarm.md) |
| KS11 | [After a recovery, selections missed `unknown` machines](bug-KS11-selections-miss-unknown-machines.md) |
| KS14 | [A cut-off time could rest on the thief's clock, or the coordinator's](bug-KS14-cut-off-times.md) |
| KS16 | [One stolen signer could end a wait with an old order](bug-KS16-old-order-replayed.md) |
| KS18 | [Packets passed for half a second after a suspension](bug-KS18-packets-after-a-suspension.md) |
| KS19 | [A cold signer could be shown a false name](bug-KS19-cold-signer-shown-a-false-name.md) |
| KS5 | [A machine whose disk is rolled back forgets a signer's removal](bug-KS5-restored-disk-forgets-a-removal.md) |
| KL11 | [A void denial could part two machines for 20 minutes after its cure was in reach](bug-KL11-void-denial-outlasts-its-cure.md) |
| KL12 | [Looked at](bug-KL12-KL19-KL20-KL30-looked-at.md) |
| KL13 | [A flooding address kept half of a busy node's turns, and false claims spent the servers' allowance](bug-KL13-flood-keeps-half-of-the-turns.md) |
| KL15 | [A signer found no machine when nearly all were off (and KT6)](bug-KL15-signer-finds-no-machine.md) |
| KL16 | [A start on a hung disk passes no traffic](bug-KL16-start-on-a-hung-disk.md) |
| KL18 | [Show on real processes, and are open](bug-KL18-KL21-KL31-shown-and-open.md) |
| KL26 | [Jumps that waited for a replica's directory held up its other large answers](bug-KL26-waiting-jumps-hold-every-turn.md) |
| KL27 | [A marker that named no manifest cost the whole store](bug-KL27-marker-without-manifest.md) |
| KL28 | [Each handshake could make a node hold 256 KiB](bug-KL28-handshakes-hold-memory.md) |
| KL29 | [A host lost its DHCP server to the mesh, and nothing said so](bug-KL29-dhcp-server-in-the-range.md) |
| KL31 | [A machine that missed a pardon of 0.5.0 blocks its peer](bug-KL31-missed-pardon-blocks-a-machine.md) |
| KW3 | [Looked at, and not fixed](bug-KW3-KW9-KW11-not-fixed.md) |
| KW4 | [`approve` failed although its approval had taken effect](bug-KW4-approve-fails-though-it-counts.md) |
| KW5 | [`token list` passed for whole on a signer that had lost its records](bug-KW5-token-list-passes-for-whole.md) |
| KE2 | [`revoke --csv` could revoke a machine that was not meant](bug-KE2-repeat-revokes-the-replacement.md) |
| KE4 | [The dashboard showed a healthy network, or an enforced revocation, when it was neither](bug-KE4-dashboard-looks-well.md) |
| KE5 | [The fence's unit could make a cycle, and was not renewed](bug-KE5-fence-at-boot-and-upgrade.md) |
| KE5 | [No build knew its version](bug-KE5-no-build-knows-its-version.md) |
| KE7 | [Two tests failed now and then](bug-KE7-held-packets-out-of-order.md) |
| KT4 | [The record's checks misread two runs in which the product was right](bug-KT4-checks-that-misread-a-right-run.md) |
|  | [`audit` passed a genesis record with changed bytes](bug-audit-passes-a-changed-genesis.md) |
|  | [Four wrong answers of the token commands](bug-tokens-four-wrong-answers.md) |

## 0.9.1

- [8.29 again: a busy kernel forgot a container's connection after the repair](bug-8.29-late-forgetting-loses-container-connections.md)
- [8.5, again: an agent that was short of processor time reached no new peer](bug-8.5-starved-agent-reaches-no-new-peer.md)
- [8.6: a moved peer was now and then found 5 s late](bug-8.6-moved-peer-found-five-seconds-late.md)
- [K10: an approval on an old disk was lost by a restart](bug-K10-approval-on-an-old-disk-is-lost.md)
- [K12: replayed denials filled a machine that was behind](bug-K12-replayed-denials-fill-a-machine.md)
- [K13: a restart enforced a denial that had found no room](bug-K13-restart-enforces-a-refused-denial.md)
- [K14: a stolen signer could fill the servers' memory within minutes](bug-K14-thief-fills-servers-memory.md)
- [K15: an agent that stayed root in another user's directory followed a link named `data`](bug-K15-root-follows-a-data-link.md)
- [K17: a signer did not say that a change waits](bug-K17-held-change-is-not-said-to-wait.md)
- [K23: a paused node acted on a command that had given up](bug-K23-paused-node-acts-on-a-failed-command.md)
- [K24: a forward whose binding no disk had stored led to another machine after a reboot](bug-K24-unstored-forward-changes-machine.md)
- [Paths and waits that stay open](bug-K25-K30-K40-K42-K43-K46-K47-K50-left-open.md)
- [K28: restarted signers answered no waiting machine (narrowed)](bug-K28-restarted-signers-answer-no-machine.md)
- [K3: a rollback of all servers reopened a discarded change](bug-K3-lost-discard-reopens-a-change.md)
- [K3: a rollback of all servers reopened a discarded revocation](bug-K3-lost-discard-reopens-a-revocation.md)
- [Fetching and storing evidence left a late fleet no time to catch up](bug-K31-evidence-starves-replay.md)
- [A slow callee dialled the relay again at each ring](bug-K32-callee-dials-at-each-ring.md)
- [A caller with an old roster waited 1.5 s for nothing](bug-K32-outdated-caller-gets-silence.md)
- [A machine that had just started held its traffic for as long as one timer was late](bug-K32-survey-waits-for-a-late-timer.md)
- [Each contact of a late depot fetched the head again](bug-K34-contacts-fetch-the-head-again.md)
- [A late depot's contacts kept its line full with pages](bug-K34-contacts-send-a-late-depot-pages.md)
- [Calls that were only slow filled their depot's line](bug-K34-slow-calls-fill-the-line.md)
- [K4: a fork by signers that were restored with their memory](bug-K4-fork-within-one-run.md)
- [K43: a lying machine filled the flood of questions to the signers](bug-K43-liar-fills-the-flood-of-questions.md)
- [K47: at a round trip of 5 s, peers passed a cut-off machine no revocation](bug-K47-no-revocation-at-a-long-round-trip.md)
- [K5: superseding a branch revoked a machine that joined after the fork](bug-K5-newcomer-revoked-for-a-lost-branch.md)
- [A report was dropped with its link, although another link had brought the same poll](bug-K50-report-is-lost-with-a-trial-link.md)
- [A flood kept new callers out of the API](bug-K51-flood-keeps-new-callers-out.md)
- [K69: the lab's attacks missed chunks and datagrams](bug-K69-lab-attacks-missed-chunks-and-datagrams.md)
- [K7: a thief and a lagging signer ended a machine's wait](bug-K7-thief-and-lagging-signer-end-a-wait.md)
- [A signer that was behind kept itself behind with receipts](bug-K73-late-signer-asks-for-receipts-again.md)
- [K76: an expected failure passed now and then](bug-K76-expected-failure-passed.md)
- [X1: the tests of power cuts deadlock now and then](bug-X1-power-cut-tests-deadlock.md)
- [The test of relays between NATs failed once in CI](bug-X2-relay-test-fails-now-and-then.md)
- [X3, in part: the lab awaits a rotation that it never asked for](bug-X3-lab-awaits-a-rotation-that-it-never-asked-for.md)
- [X3: the lab expected a credential before the join had ended](bug-X3-lab-expects-a-credential-before-the-join-ends.md)
- [X3: a lagging machine leaves its download to a parent that has not answered (open)](bug-X3-lagging-machine-waits-for-a-silent-parent.md)
- [X3: random schedules break P6 when they share cores (open)](bug-X3-random-schedules-are-late-on-shared-cores.md)
- [A late machine threw away blocks, and fetched a roster that it had passed](bug-X6-blocks-and-pages-thrown-away.md)
- [X6: crossed handshakes lost a packet, and a lost response cost a new contact](bug-X6-crossed-handshakes-lose-a-packet.md)
- [X6: a machine that a new page had just proved was sent nothing](bug-X6-new-reader-is-sent-nothing.md)
- [A permit exceeded its daily limit across a crash](bug-X6-permit-exceeds-its-limit-across-a-crash.md)
- [X6: a very short run on a read-only disk left no trace of its doubt](bug-X6-short-run-forgets-its-doubt.md)
- [X7: six tests fail when `go test` runs on a busy host](bug-X7-tests-starve-each-other.md)
- [`token withdraw` read every token once for each argument](bug-X8-withdrawal-asks-for-each-name.md)
- [X9: joins that were under way when a stolen signer was removed](bug-X9-joins-under-way-at-a-removal.md)
- [The API answered 403 to a revocation that it had carried out](bug-api-1-refusal-after-revoking.md)
- [A cut-off signer's API called a trusted machine revoked](bug-api-2-old-head-calls-a-name-revoked.md)
- [A revocation was put down to a request that had been discarded](bug-api-3-discarded-request-is-blamed.md)
- [A repeated `revoke --reason` dropped the reason](bug-api-5-repeat-drops-a-reason.md)
- [After a failover the log had no permit, actor or reason](bug-api-6-failover-loses-the-reason.md)
- [One idempotency key got several strings for its token](bug-api-7-same-key-gets-other-text.md)
- [behind-4 and behind-5: a wait judged former parents by its own start and its own machines](bug-behind-4-waits-count-from-their-own-start.md)
- [Small depots behind one NAT followed each other, and no replica](bug-branchsite-1-small-depots-follow-each-other.md)
- [A stale small depot without UDP almost never tried a replica](bug-branchsite-2-small-depot-never-tries-a-replica.md)
- [A relay that waited for the signers closed the ports by which they reach it](bug-branchsite-3-waiting-relay-shuts-out-the-signers.md)
- [After the relays lost power, hidden depots could not be called for 20 s more](bug-branchsite-5-rebooted-relay-carries-no-call.md)
- [Behind NAT, with the replicas dead, a new name was not found](bug-branchsite-6-name-is-not-found-behind-nat.md)
- [census-1: a pause postdated a waiting revocation](bug-census-1-pause-postdates-a-command.md)
- [census-3: a signer that is restored after a fork has healed keeps an approval that it had discarded](bug-census-3-late-restored-signer-keeps-an-approval.md)
- [census-4: the whole-system judge excused a known bug](bug-census-4-judge-excused-a-known-bug.md)
- [census-5: `approve` called a removal refused that was then sealed](bug-census-5-renewed-removal-is-called-refused.md)
- [census-6: a released command became an approval](bug-census-6-released-command-becomes-an-approval.md)
- [census-7: the API answered 400 to a good request whose body stalled](bug-census-7-stalled-body-is-called-invalid.md)
- [census-8: `revoke --wait` exited with 0, and called running machines off while they talked to the thief](bug-census-8-wait-calls-a-running-machine-off.md)
- [census-9: a retry noted a machine twice if another had gone](bug-census-9-retry-notes-a-machine-twice.md)
- [checks-1: a dial that waits out an outage is taken for a slow path](bug-checks-1-dial-across-an-outage-looks-like-a-slow-path.md)
- [Where sites share a private range, newcomers followed themselves or another depot](bug-connectors-1-newcomers-follow-whoever-answers.md)
- [A relay hid that its first UDP port was closed](bug-connectors-10-first-udp-port.md)
- [Roots without a way out hid their depot from the relays](bug-connectors-3-roots-without-a-way-out.md)
- [A ring followed the ranks, and not the links](bug-connectors-5-ring-follows-ranks.md)
- [A fourth relay carried no calls into some depots](bug-connectors-6-fourth-relay.md)
- [Behind a firewall that drops only WireGuard, calls never fell back on TLS](bug-connectors-7-filtered-wireguard.md)
- [A relay was dialled only at the address in the log](bug-connectors-8-moved-relay.md)
- [A pair stayed on its circuit after UDP had returned](bug-connectors-9-pair-stays-on-its-circuit.md)
- [contracts-1: in userspace mode a slow reader lost the end of a whole transfer](bug-contracts-1-paused-reader-loses-the-tail.md)
- [contracts-2: two uplinks in one default route cut a host on a carrier's NAT off](bug-contracts-2-two-uplinks-hide-the-gateway.md)
- [contracts-3: dead machines on a relay's LAN stalled it for everybody](bug-contracts-3-dead-neighbours-stall-a-relay.md)
- [contracts-4: a SOCKS5 upload that was reset during the dial ended like a whole one](bug-contracts-4-socks-reply-swallows-a-reset.md)
- [contracts-5: a keeper with two addresses was not heard](bug-contracts-5-keeper-with-two-addresses.md)
- [contracts-6: the API acts on a body that its decoder has changed](bug-contracts-6-api-acts-on-a-changed-body.md)
- [contracts-7: the API takes 12 KiB of headers](bug-contracts-7-api-takes-12-kib-of-headers.md)
- [contracts-8: a host that forwards by interface hid its containers from the agent](bug-contracts-8-forwarding-by-interface.md)
- [contracts-9: a sandboxed service that started on a read-only disk never saw it mended](bug-contracts-9-sandboxed-service-stays-read-only.md)
- [SIGHUP ended each role](bug-contracts-lead-2-sighup-ends-a-role.md)
- [core-1: a returning signer revoked a released machine](bug-core-1-returning-signer-revokes-released-machine.md)
- [A disablement counted as an unsealed denial](bug-dashboard-disablement-counted-as-unsealed.md)
- [The log named a discard only by its statement](bug-dashboard-discard-without-its-proposal.md)
- [dashboard-1 to dashboard-10: the dashboard contradicts the commands](bug-dashboard-says-less-than-the-commands.md)
- [A first `depot close` put its reason on earlier revocations](bug-dayone-1-closure-takes-the-blame.md)
- [Restoring a signer erased a revocation's actor](bug-dayone-2-restored-signer-erases-an-actor.md)
- [An added signer never got the stamps from before it was added](bug-dayone-3-added-signer-lacks-stamps.md)
- [A restart between fetching blocks and stamps lost those stamps](bug-dayone-4-restart-loses-stamps.md)
- [Any 64 hexadecimal digits were "Withdrew 1 token"](bug-dayone-5-unknown-id-is-withdrawn.md)
- [A repeated `token create --csv` replaced another signer's live tokens](bug-dayone-6-sheet-replaces-live-tokens.md)
- [`--uses 0200` admitted 128 machines](bug-dayone-7-padded-number-is-octal.md)
- [`token create --csv` ignored `--label`](bug-desk-1-sheet-drops-label.md)
- [desk-11 and desk-12: clocks that slipped in turn moved answers by time](bug-desk-11-desk-12-mended-clocks.md)
- [A name with a separate accent led to its twin](bug-desk-13-decomposed-names.md)
- [A signer's removal gave no event to the machines that it changed](bug-desk-15-cut-off-has-no-event.md)
- [desk-16: a replica that died before Prometheus ran has no alert](bug-desk-16-dead-replica-raises-no-alert.md)
- [A permit was not charged for machines that it had proposed earlier](bug-desk-2-permit-not-charged.md)
- [A revocation was put down to a later request that revoked nothing](bug-desk-3-later-request-is-blamed.md)
- [Commands took one text for different machines](bug-desk-4-one-meaning-for-a-text.md)
- [With the lock off, `why` and `show` called a machine refused that was let in](bug-desk-5-why-ignores-the-lock.md)
- [desk-7: a reason puts formulas and control characters into `list --csv`](bug-desk-7-reason-puts-a-formula-in-the-csv.md)
- [desk-8: a permit for one depot is given an identity from another](bug-desk-8-permit-learns-another-depots-identity.md)
- [`audit --at TIME` misread a pipe](bug-desk-lead-audit-at-odd-times.md)
- [A copy that had stopped answered a poll for the one that worked](bug-desk-lead-stopped-copy-answers-for-a-machine.md)
- [A depot could not be called for 27 s after its NAT forgot its links](bug-field-1-nat-forgets-links-to-relays.md)
- [field-3: retries with a withdrawn permit keep out a good caller at the same address](bug-field-3-known-address-is-kept-out.md)
- [`audit --at TIME` answered for the time of a superseded branch](bug-firstday-10-audit-answers-for-a-lost-branch.md)
- [Repeats of a sealed change exited with 4](bug-firstday-11-repeat-of-a-sealed-change-fails.md)
- [`doctor` called keys encrypted beside a copy in clear](bug-firstday-12-plain-keys-called-encrypted.md)
- [`restore` replaced sound settings if the keys were missing](bug-firstday-13-restore-replaces-sound-settings.md)
- [firstday-2: a lost branch with over 64 changes of authority was never superseded](bug-firstday-2-branch-of-many-epochs.md)
- [A machine that only a lost branch admitted was never told](bug-firstday-5-lost-admission-is-never-noticed.md)
- [Superseding a branch undid its removal of a stolen signer](bug-firstday-7-superseding-undoes-a-cut-off.md)
- [firstday-8: in an old network, the proposal of `recover` reached no other signer](bug-firstday-8-recovery-too-large-to-mail.md)
- [firstday-9: `disable` took a replaced secret](bug-firstday-9-disable-takes-a-replaced-secret.md)
- [Some flags were accepted and then ignored](bug-flags-accepted-and-ignored.md)
- [A call used up a starting machine's time for asking](bug-gate-1-unanswered-call-ends-the-asking.md)
- [A relay cut the path of a machine that `revoke-keys` had kept](bug-gate-2-relay-drops-a-kept-machine.md)
- [A beaten copy took the holder's relayed calls](bug-gate-3-beaten-copy-takes-rings.md)
- [Through a relay, a refusal looked like an outage](bug-gate-4-refusal-looks-like-an-outage.md)
- [A late Confirm ended a newer session](bug-gate-5-late-confirm.md)
- [A relay at a mesh address made traffic loop](bug-gate-6-relay-at-a-mesh-address.md)
- [Two changes of the authority in a young log stopped the next joins](bug-joins-1-young-log-stops-a-join.md)
- [joins-2: a machine that was off during its re-vouch was locked out, if over 256 were re-vouched](bug-joins-2-kept-machine-is-locked-out.md)
- [A call to a new machine waited for a whole download](bug-joins-3-call-to-newcomer-waits.md)
- [One dropped request ended all downloads on a link](bug-joins-4-dropped-request-stops-downloads.md)
- [`backup -` wrote a file called `-`](bug-lead-backup-to-a-dash.md)
- [A repeated `depot close` did not make up for a lost reason](bug-lead-depot-close-loses-its-reason.md)
- [Four kinds of input were misread](bug-leads-input-that-was-misread.md)
- [ledger-2 and firstday-6: a lost branch counted as a stored copy](bug-ledger-2-lost-branch-counted-as-a-copy.md)
- [ledger-3 and firstday-3: a replica on a lost branch took the lead](bug-ledger-3-lost-branch-took-the-lead.md)
- [ledger-4 and firstday-4: a server on a lost branch had its head confirmed](bug-ledger-4-lost-branch-had-its-head-confirmed.md)
- [An old discard kept the signers from repeating a lost revocation](bug-ledger-5-old-discard-keeps-a-fork-open.md)
- [ledger-6: retiring a signer after a restore stranded the lost branch's machines](bug-ledger-6-retirement-strands-a-branch.md)
- [Servers took an old head of their own log for a forged branch](bug-ledger-7-own-old-head-taken-for-a-forgery.md)
- [ledger-8: a fast clock hid other signers' live tokens](bug-ledger-8-fast-signer-hides-live-tokens.md)
- [A power cut lost an export that had succeeded](bug-ledger-9-power-cut-loses-an-export.md)
- [A depot's only machine with a way out waited minutes to become a deputy](bug-links-1-only-way-out-waits-to-be-deputy.md)
- [Machines that jumped behind their root never got the skipped vouches](bug-links-2-leaves-miss-skipped-vouches.md)
- [A relay that lost its last heads went back to its old port](bug-links-3-relay-goes-back-to-its-old-port.md)
- [Deputies, second roots and laptops at home did not watch their relay](bug-links-4-lost-relay-link-goes-unnoticed.md)
- [`depot close` of a mistyped depot succeeded](bug-mistyped-depot-is-called-closed.md)
- [newuser-1: a lagging signer's release freed nobody](bug-newuser-1-release-frees-nobody.md)
- [newuser-10: a flag's second value dropped the first](bug-newuser-10-second-file-hides-the-first.md)
- [After a recovery `depot close` revoked a machine of another depot](bug-newuser-11-two-depots-with-one-short-form.md)
- [The relay commands mishandled a name that had passed on](bug-newuser-12-relay-commands-and-a-rebuilt-machine.md)
- [newuser-14: three steps of the manual failed as written](bug-newuser-14-manual-does-not-work-as-written.md)
- [newuser-3 and storm-6: a retirement ended the quorum](bug-newuser-3-retirement-ends-the-quorum.md)
- [newuser-4: an addition counted signers that could not vote](bug-newuser-4-added-signers-cannot-vote.md)
- [newuser-5: over 4,096 labels were never all withdrawn](bug-newuser-5-many-labels-are-never-withdrawn.md)
- [newuser-6: after a recovery a repeated `depot close` revoked later machines](bug-newuser-6-repeated-closure-after-a-recovery.md)
- [newuser-7: before the switch `permit list` hid other signers' permits](bug-newuser-7-permit-list-before-the-switch.md)
- [`audit --at TIME` called a machine the same throughout, though it had changed in between](bug-newuser-8-audit-compares-only-two-ends.md)
- [A crash in an outage gave a permit its revocations again](bug-newuser-9-crash-refills-a-permit.md)
- [A late repeat of `permit withdraw LABEL` ended the replacement](bug-newuser-lead-repeated-permit-withdrawal.md)
- [opening-1: `rotate` and `leave` on an agent of 0.8.0 exited with 5 although they were sealed](bug-opening-1-old-agent-gets-no-receipt.md)
- [opening-2: a retired signer read later blocks](bug-opening-2-retired-signer-reads-on.md)
- [opening-3: after a recovery, a revocation is reported under a stand-in's identity (open)](bug-opening-3-revocation-under-a-stand-ins-identity.md)
- [`ping` blamed UDP for a peer that had been switched off](bug-ping-blames-udp-for-a-peer-that-is-off.md)
- [`ping` said "direct" of a relayed path](bug-ping-calls-a-lost-path-direct.md)
- [quorum-1: a stolen signer's removal ended the quorum](bug-quorum-1-stolen-signers-removal-ends-the-quorum.md)
- [`log` could crash a server after a recovery](bug-reading-log-races-with-the-directory.md)
- [`token list` passed for whole in mid-upgrade and after a recovery](bug-reading-token-list-is-not-whole.md)
- [`permit withdraw` succeeded while a moved permit worked](bug-reask-10-withdrawal-misses-a-moved-permit.md)
- [reask-11: a revocation was put down to another proposal](bug-reask-11-second-proposal-is-blamed.md)
- [An open proposal was shown without its reason](bug-reask-12-open-proposal-loses-its-reason.md)
- [A discarded proposal shielded the next holder of a name](bug-reask-2-discarded-request-shields-a-name.md)
- [A permit was charged for an operator's revocations](bug-reask-5-permit-is-charged-for-others.md)
- [reask-6: a signer that had lost its disk blamed a later request](bug-reask-6-emptied-signer-blames-a-permit.md)
- [Renewing a permit by the same command renewed nothing](bug-reask-7-renewal-renews-nothing.md)
- [reask-1, -3, -4, -8 and -9: answers that other fixes broke or left wrong](bug-reask-answers-that-the-fixes-broke.md)
- [recheck-2 and recheck-3: nodes of 0.9.0 kept a void release](bug-recheck-2-and-3-old-nodes-keep-a-void-release.md)
- [recheck-4: an earlier release dropped a later revocation](bug-recheck-4-earlier-release-drops-a-revocation.md)
- [recheck-6: machines vouched for a head that was old](bug-recheck-6-machines-vouch-for-an-old-head.md)
- [refork-1: a depot's withdrawal missed a token that was issued for the same text](bug-refork-1-closure-misses-a-spelling.md)
- [refork-2 and refork-3: a first `depot close` was refused](bug-refork-2-and-3-depot-close-is-refused.md)
- [refork-4: an empty or restored server copied the lost branch](bug-refork-4-server-copies-the-lost-branch.md)
- [refork-5: an emptied server waited for the blocks of a lost branch](bug-refork-5-server-waits-for-a-lost-branch.md)
- [A hidden pair was silent after an end had rotated twice](bug-relay-waits-on-a-rotated-key.md)
- [A call on a long path waited for a whole download](bug-relink-1-distant-call-waits-for-a-download.md)
- [A knock held back a link that was needed](bug-relink-2-knock-holds-back-a-link.md)
- [relink-4: an agent that runs for under 0.25 s between freezes sends hardly any packets (open)](bug-relink-4-starved-agent-sends-nothing.md)
- [A small depot that went stale followed nobody](bug-repath-1-stale-small-depot-follows-nobody.md)
- [A small depot whose only way out was its neighbour followed nobody](bug-repath-2-inner-depot-follows-nobody.md)
- [A relay that had lost its heads kept its ports closed](bug-repath-3-relay-without-heads-stays-shut.md)
- [repeal-1: corrected clocks renewed a released revocation](bug-repeal-1-corrected-clocks-renew-a-revocation.md)
- [repeal-2: a fully approved retirement vanished](bug-repeal-2-approved-retirement-is-dropped.md)
- [repeal-3: the branch alarm's advice left a signer unable to revoke](bug-repeal-3-healed-fork-leaves-a-signer-released.md)
- [repeal-4: the branch alarm named two signers at once](bug-repeal-4-alarm-names-two-signers.md)
- [`replica set` took replicas that were not running](bug-replicas-that-do-not-run.md)
- [resign-1: a held release lost to its own denial](bug-resign-1-held-release-loses-to-its-denial.md)
- [resign-2 and resign-3: a repeated `depot close` revoked later machines again](bug-resign-2-and-3-repeated-closing-is-not-guarded.md)
- [resign-4: a stored withdrawal ended a later token](bug-resign-4-stored-withdrawal-ends-a-later-token.md)
- [resign-5, resign-7 and resign-9: faults in the fixes for forks](bug-resign-5-7-9-from-the-fixes-for-forks.md)
- [resign-6: a retried `revoke` outlasted a release](bug-resign-6-retried-revoke-outlasts-a-release.md)
- [resign-8: a restart of all servers dropped a stored withdrawal](bug-resign-8-restart-drops-a-stored-withdrawal.md)
- [retell-1 and retell-5: a repair reset a container's busy connections](bug-retell-1-repair-resets-busy-connections.md)
- [retell-2: after an upgrade, a revocation was put down to a discarded proposal](bug-retell-2-upgrade-blames-a-discarded-proposal.md)
- [retell-3: a smaller proposal replaced the motive of one that had shrunk](bug-retell-3-smaller-proposal-replaces-the-motive.md)
- [retell-4: a change of replicas was refused on a signer behind a proxy](bug-retell-4-replica-change-refused-behind-a-proxy.md)
- [retrial-1: `join` cut a host off from its second network](bug-retrial-1-second-network-taken-for-an-uplink.md)
- [retrial-2: an agent that stayed root did not use a replaced data volume](bug-retrial-2-replaced-data-volume-is-not-used.md)
- [retrial-4: a revoked peer's packets from the end of a freeze reached programs](bug-retrial-4-late-packets-pass-after-a-freeze.md)
- [review-12: a burst of forgeries ended a machine's datagrams for good](bug-review-12-forgeries-end-datagrams-for-good.md)
- [A late machine was sent every download of its depot, and pulled blocks that it had](bug-review-2-late-machines-draw-copies.md)
- [An overloaded parent went back to sharing every chunk](bug-review-3-brake-lapses-under-load.md)
- [A callee stayed busy for as long as one timer was late](bug-review-4-busy-until-a-late-timer.md)
- [One slow callee sent a machine's other calls to links](bug-review-4-one-slow-callee-mutes-a-machine.md)
- [Junk could fill a relay's loop with key exchanges](bug-review-7-junk-fills-a-relays-loop.md)
- [False manifests of denials cost a stranger nothing](bug-review-8-false-denial-manifests.md)
- [review-9: signers approved settings that nothing enforces](bug-review-9-settings-that-nothing-enforces.md)
- [rewait-1: a machine waited for a block that nobody could seal](bug-rewait-1-wait-for-a-block-without-a-seal.md)
- [rewait-2: a restored signer discarded a good approval after a fork had healed](bug-rewait-2-restored-signer-discards-a-good-approval.md)
- [rewait-3: a discarded draft made `revoke-keys` ask for a revocation](bug-rewait-3-discarded-draft-asks-for-a-revocation.md)
- [rewait-4: `revoke-keys` asked to revoke an accepted machine](bug-rewait-4-accepted-machine-is-still-to-be-revoked.md)
- [rewait-5: a settled fork's alarm returned after a theft](bug-rewait-5-old-fork-alarm-returns-after-a-theft.md)
- [rewait-6: an alarm outlasted a mixed `sign --again`](bug-rewait-6-alarm-outlasts-a-mixed-sign-again.md)
- [rewait-7: `doctor` said that an approved removal waited for approvals](bug-rewait-7-doctor-misses-a-removal-that-waits.md)
- [roaming-1: a lost packet hung a userspace download for good](bug-roaming-1-lost-packet-hangs-a-download.md)
- [roaming-10: after a logout an agent without root never made its tmpfs copy again](bug-roaming-10-logout-ends-the-tmpfs-copy.md)
- [roaming-11: `agent configure` saved settings with which no agent could start](bug-roaming-11-configure-saves-what-cannot-start.md)
- [A hung disk's return reset a userspace agent's connections](bug-roaming-12-thaw-resets-userspace-connections.md)
- [roaming-2: `join` ignored flags that were already saved, and opened every port](bug-roaming-2-join-ignores-saved-flags.md)
- [roaming-3: an interrupted join lost its flags, and opened every port](bug-roaming-3-interrupted-join-loses-its-flags.md)
- [roaming-4: a killed agent with a forward kept its lock on a hung disk](bug-roaming-4-forward-on-a-hung-disk.md)
- [roaming-5: a change to userspace networking left the host cut off from its LAN](bug-roaming-5-userspace-keeps-the-fence.md)
- [roaming-6: connections to a machine that rotated and was then cut off were not reset](bug-roaming-6-rotated-peer-is-cut-off-with-no-reset.md)
- [A laptop that moved behind another NAT could not be called for 11 to 20 s](bug-roaming-7-moved-laptop-cannot-be-called.md)
- [A laptop that woke called a rebuilt machine's name revoked](bug-roaming-8-rebuilt-name-is-called-revoked.md)
- [A copy that was made in mid-join took the slot with no alarm](bug-roaming-9-copy-made-in-mid-join.md)
- [routes-1: a pause ended a starting agent](bug-routes-1-pause-ends-a-starting-agent.md)
- [routes-2: a peer's connections kept its own revocation out](bug-routes-2-peer-uses-up-open-files.md)
- [routes-3: a second move left dead links standing](bug-routes-3-second-move-keeps-dead-links.md)
- [servers-1: a discarded approval completed a release](bug-servers-1-discarded-approval-completes-release.md)
- [servers-2: a release that nobody approved was called done](bug-servers-2-unapproved-release-is-called-done.md)
- [A lagging signer seemed to keep a withdrawal that it could not finish](bug-servers-3-lagging-signer-drops-withdrawal.md)
- [A repeated `depot close` revoked later machines](bug-servers-4-repeated-depot-close.md)
- [servers-5: a discard took back another proposal's approval](bug-servers-5-discard-takes-back-another-removal.md)
- [servers-6: a cut-off by time became a lagging signer's head](bug-servers-6-lagging-heir-dates-cut-off-too-early.md)
- [A repeat of `permit create` or `permit withdraw` failed](bug-servers-7-repeated-permit-command-fails.md)
- [servers-8: a returning signer revived discarded approvals](bug-servers-8-returning-signer-revives-discarded-revocation.md)
- [Commands took a role that was down for one at height 0](bug-servers-9-empty-status-taken-for-height-0.md)
- [A released signer could still revoke alone](bug-servers-lead-2-released-signer-revokes-alone.md)
- [`disablement check` called a spent secret valid](bug-spent-secret-is-called-valid.md)
- [stamps-1: a cut-off by time was refused while its stamps were on their way](bug-stamps-1-cut-off-is-refused-while-stamps-travel.md)
- [storm-1: a lost branch's removal undid later changes](bug-storm-1-lost-removal-undoes-later-changes.md)
- [storm-2: a machine that held a lost signer's denial was taken for a forger](bug-storm-2-holder-taken-for-a-forger.md)
- [storm-3: a lost signer's revocation was neither sealed nor reported](bug-storm-3-lost-signers-denial-is-not-reported.md)
- [storm-4: a lost refill ended an honest revocation, and its signer's budget for good](bug-storm-4-lost-refill-ends-a-revocation.md)
- [storm-5: superseding a branch undid a cut-off that was moved later](bug-storm-5-later-cut-off-is-undone.md)
- [storm-7: lowering the approvals revoked machines unasked](bug-storm-7-lower-threshold-revokes-unasked.md)
- [storm-9: a machine that a laxer removal kept stayed in, and nothing said so](bug-storm-9-stricter-removal-spares-a-kept-machine.md)
- [storm: three checks of the record's judge were blind](bug-storm-judge-had-blind-checks.md)
- [suspects-10: `doctor` printed part of a proxy's password](bug-suspects-10-doctor-prints-a-password.md)
- [suspects-6: a signer approved again what it had discarded](bug-suspects-6-signer-renews-what-it-discarded.md)
- [suspects-7: a thief's proposal pinned another signer's cut-off](bug-suspects-7-thief-pins-a-cut-off.md)
- [After a recovery `list --state` left machines out, and exited with 0](bug-suspects-8-list-by-state-is-not-whole.md)
- [tally-1: a supersession dropped a sealed release](bug-tally-1-supersession-drops-a-release.md)
- [tally-2: two returning signers revoked a released machine](bug-tally-2-returning-signers-revoke-a-released-machine.md)
- [tally-3: a restart dropped a revocation that came after the release](bug-tally-3-restart-drops-a-revocation.md)
- [A void removal revoked a machine that had been released](bug-tally-4-void-removal-revokes.md)
- [A void removal was called done](bug-tally-5-void-removal-is-called-done.md)
- [A retired signer blocked sealing and recovery after a restore](bug-tally-6-retired-signer-blocks-a-recovery.md)
- [A proposal was called discarded, and then sealed](bug-tally-7-live-proposal-is-called-discarded.md)
- [tally-8: a paused machine sent its queued packets to a peer that was revoked meanwhile](bug-tally-8-paused-machine-sends-to-revoked-peer.md)
- [The test of a flood took every machine to be full](bug-test-flood-that-fills-nobody.md)
- [Answers left out the tokens of old signers, and did not say so](bug-tokens-of-old-signers-left-out.md)
- [tools-10: after a restore, a revocation with too few approvals was called enforced](bug-tools-10-approved-revocation-in-a-gap.md)
- [`relay remove` left an `unknown` relay in place](bug-tools-2-unknown-relay-stays.md)
- [After a recovery a repeated `revoke` took the replacement](bug-tools-3-repeat-after-recovery.md)
- [Before the switch, a reason stopped a revocation and a leaver got no note](bug-tools-4-reason-holds-up-revocation.md)
- [A depot's withdrawal from 0.8.0 ended nothing after the switch](bug-tools-5-mark-sealed-after-the-switch.md)
- [tools-6: a signer that was behind never revoked a relay](bug-tools-6-late-signer-never-revokes-a-relay.md)
- [A recovery hid a reason that was sealed](bug-tools-7-recovery-hides-a-reason.md)
- [A follower that stopped inside the last lost block got no `gap` event](bug-tools-9-follower-misses-a-gap.md)
- [`list --token LABEL` left machines out, and exited with 0](bug-upkeep-1-list-by-label-is-not-whole.md)
- [upkeep-2 and suspects-5: lost servers and relays kept a fork open](bug-upkeep-2-suspects-5-lost-servers-keep-a-branch-open.md)
- [A label that only an unlogged token had was not withdrawn](bug-upkeep-3-label-of-an-unlogged-token.md)
- [upkeep-3: after a forced switch, `token list` lacked an old signer's tokens and exited with 0](bug-upkeep-3-lists-after-a-forced-switch.md)
- [A restore on the day of the upgrade refilled a permit](bug-upkeep-4-restore-refills-permit.md)
- [A userspace sender gave up a connection within a second](bug-userspace-sender-gives-up-after-quick-losses.md)
- [vouch-1: no alarm asked for a lost `sign --again`](bug-vouch-1-lost-vouch-raises-no-alarm.md)
- [undo-1 to undo-6: faults in undoing a suspension or a revocation](bug-undo-1-to-6-undoing-a-block.md)
- [`revoke --wait` excused a depot or site that was cut off](bug-whole-1-wait-excuses-a-silent-site.md)
- [A batch's effect was that of its first machine](bug-whole-2-batch-judged-by-first-machine.md)
- [A restart reordered unsealed notes](bug-whole-3-restart-reorders-reasons.md)
- [whole-5: a withdrawn permit reads the roster at a head that holds its withdrawal](bug-whole-5-withdrawn-permit-reads-later-roster.md)
- [A circuit was closed with packets still on it](bug-whole-6-circuit-closed-with-packets-on-it.md)
- [A retry noted a machine twice if it had left meanwhile](bug-whole-8-retry-notes-twice.md)
- [whole-K64: `fleet` called a depot silent that reached only other depots](bug-whole-K64-fleet-misses-a-depot.md)
- [A briefly paused machine took a revoked peer's queued packets](bug-whole-lead-1-paused-machine-answers-revoked-peer.md)
- [`token withdraw --depot` succeeded for a depot that never existed](bug-withdrawal-for-a-mistyped-depot.md)
- [A revocation missed the machines of a lost branch](bug-a-ticket-that-a-lost-branch-spent.md)

## 0.10.1

An entry may cover several finds that have one cause.

| | |
|---|---|
| ballot-1 | [A name skipped its renamed last holder](bug-ballot-1-name-skips-its-renamed-holder.md) |
| ballot-3 | [The plan that made a reinstated machine a relay said that nothing changes](bug-ballot-3-plan-of-a-returning-relay.md) |
| ballot-4 | [A machine that was reinstated before its join had finished never joined](bug-ballot-4-reinstated-before-its-first-start.md) |
| ballot-5 | [A restart with a spent token erased a revoked machine's identity](bug-ballot-5-restart-erases-a-revoked-identity.md) |
| ballot-6 | [A repeated `depot close --yes` revoked machines that were moved in](bug-ballot-6-repeated-closure-revokes-a-moved-machine.md) |
| ballot-7 | [`sign` said "Admitted" for a suspended machine](bug-ballot-7-sign-succeeds-for-a-suspended-machine.md) |
| ballot-9 | [A held change undid a later "That is so already"](bug-ballot-9-held-change-undoes-so-already.md) |
| ballot-10 | [A retag that had timed out undid a later one](bug-ballot-10-earlier-retag-undoes-a-later-one.md) |
| ballot-11 | [`leave` succeeded for a reinstated machine that stayed in](bug-ballot-11-leave-misses-a-reinstatement.md) |
| ballot-12 | [One signer's proposals stopped the tokens of any number of signers](bug-ballot-12-one-proposer-stops-many-tokens.md) |
| ballot-15 | [After a rename, a plan named a machine that it spared](bug-ballot-15-plan-shows-an-old-name.md) |
| ballot-16 | [`approve` exited with 3 and did not say that it had revoked machines](bug-ballot-16-refused-approval-revokes-the-others.md) |
| ballot-17 | [A restart ended an ephemeral pod's suspension](bug-ballot-17-restart-ends-a-suspension.md) |
| ballot-18 | [A reinstatement disarmed the guard of a name](bug-ballot-18-reinstatement-disarms-a-guard.md) |
| chores-2 | [`revoke` did not list the token of a machine that had been moved](bug-chores-2-revoke-hides-a-moved-machines-token.md) |
| chores-4 | [`signer add --votes` gave a cold signer votes](bug-chores-4-cold-signer-is-given-votes.md) |
| chores-5 | [A sheet's garbled owner was logged in silence](bug-chores-5-sheet-garbles-an-owner.md) |
| chores-8 | [A revocation that was sealed as its twin lost its reason and its permit's count](bug-chores-8-twin-loses-the-motive.md) |
| chores-9 | [Before the switch, `--release` held up a stolen signer's removal](bug-chores-9-release-waits-for-the-switch.md) |
| core-1 | [A `suspend` that exited with 0 was undone by an earlier `resume`](bug-core-1-earlier-resume-undoes-a-suspension.md) |
| core-2 | [A `revoke` that exited with 0 was undone by an earlier reinstatement](bug-core-2-earlier-reinstatement-undoes-a-revocation.md) |
| core-3 | [A thief's machine outlived the removal if it had been reinstated](bug-core-3-thiefs-machine-is-reinstated.md) |
| core-4 | [After a fork had healed, one machine's restart suspended a good machine](bug-core-4-restart-revives-a-suspension.md) |
| core-5 | [A machine whose reinstatement was repeated after a restore never came back](bug-core-5-repeated-reinstatement.md) |
| core-6 | [One signer's repeat did not end an overtaken suspension](bug-core-6-repeated-suspension.md) |
| core-7 | [A restored signer's suspension ended with no alarm, if it had suspended that machine before](bug-core-7-suspension-ends-without-an-alarm.md) |
| core-8 | [A rename kept a proposal from a signer that was off](bug-core-8-rename-hides-a-proposal.md) |
| core-9 | [`audit` refused a true log, for good](bug-core-9-audit-refuses-a-true-log.md) |
| core-10 | [A refused reinstatement took effect later](bug-core-10-refused-reinstatement-takes-effect.md) |
| core-11 | [A higher head of a healed branch undid what approvers had done since](bug-core-11-second-heal-repeats-the-first.md) |
| core-12 | [After any reinstatement, a heal revoked a machine that the rival never had](bug-core-12-reinstatement-seems-to-wrap-addresses.md) |
| core-13 | [A machine that the thief resumed during its removal stayed in](bug-core-13-thiefs-resumption-outlives-its-removal.md) |
| core-14 | [The reinstatement of a machine with a reserved address timed out for ever](bug-core-14-reserved-address-hangs.md) |
| core-15 | [The plan of a dismissal named none of the thief's machines](bug-core-15-dismissal-hides-machines.md) |
| core-16 | [A discarded release stopped its signer from revoking](bug-core-16-discarded-release-freezes.md) |
| core-17 | [A signer that was behind left a reinstated machine out of a list, and said that the revocation was spreading](bug-core-17-lagging-signer-skips-a-machine.md) |
| doubts-1 | [After a power cut, an idle machine's head moved backward](bug-doubts-1-idle-head-goes-back.md) |
| doubts-2 | [An overtaken revocation never reached a machine that was off](bug-doubts-2-overtaken-revocation.md) |
| doubts-3 | [An overtaken removal left the thief's machine in, for a machine that was off](bug-doubts-3-overtaken-removal.md) |
| doubts-4 | [A laxer removal let a machine back in that a stricter one had shut out](bug-doubts-4-laxer-removal-wins.md) |
| doubts-5 | [A machine that had jumped past a revocation let the revoked peer in](bug-doubts-5-half-caught-up.md) |
| doubts-6 | [One needed signer that refused a change stopped all sealing](bug-doubts-6-one-refusal-stalls-sealing.md) |
| doubts-7 | [A discarded approval revoked machines](bug-doubts-7-discarded-approval-revokes.md) |
| doubts-8 | [A restored signer used a ticket twice, and a blocked machine was back in](bug-doubts-8-restored-signer-ends-a-revocation.md) |
| doubts-9 | [A restarted signer forgot an unsealed rename, which then ended one of its revocations](bug-doubts-9-forgotten-rename-ends-a-revocation.md) |
| doubts-10 | [A rename kept a thief's tag through the removal](bug-doubts-10-rename-keeps-a-thiefs-tag.md) |
| doubts-11 | [The repeat of a `revoke` that timed out revoked the next holder of a leaver's name](bug-doubts-11-repeat-revokes-a-leavers-successor.md) |
| doubts-12 | [Two agents of 0.9.1 that were off when rules were enforced passed forbidden traffic](bug-doubts-12-old-agents-pass-forbidden-traffic.md) |
| doubts-13 | [A guest network got a laptop's web requests for a reinstated member](bug-doubts-13-guest-network-gets-a-reinstated-members-requests.md) |
| doubts-14 | [A guest network answered the queries that a program sent to a member](bug-doubts-14-guest-network-answers-for-a-members-dns.md) |
| doubts-15 | [Past a reserved range, TCP for the next members left in clear](bug-doubts-15-reserved-range-sends-the-next-member-in-clear.md) |
| doubts-17 | [A signer that was left on 0.9.1 could revoke nobody after step 4](bug-doubts-17-old-signer-cannot-revoke.md) |
| doubts-19 | [A rename broke every forward to that machine](bug-doubts-19-rename-breaks-a-forward.md) |
| doubts-20 | [Reverse look-ups that overlapped got a hash for a name](bug-doubts-20-overlapping-reverse-look-ups-get-a-hash.md) |
| doubts-21 | [A partly refused reinstatement was finished later from another signer's copy](bug-doubts-21-partly-sealed-reinstatement.md) |
| doubts-23 | [A stolen key went on working after its removal was overtaken](bug-doubts-23-stolen-key-outlasts-its-removal.md) |
| drowsy-1 | [A machine that kept stalling never let its only neighbour in](bug-drowsy-1-stalling-machine-never-lets-its-neighbour-in.md) |
| drowsy-3 | [After its relays were suspended and resumed, a site that reaches only relays was out for good](bug-drowsy-3-resumed-relay-is-never-dialled-again.md) |
| filter-3 | [A restart reset allowed connections at a port that both listens and calls](bug-filter-3-restart-resets-a-shared-port.md) |
| filter-5 | [A revoked machine's short name led to it over the LAN](bug-filter-5-revoked-short-name-goes-outside.md) |
| filter-6 | [Without a roster, a member's short name gave another host](bug-filter-6-lost-heads-give-the-lans-answer.md) |
| filter-7 | [A host that asks over TCP lost all names when its first resolver was down](bug-filter-7-dead-resolver-ends-tcp-dns.md) |
| filter-8 | [A narrow firewall on loopback broke the LAN's short names and DNS over TCP](bug-filter-8-firewall-breaks-the-lans-names.md) |
| filter-11 | [256 idle streams stalled every look-up over TCP](bug-filter-11-idle-streams-stall-tcp-dns.md) |
| filter-12 | [The agent denied every name that contained `mesh.internal`](bug-filter-12-agent-hides-the-replicas-names.md) |
| filter-13 | [A member that served DNS to its LAN gave guests the fleet's names](bug-filter-13-forwarder-publishes-the-roster.md) |
| filter-14 | [After a crash, the log said that a server had tried to call its callers](bug-filter-14-log-invents-a-refused-call.md) |
| filter-17 | [On a slow line, containers lost all outside names](bug-filter-17-slow-line-ends-containers-dns.md) |
| filter-19 | [After a recovery, the preview missed machines that lose access](bug-filter-19-preview-misses-unknown-machines.md) |
| filter-20 | [Closed TCP connections pushed a live UDP flow out of the filter](bug-filter-20-closed-connections-push-out-udp.md) |
| history-1 | [`revoke --wait` exited with 0 while a whole site was cut off](bug-history-1-waits-excuse-a-cut-off-site.md) |
| history-2 | [Two sites with one subnet and one router address passed for one](bug-history-2-twin-sites-pass-for-one.md) |
| history-3 | [A shared permit passed its daily limit](bug-history-3-shared-permit-passes-its-limit.md) |
| libs-1 | [A Multipath TCP connection outlived a revocation](bug-libs-1-multipath-connection-outlives-a-revocation.md) |
| libs-2 | [The agent deleted a default route that had one of the three highest metrics](bug-libs-2-agent-deletes-a-default-route.md) |
| libs-3 | [The agent dropped a query that had the option ZONEVERSION](bug-libs-3-query-with-zone-version-is-dropped.md) |
| libs-4 | [On a narrow path that drops ICMP, a command with `--permit` never reached the signer](bug-libs-4-permit-hangs-on-a-narrow-path.md) |
| libs-5 | [In userspace, a spell of loss left connections hanging](bug-libs-5-userspace-upload-hangs-after-loss.md) |
| life-1 | [A permit that two signers had accepted approved its own proposals](bug-life-1-permit-approves-itself.md) |
| life-2 | [`revoke --owner` left one of the owner's machines in, if the signer was behind](bug-life-2-owner-misses-a-machine.md) |
| life-3 | [An ephemeral machine could miss that it is ephemeral, and was revoked while it ran](bug-life-3-machine-misses-that-it-is-ephemeral.md) |
| life-4 | [A small site that got new addresses turned mobile](bug-life-4-small-site-turns-mobile.md) |
| life-8 | [A pod that ended while it was down stayed out, and a revoked one came back](bug-life-8-ended-pod-stays-out.md) |
| life-11 | [A signer that had accepted a permit served no desk and no local read without a quorum](bug-life-11-accepted-permit-needs-a-quorum.md) |
| life-12 | [A suspension that was retried at a second signer counted twice](bug-life-12-suspension-counts-at-each-signer.md) |
| life-13 | [A `--replaces` token ignored what became of its machine](bug-life-13-replacing-token-ignores-changes.md) |
| life-14 | [`meshlock stop` left an ephemeral machine in](bug-life-14-stop-leaves-an-ephemeral-machine-in.md) |
| life-17 | [A desk kept to a signer that was cut off](bug-life-17-desk-keeps-to-a-cut-off-signer.md) |
| limits-1 | [Relays that were a little overloaded answered no call](bug-limits-1-overloaded-relays-answer-nobody.md) |
| limits-2 | [A server that had time for half of its callers answered none](bug-limits-2-overloaded-server-answers-nobody.md) |
| limits-3 | [A reinstatement of over 1,000 machines let in the stolen earlier holder of a name](bug-limits-3-large-reinstatement-picks-the-earlier-holder.md) |
| limits-4 | [A signer forgot all but 64 sealed proposals](bug-limits-4-sealed-proposals-forgotten.md) |
| operator-1 | [A server with a guarded tag could not be let back after a stolen signer's removal](bug-operator-1-cut-off-server-cannot-be-signed-again.md) |
| operator-3 | [The runbook for a lost quorum moved the fleet to a network with no rules](bug-operator-3-new-network-drops-the-rules.md) |
| operator-5 | [`tag --csv` ignored a column "new tags"](bug-operator-5-tag-sheet-ignores-new-tags.md) |
| operator-6 | [`reinstate --dry-run` promised what the command then refused](bug-operator-6-reinstate-plans-what-it-refuses.md) |
| plug-1 | [A retried revocation revoked the successor of a renamed machine](bug-plug-1-retry-revokes-a-renamed-machines-successor.md) |
| plug-2 | [A desk reported the effect `none` for a sealed revocation](bug-plug-2-desk-says-nothing-was-done.md) |
| plug-3 | [A reinstated relay was listed as well, and relayed nothing](bug-plug-3-reinstated-relay-is-listed.md) |
| plug-4 | [A forward to a name failed while the servers were down](bug-plug-4-forward-needs-a-server-for-a-name.md) |
| plug-5 | [In userspace, idle connections died when the peer paused for 145 s](bug-plug-5-userspace-drops-a-paused-peer.md) |
| plug-6 | [One SCTP packet opened all of its sender's SCTP ports](bug-plug-6-star-opens-other-protocols-both-ways.md) |
| plug-7 | [The first rules reset an allowed connection to a container that was opened under 0.9.1](bug-plug-7-first-rules-reset-a-containers-old-connection.md) |
| plug-8 | [A permit fetched tokens that broke a test of the rules](bug-plug-8-permit-fetches-a-token-that-breaks-a-test.md) |
| plug-9 | [The events called a retag's reason that of a revocation](bug-plug-9-note-calls-a-retag-a-revocation.md) |
| plug-10 | [A machine that lost tags by a stolen signer's removal got no event](bug-plug-10-lost-tags-have-no-event.md) |
| plug-11 | [A relay with an end was revoked with no approval](bug-plug-11-relay-ends-with-no-approval.md) |
| plug-13 | [A desk refused a second signer whose certificate came from a CA](bug-plug-13-desk-refuses-a-second-certificate.md) |
| porch-1 | [One lost datagram failed a forwarded look-up](bug-porch-1-one-lost-query-fails-a-look-up.md) |
| porch-2 | [A container's own search list gave another host for a mesh name](bug-porch-2-container-search-list-gives-another-host.md) |
| porch-3 | [After a crash on a guest network, queries for a member left in clear](bug-porch-3-crash-sends-queries-in-clear.md) |
| porch-4 | [One look-up during a move cost the host that network's resolver for good](bug-porch-4-stray-query-costs-a-network-its-resolver.md) |
| porch-5 | [nsupdate failed if a record named a member](bug-porch-5-update-that-names-a-member-fails.md) |
| porch-6 | [A container lost the answers that need TCP if the first resolver refused](bug-porch-6-container-loses-long-answers.md) |
| porch-7 | [With `options timeout:1`, containers gave up before the second resolver was asked](bug-porch-7-container-outwaits-a-dead-resolver.md) |
| porch-9 | [A resolver on the host's own bridge refused its containers every mesh name](bug-porch-9-hosts-resolver-refuses-its-containers.md) |
| porch-11 | [On a guest network, rules that name the uplink lost all outside names](bug-porch-11-guests-firewall-loses-the-networks-names.md) |
| Q106 | [`backup` exited with 2 when the store was deleted under it](bug-Q106-backup-calls-a-lost-table-a-mistyped-path.md) |
| quorum-1 | [The upgrade from 0.10.0 suspended a machine that approvers had kept](bug-quorum-1-upgrade-suspends-a-kept-machine.md) |
| quorum-2 | [One update of a suspected key stopped a leader of 0.10.0](bug-quorum-2-suspect-stops-an-old-leader.md) |
| quorum-3 | [A reinstatement brought back a thief's tag](bug-quorum-3-reinstatement-brings-back-a-thiefs-tag.md) |
| quorum-4 | [An earlier reinstatement undid `revoke --owner` and `depot close`](bug-quorum-4-earlier-reinstatement-undoes-a-closure.md) |
| quorum-6 | [A change after a discard left the discarded revocation in force](bug-quorum-6-change-revives-a-discarded-approval.md) |
| roam-5 | [A handheld kept the last network's NAT64 prefix for ten minutes](bug-roam-5-handheld-keeps-the-last-nat64-prefix.md) |
| roam-7 | [On a carrier in the mesh's range, a handheld kept its peers through changes of network](bug-roam-7-carrier-address-skips-the-survey.md) |
| roam-8 | [In userspace, a connection crawled after one second of loss](bug-roam-8-userspace-transfer-crawls-after-a-blip.md) |
| roam-9 | [A suspended relay went on carrying calls](bug-roam-9-suspended-relay-goes-on-relaying.md) |
| roam-11 | [An unused forward refused its own machine after a reinstatement](bug-roam-11-forward-refuses-a-reinstated-machine.md) |
| stale-1 | [Slow relays kept a handheld behind for minutes, and it never called itself stale](bug-stale-1-slow-relays-keep-a-handheld-behind.md) |
| stale-2 | [An outage of the replicas got a running `--direct` machine suspended as idle](bug-stale-2-outage-suspends-a-direct-machine.md) |
| stale-3 | [A machine that had jumped went by old rules, and reported the new ones](bug-stale-3-jumped-machine-goes-by-old-rules.md) |
| stale-4 | [A machine missed a sleep of up to 10 s, and let a revoked peer in](bug-stale-4-short-sleep.md) |
| stale-5 | [One replica that was cut off kept reinstated machines out for minutes](bug-stale-5-cut-off-replica-keeps-machines-out.md) |
| stale-6 | [After a mass suspension, handhelds missed their resumption for many minutes](bug-stale-6-handheld-waits-for-its-crowd.md) |
| stores-1 | [After the upgrade, `reinstate` accepted a machine that was revoked with the clone alarm](bug-stores-1-upgrade-forgets-a-clone-alarm.md) |
| stores-2 | [An approved revocation that was unsealed at the upgrade was never sealed](bug-stores-2-upgrade-drops-an-approved-revocation.md) |
| stores-3 | [After a plain upgrade, the log reported a lost branch](bug-stores-3-log-reports-a-branch-that-never-was.md) |
| tiller-1 | [An idle pod left although its token could not admit it](bug-tiller-1-idle-pod-leaves-with-a-spent-token.md) |
| tiller-2 | [Repeated tags starved another signer](bug-tiller-2-repeated-tags-starve-another-signer.md) |
| tiller-3 | [A pod that a person revoked after its end joined again](bug-tiller-3-pod-that-a-person-revoked-too-joins-again.md) |
| tiller-4 | [A suspended pod joined again after its term](bug-tiller-4-suspended-pod-joins-again-after-its-term.md) |
| tiller-6 | [A pod with a late network stayed out after its term](bug-tiller-6-pod-with-a-late-network-stays-out.md) |
| upkeep8-1 | [After a recovery, `revoke IDENTITY` succeeded and left the machine in](bug-upkeep8-1-revoke-misses-a-reinstated-machine.md) |
| upkeep8-2 | [After a recovery, an old head had a good machine suspended](bug-upkeep8-2-old-head-suspends-a-reinstated-machine.md) |
| upkeep8-3 | [A heal undid changes that were made after the restore](bug-upkeep8-3-heal-undoes-later-changes.md) |
| upkeep8-4 | [After a recovery, `reinstate` gave back a removed tag, and took a machine that had left](bug-upkeep8-4-reinstate-ignores-lost-blocks.md) |
| upkeep8-5 | [`audit` said that a member had gone, if lost blocks had reinstated it](bug-upkeep8-5-audit-calls-a-member-gone.md) |
| upkeep8-6 | [A node that had heard a release on 0.9.1 panicked at each start](bug-upkeep8-6-stored-release-panics.md) |
| upkeep8-7 | [A recovery hid a thief's resumption from the removal's plan](bug-upkeep8-7-recovery-hides-a-thiefs-resumption.md) |
| upkeep8-8 | [After a recovery, `--owner` denied an owner whose only token was lost](bug-upkeep8-8-owner-of-lost-blocks.md) |
| upkeep8-9 | [`audit` found a machine by a name that it had given up](bug-upkeep8-9-audit-finds-a-name-that-was-given-up.md) |
| upkeep8-10 | [`tag` refused an `unknown` machine](bug-upkeep8-10-unknown-machine-cannot-lose-a-tag.md) |
| upkeep8-11 | [A machine that was revoked while `unknown` could not be reinstated](bug-upkeep8-11-unknown-machine-cannot-be-reinstated.md) |
|  | [A userspace sender waited for good before a window that was 8 bytes short](bug-userspace-sender-waits-for-a-window.md) |
| wild-1 | [No name resolved on an interface that computes no checksums](bug-wild-1-no-name-resolves-without-checksum-offload.md) |
| wild-2 | [Beside wg-quick, mesh names failed and DNS over TCP hung](bug-wild-2-vpn-drops-diverted-answers.md) |
| wild-4 | [Where the host's NAT changed port 53, mesh names left the host](bug-wild-4-redirected-port-leaks-mesh-names.md) |
| wild-5 | [The agent sent the host's other queries from another address](bug-wild-5-forwarded-query-changes-its-source.md) |
| wild-6 | [A container lost all outside names when the host's first resolver refused](bug-wild-6-container-never-gets-the-second-resolver.md) |
| wild-7 | [A traffic class made the agent forward queries to itself](bug-wild-7-traffic-class-loops-queries.md) |
| wild-8 | [A sheet of tokens with a column "Member for" made members with no end](bug-wild-8-token-sheet-ignores-members-ends.md) |
| | [One signer's summonses kept a machine from calling in, and the others ended it](bug-one-signers-summons-keeps-a-machine-from-calling-in.md) |
| Q55 | [Late denials multiplied, and waited behind calls](bug-Q55-late-denials-multiply.md) |
| Q56 | [Q56 A busy server fetched the pages of all its peers for each rotated caller](bug-Q56-busy-server-chases-pages.md) |
| Q59 | [Q59 A machine that was short of processor time held every new peer](bug-Q59-starved-machine-never-ends-its-survey.md) |
| Q93 | [A machine without parents missed some of a run of denials](bug-Q93-orphans-miss-a-run-of-denials.md) |
| Q96 | [A first call took 6 s behind a firewall that drops only WireGuard](bug-Q96-first-call-behind-a-filter-is-late.md) |
| | [A relay with thousands of links opened one request in each round of its loop](bug-busy-relay-opens-one-request-a-round.md) |
| chores-3 | [A replica that had lost blocks was backed up](bug-chores-3-backup-passes-a-short-replica.md) |
| chores-7 | [A repeated sheet replaced the used token of a moved machine](bug-chores-7-sheet-replaces-a-moved-machines-token.md) |
| | [A peer that could not be reached kept every newcomer out](bug-dead-peer-keeps-a-newcomer-out.md) |
| doubts-22 | [doubts-22 Machines that were off during a large move passed nothing until a replica was back](bug-doubts-22-large-move-strands-a-machine.md) |
| drowsy-2 | [Machines that paused together vouched for each other](bug-drowsy-2-sleepers-vouch-for-each-other.md) |
| drowsy-4 | [A machine with a wrong clock stayed stale after the servers' clocks went back](bug-drowsy-4-wrong-clock-stays-stale.md) |
| filter-1 | [In the mode `report`, `fleet` forgot refused calls](bug-filter-1-trial-forgets-refused-calls.md) |
| filter-10 | [A file passed `rules check` and could not be set](bug-filter-10-sound-file-cannot-be-set.md) |
| filter-15 | [The preview hid the largest gain](bug-filter-15-preview-hides-the-largest-gain.md) |
| filter-16 | [A host with no route to its resolver resolved no mesh name](bug-filter-16-names-fail-without-a-route.md) |
| filter-18 | [A broken test kept the rules from going back to `report`](bug-filter-18-broken-test-bars-report.md) |
| filter-4 | [Sound tests ran out of trials](bug-filter-4-sound-tests-run-out-of-trials.md) |
| | [A flood of Calls from one address kept other callers out](bug-flood-of-calls-keeps-callers-out.md) |
| history-5 | [Servers named different signers as the author of one reason](bug-history-5-note-names-the-wrong-signer.md) |
| | [The lab failed every full-size run in which handhelds roam](bug-lab-fails-every-full-shift.md) |
| ledgerman-1 | [A repeated wait passed a suspended depot](bug-ledgerman-1-repeated-wait-passes-a-suspended-depot.md) |
| ledgerman-2 | [A suspension ended a wait with exit 0](bug-ledgerman-2-suspension-ends-a-wait.md) |
| ledgerman-3 | [A pod that reached one replica did not leave at its stop](bug-ledgerman-3-pod-with-one-replica-does-not-leave.md) |
| ledgerman-4 | [A `tag` that was not confirmed ended a proposal](bug-ledgerman-4-declined-tag-ends-a-proposal.md) |
| ledgerman-5 | [An ended proposal made each repeated `tag` end others](bug-ledgerman-5-ended-proposal-ends-others.md) |
| ledgerman-8 | [During the upgrade, a later retag by signers of 0.10.0 is not sealed (open)](bug-ledgerman-8-old-signers-later-retag-is-not-sealed.md) |
| life-10 | [A machine that ran while its site was cut off was suspended early](bug-life-10-machine-that-ran-during-a-cut.md) |
| life-15 | [`list --idle` listed machines that ran seconds ago](bug-life-15-idle-list-has-machines-that-just-ran.md) |
| life-16 | [A signer that was cut off dated a machine at the heal](bug-life-16-last-seen-after-the-machine-died.md) |
| life-7 | [A killed container beside a lasting leaf never ended](bug-life-7-dead-container-beside-a-leaf.md) |
| life-9 | [No idle machine ended once signers ranked the dead ones differently](bug-life-9-signers-rank-idle-machines-differently.md) |
| operator-10 | [A wiped machine was refused its name on the token that was advised](bug-operator-10-wiped-till-is-refused-its-name.md) |
| operator-7 | [`doctor` advised starting the agent on an image](bug-operator-7-doctor-starts-an-image.md) |
| operator-8 | [A new passphrase stopped the signer's next start](bug-operator-8-new-passphrase-stops-the-service.md) |
| operator-9 | [`rename` advised revoking a good machine](bug-operator-9-rename-advises-revoking.md) |
| page-1 to 7 | [The dashboard said other things than the commands](bug-page-1-to-7-dashboard.md) |
| porch-12 | [A lease that equalled the machine's mesh address took the host off the network](bug-porch-12-lease-at-own-address.md) |
| quorum-5 | [An upgraded server forgot a repeated revocation](bug-quorum-5-upgrade-forgets-a-request.md) |
| | [A quick repeat revoked the next holder of a leaver's name](bug-repeat-revokes-a-leavers-successor.md) |
| | [Slow calls turned to links, with no way back](bug-review-slow-calls-turn-to-links.md) |
| | [Three hundred revoked machines took most of their depot's thin line](bug-revoked-crowd-fills-its-line.md) |
| roam-6 | [A handheld whose modem took over first never found that it was mobile](bug-roam-6-handover-leaves-handheld-settled.md) |
| | [Four machines fetched one block at once, and then all stopped](bug-sim-equal-downloads-all-stop.md) |
| | [A handheld did not ask a replica before it let a peer in](bug-sim-later-lead-hides-an-urgent-one.md) |
| | [A slow relay lost its standing links](bug-slow-relay-is-taken-for-dead.md) |
| | [Starved machines dialled all their links again after each long gap](bug-starved-machines-redial-after-each-gap.md) |
| stores-4 | [`fleet` advised a release that ended nothing](bug-stores-4-fleet-advises-a-useless-release.md) |
| stores-5 | [A dismissed old denial lived on in a machine that had been off](bug-stores-5-dismissed-denial-lives-on.md) |
| switchboard-1 | [A call had no last resort while a relay or the callee replied](bug-switchboard-1-no-last-resort-for-a-call.md) |
| switchboard-3 | [switchboard-3 and -4: beyond six relays, some could not ring four depots in ten](bug-switchboard-3-seventh-relay-rings-nobody.md) |
| switchboard-5 | [switchboard-5: a relay that moved had no doors for about 40 s](bug-switchboard-5-moved-relay-waits-for-its-doors.md) |
| tiller-10 | [A refused request took the other signers' shares of a permit](bug-tiller-10-refused-request-keeps-room.md) |
| tiller-5 | [A pod that had missed its suspension left, and joined again](bug-tiller-5-stopped-pod-sheds-a-suspension.md) |
| tiller-7 | [A wait passed while a suspended depot talked to the thief](bug-tiller-7-wait-passes-a-suspended-depot.md) |
| tiller-8 | [A desk held a revocation back while there was no quorum](bug-tiller-8-desk-waits-for-a-quorum.md) |
| tiller-9 | [An earlier proposal undid a repeated retag](bug-tiller-9-proposal-undoes-a-repeated-retag.md) |
| ledgerman-6 | [ledgerman-6 A machine that woke before its network let a revoked caller in](bug-ledgerman-6-old-data-starts-the-survey.md) |
| ledgerman-9 | [ledgerman-9 `revoke --wait` took 4 s beside awake handhelds](bug-ledgerman-9-wait-takes-seconds-beside-handhelds.md) |
| | [An empty answer let restored servers seal a rival block](bug-sim-empty-front-lets-restored-servers-fork.md) |
