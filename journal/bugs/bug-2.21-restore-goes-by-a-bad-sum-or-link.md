# 2.21: `restore` replaced sound keys, and followed a link as root

**Found by** reading the fixes to restores, by a model.

| Showed as | Cause | Fix |
|---|---|---|
| With a damaged `keys.sum`, or one from before a passphrase was changed by 0.7.0, `restore` took the backup's keys and so its old passphrase. | A wrong sum was taken for wrong keys. | Keys that look whole are replaced only if they are a damaged copy of the backup's: they share its salt or its last bytes. Otherwise it wants the passphrase. |
| Damaged keys with no sum passed `backup`, and `restore` kept them. | Only their form was checked. | `backup` opens them with the service's passphrase, or asks on a terminal. `restore` compares them with the backup's. |
| Root's `restore` moved aside every file of any folder that `data` was linked to. | The service's user can set that link. | In another user's directory, the link must lead to that user's folder. It is opened once, and used through that handle. No draft of a file is written through a link. |

**Left.** Keys that no release with `keys.sum` has opened, in a `backup` with no passphrase and no terminal, are still checked only by form. Nothing else can be checked, and a refusal would break what 0.7.0's manual says.
A process of the service's user that runs during root's `restore` could swap its scratch folder for a link, and have the backup's files created elsewhere.

**Tests.** `TestNoSumMakesRestoreReplaceSoundKeys`, `TestDamagedKeysWithNoSumAreFound`, `TestNobodyFollowsAnotherUsersLinkToAFolderThatIsNotTheirs`.
