# `restore` failed where `data` is a link

**Found by** independent testing of the fixes to restores, by a model.

**Showed as** exit 2 when the link's volume was lost, and a service that could not read its store after root had restored it.

**Cause.** A link was always refilled in place, with files of whoever ran the command. The service's `chown -P` follows no link.

**Fix.** A link that leads nowhere is moved aside like a folder. Root gives the files that it copies to the folder's owner.

**Tests.** `TestAStoreWhoseVolumeIsLostIsRestored`, and `TestFilesBehindALinkAreThoseOfTheFoldersOwner`, which shows the bug only as root. Script: `restores/restore-where-data-is-a-link`.
