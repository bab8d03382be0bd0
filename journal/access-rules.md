# The file of access rules, its tests and its preview

An earlier, shelved design had rules that worked. A review of it on real processes found wrong answers and awkward gaps. This entry records what changed in the port.

## A second tag defeated a test

Tests tried one tag at a time, and were not kept. One signer gave a handheld a second tag, and it reached what a test denied.

| Option | Verdict |
|---|---|
| The commands run the signed tests on the sets of tags that machines have | Needed for a good message, but not enough. Two signers can act at once, an old token can be used later, and a reinstatement or a healed fork can bring tags back. A thief runs no check. |
| Voters run them on every admission and amendment | This was the first plan. Each vote needs the fleet's sets of tags, the log's rules would import the language of access rules, and a state that fails a test would have to be reachable anyway. |
| What a test denies wins over the rules, on every machine | Chosen, with the first. No sequence of updates can defeat a test, and voters know nothing of tests. It costs one more pass when a peer is added: 21 µs for both directions with 1,000 rules (`BenchmarkAccess`). |

The price is that a rule is no longer the last word. So `why` names a test that overrides one, and `rules check` fails until the tags are mended.
A retag is checked only for the pairs that it touches. Otherwise one failing machine would block the retag that mends it.

## The preview was not true

It merged losses by tags alone, so it said that a depot's machines "can no longer call" each other while `same_depot` still let them. It showed no gains and no names.

Each sentence is now an exact claim: each caller that it counts loses or gains those ports of each callee in the stated place. `TestShiftsAgreeWithTryingEveryPair` expands the sentences and compares them with every pair.

The old code compared every class of tags and depot with every other. With 20 sets of tags and rules that name 300 depots, that is 36 million pairs, which is past its cap, so it gave no preview. That is by calculation.
The new code takes each caller's tags and depot, narrows the rules to that caller, and judges separately only the depots that the remaining rules name.

| 40,000 machines, 1,000 rules, 3 cores of a busy host | Time |
|---|---|
| Every rule replaced; 20 sets of tags in 300 depots, all named (`BenchmarkPreview`) | 1.6 s |
| `rules check` as a whole command; nearly all machines untagged (`BenchmarkCommands/40000/access`, median of 3) | 132 ms |
| `tag --dry-run` of 4,000 machines | 405 ms |

A cap on comparisons remains, and the preview says so when it is reached.

## Smaller choices

- **A rule's identity is its name.** A number changes when a rule is inserted above it. An unnamed rule is named by a hash of its content, and `rules show` prints that name, so it survives later edits.
- **Enforcing can go back to reporting,** with approvals. `*` as a source leaves out untagged machines, so no rule could reopen a network that was shut by mistake.
- **`null` is refused.** It read as a missing key, so a program that wrote it for an empty list of depots would have widened a rule to every depot.
- **A mistyped depot is refused in rules and moves, but not in a token.** A token is how a depot begins. Its machines get less access by the slip, and `move` mends it.
- **A removed signer's name stays valid in the file,** and grants nothing. Otherwise a retirement would block the next urgent change of rules.
- **A stale file may change only the mode.** The first version refused the very file that had just been tried, since the trial had changed the version.
- **A server whose tag takes approvals is rebuilt by a rename.** It joins under another name, and one approved amendment gives it the name and the tags. An admission that is a proposal would have needed a second way in.

## Found while porting

- `audit` took a retag for a suspension, and matched a name that a machine had at any time. It now goes by the name and tags at the chosen height.
- A tagged machine that was revoked in lost blocks freed its name for any signer. A ledger that crosses a gap now records such names from its last roster.
- The parser took 575,000 fuzzed files and the decoder 837,000 inputs, with no finding. Of 63 respellings of two files, 51 gave the same result, and 12 that are not valid files were refused.
