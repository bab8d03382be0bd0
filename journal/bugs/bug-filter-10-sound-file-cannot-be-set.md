# A file passed `rules check` and could not be set

**Found by** the report `filter`, on real processes.

**How it showed.** 1,000 tags with twelve granters passed the check, and `rules set` said only that the settings were over a cap.

**Cause.** Tags lie in the settings, whose size the check did not count.

**Fix.** The check names the line of the first tag that does not fit. Without a signer's directory it still cannot tell.

**Test.** `TestTagsThatTheSettingsCannotHoldAreRefusedWithALine` and `access/sound-file-cannot-be-set`.
