# reask-1, -3, -4, -8 and -9: answers that other fixes broke or left wrong

- **Found by:** trying the fixes on real processes. The scripts in `e2e/outside/reask` are their only tests.

| Find | Showed as | Cause | Fix |
|---|---|---|---|
| 1 | `audit --machine KEY` passed a key that was not in force. | The shared resolver leads from any key to its machine. | It exits with 4. |
| 4 | `fleet --cached` called a running fleet silent. | A poll that never left outdated the answers. | Only a poll that was sent does, once its direct calls have ended. |
| 8 | `log --machine` hid the gap in which a machine had joined and gone. | The check for mistyped names ignored lost blocks. | It refuses only if no machine joined in lost blocks. |
| 9 | `token list --all` passed for whole after a recovery. | It looked for lost admissions only behind a known token. | It always looks. |

**reask-3 stays open.** `list --token LABEL` exits with 5 beside a running signer of 0.9.0, until that is restarted. The old signer's answer is upkeep-1's wrong one.
