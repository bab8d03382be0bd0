# `fleet` names what only machines hold

**Problem.** G3 says that `fleet` lists the denials that stay unsealed. It listed those of the asked server. A machine that took a denial and came back
after its signer's removal keeps it, and no server will take it, so `fleet` showed only `denial alarm`.

| Option | Why not |
|---|---|
| A new kind of frame, up the tree | Agents of 0.8.0 skip it, so an upgraded machine below an old root would never be heard. |
| The server dials each machine with the alarm | Some machines can only dial out. |
| Add the denials to every report | After a theft the whole fleet can have the alarm. Every poll, including those of `revoke --wait`, would be 17 times as large at the default budget. |

**Chosen.** If a machine reports the alarm, `fleet` sends a second poll, whose nonce asks for revocations. Each comes back in the shape of a report, signed for another purpose,
as the release and the sight already travel. Old agents relay those. Nothing new is sent while no machine has the alarm.

One poll asks the first 256 such machines for 64 revocations each, which is under 2 MB, the backlog at which a link drops reports. Each answer carries the holder's total,
so `fleet` counts the machines that have not named all: those beyond the limits, those of 0.8.0, and those whose answers were lost.

The list is the holder's word, and no proof of the denial. A lying machine can name another as denied, but only under its own name, and nothing acts on the list.

**Tests.** `TestG3FleetNamesTheRevocationsThatOnlyMachinesHold` and `TestG3FleetNamesALeftoverThroughRelaysOfTheOldRelease` run real processes. The two limits were not run at their size.
