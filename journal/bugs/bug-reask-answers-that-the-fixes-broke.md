# reask-1, -3, -4, -8 and -9: answers that other fixes broke or left wrong

- **Found by:** trying the fixes on real processes. The scripts in `e2e/outside/reask` are the only tests of those in the table.

| Find | Showed as | Cause | Fix |
|---|---|---|---|
| 1 | `audit --machine KEY` passed a key that was not in force. | The shared resolver leads from any key to its machine. | It exits with 4. |
| 4 | `fleet --cached` called a running fleet silent. | A poll that never left outdated the answers. | Only a poll that was sent does, once its direct calls have ended. |
| 8 | `log --machine` hid the gap in which a machine had joined and gone. | The check for mistyped names ignored lost blocks. | It refuses only if no machine joined in lost blocks. |
| 9 | `token list --all` passed for whole after a recovery. | It looked for lost admissions only behind a known token. | It always looks. |

**reask-3.** `list --token LABEL` listed nothing beside a running signer of 0.9.0, which does not know upkeep-1's question. The command now asks the old question instead, and prints that list.
The old signer cannot say whether the list is whole, so the command says that and still exits with 5. `TestAListByLabelFromAnOldSignerIsGivenAsIncomplete` shows it.
