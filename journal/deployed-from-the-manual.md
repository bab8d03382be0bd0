# Deployed from the manual

Tests run the manual's `sh` blocks, but most of them stand in for systemd and share one directory between hosts. So they cannot show that a reader has every step.
To find out, a model with no earlier sight of the project read only the README and `docs/` at 950e928e, and set up a network from them. It read the code afterwards. No person has made this trial.

## What was done

The hosts were 16 Debian 12 containers on one machine, each with its own systemd and network namespace, and with the package from `packaging/build`. They were three replicas and three replacements, four signers, two relays,
and two depots of two machines. One depot was behind the kernel's NAT. Files were copied directly, in place of `scp`.

The reader issued tokens, joined machines, revoked with `--wait`, called the API with curl, set tags and access rules, and resolved DNS names. It restored a signer's backup in place and on a new host, audited the log,
and followed the runbook for a hijacked coordinator. Traffic through the NAT went direct, and went through a relay when UDP was blocked. All of that worked without reading the code, but not always as written.

It did not try an upgrade, the other runbooks, expiry, cold signers, the dashboard, an HTTP proxy, systemd-resolved or the TPM recipe.

## What the manual got wrong

Each of these is now corrected.

| The manual | What happened |
|---|---|
| "Open a depot" ran `join` without starting the service. | `join` started its own agent, which no boot would restart. The service then failed, because the directory was in use. |
| The API's page began with `signer run --api`. | That fails while the service runs, and no page showed a `config.json`. |
| It said to run `doctor` once the servers had started. | For the first seconds, `doctor` reports two failures and mentions `recover`. |
| The runbook for a hijacked coordinator used `genesis` on new hosts. | No step copied it there. No step shut down the old replicas either. |
| "Any signer can revoke any machine." | Revoking a relay only makes a proposal. The runbook for a stolen machine did not mention that case. |
| A repeated `Idempotency-Key` "returns the same token". | The ID was the same, but the text differed. |
| The `names` line of `status` "says whether anything is left to do". | It goes on asking for a line in `resolv.conf` after that line is there. |
| Several examples saved tokens and permits with `>`. | Every local user could read those files. |
| After `join`, programs can use `meshlock0`. | The first containers lacked `CAP_NET_ADMIN`, so the agent chose userspace mode. |

The hardest reading was the table of known issues, the design pages on dissemination and recovery, and the commands' help. Those used pronouns for nouns, and terms that no page had defined. The marked passages were rewritten or cut.
`docs/*.md` went from 26,000 words to 23,800, which misses the aim of 22,000. Most of what remains is steps, limits and formats.

## The slow first start

A prepared image's first start took 34, 34, 9, 0.1 and 10 s to become ready, in five tries on one host behind NAT. In the first try its admission was sealed within a second.

Neither the NAT nor the host's load was the cause. The depot listed earlier, dead copies at the same address, and a replica named those as the newcomer's parents. With no roster, the newcomer could not tell who had answered, so it followed itself.

| Simulated time to join | One host | Three hosts, all given new images at once |
|---|---|---|
| Before | up to 10.8 s | not recorded; two hosts took up to 12.7 s |
| A newcomer refuses a parent that already follows it | 0.2 s | up to 11.7 s, in a ring of three |
| It also asks the replica for its page after a second, and then checks its parents again | 0.2 s | up to 1.2 s |

That request for a page existed, but a replica offered none unless the roster was large. On real processes behind the kernel's NAT, the third to sixth copies took 10.6 to 18.7 s before, and all eight take under 0.3 s now.
A newcomer in a crowd does not ask for its page, so a ring of three can still delay it.

## The program's messages

`join`, `status`, `doctor` and the log now warn when the agent has fallen back to userspace mode. An agent that may not open `/dev/net/tun` no longer blames `CAP_NET_ADMIN`.

The proposal of `relay add` still shows approvers the machine's identity, but not its name.
