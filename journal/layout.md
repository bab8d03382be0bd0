# The layout and size of the code

**Problem.** A review of 0.8.0 found a sound core inside a few types that could reach everything. `Signer` had 441 methods, and every one could read both private keys. The commands held the workflows. The aim for 0.9.0 was one job for each package, no more than 0.8.0's 75,600 lines, and half of its 151 tuned intervals.

**Result.** The signer is split and the workflows have moved. Both numeric aims are missed by far: the product grew by 47%, and the intervals fell by 7%. The feed, the agent and the tunnel are larger types than before.

## Figures

| | 0.8.0 (b6345513) | 9c48ccc6 |
|---|--:|--:|
| Lines of the product | 75,631 | 111,363 |
| of which `core` / `edge` / `protocol` | 8,941 / 13,525 / 14,396 | 15,342 / 17,949 / 26,211 |
| and `role` / `operator` / `migrate` | 20,935 / 17,817 / 0 | 25,545 / 25,428 / 871 |
| Lines of the lab | 15,031 | 17,442 |
| Lines of the simulation | 4,777 | 5,359 |
| Intervals in `feed` and the packages split from it | 58 | 53 |
| Intervals in `relay`, now `overlay` | 42 | 38 |
| Intervals in `agent` and `agent/gate` | 51 | 49 |
| Those three together | 151 | 140 |
| Intervals in the whole product | 318 | 360 |
| Side effects in `if` headers | 378 | 3 |

| Type: methods / fields | 0.8.0 | 9c48ccc6 |
|---|--:|--:|
| `signer.Signer` | 441 / 51 | 84 / 32 |
| `approve.Approver` | | 129 / 13 |
| `admit.Book` | | 73 / 6 |
| `vote.Sealer` | | 66 / 14 |
| `revoke.Revoker` | | 27 / 5 |
| `feed.Feed` | 303 / 104 | 318 / 100 |
| `feed.peer` | 9 / 124 | 6 / 77 |
| `cli.app` | 240 / 12 | 253 / 13 |
| `agent.Agent` | 117 / 47 | 144 / 49 |
| `tunnel.Tunnel` | 86 / 42 | 110 / 48 |
| `ledger.Ledger` | 64 / 11 | 104 / 25 |

**Method.** Both columns are counted in the same way, from Go files other than `_test.go`.

- Lines include comments and blank lines. The lab is `internal/lab` and `cmd/meshlab`, the simulation is `internal/sim`, and the product is the rest of `internal` and `cmd`.
- An interval is a named constant of type `time.Duration`. That gives exactly the review's 58, 42 and 51. The packages split from `feed` are `broadcast`, `fetch`, `monitor`, `neighbour`, `poll` and `wave`. The new features beside them (`attest`, `circuit`, `exchange`, `meet` and `summons`) have 23 more, which the 140 leaves out.
- A type's size includes the project's types that it embeds. That gives the review's figures for `Signer`, `app` and `Tunnel`. The review has slightly less for `Feed` (298 methods), `peer` (123 fields) and `Agent` (112 and 40).
- A side effect is any statement in an `if` header but a declaration, or a call whose result is assigned and then tested. A store into a field counts too, unless it comes with an error that is tested. The review has 386 and does not give its method; none of the patterns that we tried gives that number.

## The signer

`keys` alone holds the private keys, with one method for each kind of statement. The voter of `core/sealing`, which `keys` makes, still has the sealing key. `vote`, `revoke` and `approve` decide, and each is handed only the methods that it needs. They share `view`, `mail`, `clock` and `outbox`. Package `signer` went from 8,831 lines to 1,501, and only joins the parts.

Choices:

- **Forwarding methods.** `Signer` could have returned its parts to the daemon. But the parts also export the hooks that follow each head, which no command should call. So `commands.go` forwards the operator's commands, and no caller changed.
- **Approved denials are sealed by `approve`.** They were in one file with the single-signer ones. Keeping them together would have made `revoke` and `approve` need each other's state. One function now passes each way.
- **The tests stay in package `signer`,** since each runs whole signers. Two methods are exported only for them: `Clock.Rewind` and `Approver.Held`.

The boundaries cost 880 lines, in configuration, imports and comments.

**How we know that nothing changed.** The simulation digests every delivery with its time and bytes. The signer's tests make 643 worlds under `-short`, and 642 had the same digest before and after the split. The other, in `TestAJoinNeedsTheTokenAndTheMachinesOwnKey`, also differs between runs of the old code.

**What went wrong.** One mutant matched a line that the move had changed, and failed to apply until the next landing. Its path had been updated, but `TestEachMutantApplies` had not been run.

## The rest

- **Workflows.** Proposing, approving, discarding, withdrawing tokens and permits, listing tokens, closing a depot and disabling the lock moved from `cli` to `service`. That took only about 490 lines from `cli`, most of which is flags, help, files and printing.
- **Cases from outside.** Seven Python modules each had a copy of how a case is isolated and judged, or of how nodes are started and hindered. They now rest on `e2e/outside/harness.py`. Six network layouts remain, each with its own words for a command. One layout would have changed the networks on which some 350 fault tests run.
- **Dead code.** We had guessed that much could be deleted. `deadcode` found nothing with tests, and two functions without. A search for methods that nothing names and fields that nothing reads found a few more. Together that is about 40 lines. The search for repeated lines found imports and declarations, and two short pairs that are not worth a function.
- **Old releases.** Every mention of 0.7.0 or older in the product is about stored data or a number that may not be used again. The built program imports no test fake.

## Left

- Fewer lines and intervals take the removal of mechanisms, which changes behaviour. Tidying cannot get there.
- The parts of `feed`, `overlay`, `agent`, `replica` and `signer/startup` still embed their parent's state within their package.
- `cli` still has the sequences of `export`, `tag`, `recover`, `sign --again`, `why` and `token create --csv`, mixed with their questions and files.
- A few readers of old data are outside `migrate`: two decoders in `core/exclusion`, which fill private fields, and the checks for a store of 0.7.0 in `edge/kv`.
