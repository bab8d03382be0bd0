# An operator's tasks, done from the manual

A trial of 0.9.1 as a logistics firm would use it found seven of its fifteen tasks impossible. This trial repeats those tasks on 0.10.0 with only the README, the rewritten manual and the program's help, to learn whether the features and the pages together are enough. The verdicts are model-labelled.

## Method

Each host was a network, mount and host-name namespace on one bridge, with no NAT or added delay. The network had 3 replicas, 4 signers, 2 relays and about a dozen other machines, all real processes of commit ff1dfcea. A script started the roles in place of systemd, so the units and `dpkg -i` were not tried. Each task was done once.

## The tasks

| Task | 0.9.1 | 0.10.0 | What happened | What the manual lacked |
|---|---|---|---|---|
| Found a network | Done | Done | Deployment's `meshlock` commands worked unchanged. | It revokes `laptop1`, which later pages use. `status --wait` does not wait for a quorum. |
| Imaged batch | Done | Done | A copy joined at its start under its host's name, with a token from a permit. | |
| Handhelds reach one server | Impossible | Done | `fleet` showed the call to port 22 that the rules would refuse. Once they were enforced, 443 answered and 22 was reset. | The example's test forbids `admin` on a handheld. Untagged machines can call nothing. |
| Server by name | Impossible | Done | Short and full names resolved, and a suspended machine's did not. | |
| Depot printer | Awkward | Not built | | |
| Quarantine for an hour | Impossible | Done | All 4 machines confirmed within 1.1 s. The next call after `resume` passed. | |
| Undo a mass revocation | Impossible | Done | Two machines returned untouched, with their addresses and tags. | |
| Contractor for a day | Impossible | Done | A membership of 20 s was revoked in the second that it ended. | |
| Dead machines | Awkward | Done | A killed container with a limit of 1 minute was suspended after 98 s. `--replaces` kept a name, depot and tag. | |
| Company sign-on | Impossible | Not built | `--owner` records an owner. | |
| Containers | Awkward | Done | The image's entry point ran in a chroot as its own user, called and served, and left when it was stopped. | The pod's name, and that its token needs a tag |
| Automation | Awkward | Done | The calls of the API's page worked, also a revocation at a second signer. Events were read, but not followed. A desk with only a permit listed, suspended and resumed. | `permit accept --yes` needs the key. Where the package takes `--api`. |
| SIEM | Half done | Done | The callee logged the caller and the rule. A call with a bad secret left a line in the signer's log. | |
| Keys in hardware | Impossible | Not built | | |
| Upgrade | Done | Done | See below. | A signer takes 10 s to hear of an upgrade. A reinstated old agent fails `revoke --wait`. |
| Auditor | Half done | Done | `audit --at` gave a past member's voucher and tags, and the version of the rules. | |
| Stolen signer | | Done | One machine was kept, and two were shut out. One that was vouched for again answered within 1 s. | |
| Backup and restore | | Done | A signer moved to a new host and issued a token. Three replicas with erased data caught up. | The new host needs the passphrase. |

Closing a depot, a cold signer's approval by file and replacing a replica also worked as written. The manual now has what the last column lists.

## The upgrade

A network of the released 0.9.1 was upgraded node by node under a TCP echo and ten pings a second. While the servers and both ends restarted, the connection survived with a longest pause of 0.86 s, and 7 of 570 pings were lost. Through the switch and the end of support for old agents, none of 459 was lost. Old agents joined and rotated before and after the switch, and revocations were confirmed at each stage.

In a second network, all seven servers went to 0.10.0, back to 0.9.1, and then through the switch. A token and a revocation that 0.10.0 had made held under 0.9.1.

One attempt at the switch came a second after the last server's upgrade, and was refused. That looked like a fault, but the signer had not yet heard the others. The agents were therefore upgraded before the switch, which did no harm. `doctor` went on advising to upgrade the servers after it had said that all were upgraded, and its advice was reworded.

## Building

- `packaging/build` made all nine files, and their checksums matched. The amd64 package's binary ran. The other architectures were not run.
- The image's digests matched its blobs. No container runtime loaded it.
- `go install ./cmd/meshlock` worked in a fresh clone.
- The README's two commands passed in a fresh clone, without root, on two cores of a busy host and with an empty build cache. The demo took 128 s, of which 7 s was not compiling. The short tests took 298 s.

The package holds the manual's pages, but not `alerts.yml`, the changelog or the dashboard's picture, to which they link.
