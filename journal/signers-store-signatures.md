# Signers store signatures, and never commands

**The problem.** A signer of 0.9.1 stored a `revoke`, a `token withdraw` or an approval that it could not finish, and carried it out on its return.
Whether a stored command still applied depended on whether it came before or after a release, a token or a discard. Only clocks and stamps could say.
Eleven bug pages and five known issues came from that dating: a pause that stops both clocks looks the same before a command as after it.

| Option | Result |
|---|---|
| Date commands by two clocks and the stamps (0.9.1) | 500 lines. It ended later tokens or missed earlier ones, whichever way it was made to err. |
| Store the command, and apply it to all that the signer finds on its return | It ends tokens from after the command, and revokes released machines. Not built. |
| Sign what can be signed while the command runs, and raise an alarm for the rest | Chosen. No rule reads a date. The operator repeats a command that exited with 5, as the manual already asked. |

**When the alarm for a withdrawal ends.** The first idea was any closure of the same depot at a greater height. That is wrong: a lagging signer can
meet a closure from before its command, followed by the leaked token. So a repeat on another signer counts only if a head that a quorum has confirmed
since has no live token of that subject. If a new token is issued before the signer returns, the alarm stays, because the signer cannot tell that token from a missed one.

**A revocation that was signed on an old head** may be void. If a release ended it, the command exits with 3. If only the budget was spent and refilled,
the signer tells the command to ask again, so it signs only for a command that still runs. The signer's list of waiting callers cannot show that, since it outlives them.

## Two more guesses

`permit create` took equal terms within a day for a repeat, and printed the old secret. A request now has a key. Requiring `--request-key` would have broken
the rule that a repeat finishes a command after code 5. So without the flag the command draws a key, and keeps it in the signer's folder only until it has an answer.
`permit withdraw --yes LABEL` no longer refuses a label that was withdrawn before: of the two possible errors, ending a new permit is the safe one.

Tokens expired by the later of their issuer's clock and most signers' clocks, so one fast clock ended that signer's tokens. The issuer already asks a quorum
the time for each request, so its own clock added nothing. Dropping it also removed the refusal to issue on a fast clock.
