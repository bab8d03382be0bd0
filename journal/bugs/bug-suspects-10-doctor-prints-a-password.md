# suspects-10: `doctor` printed part of a proxy's password

**Found by** the report suspects-10.

**Cause.** An unescaped `#`, `/` or `?` ends a URL's host, so part of the password was taken for the proxy's name, looked up and quoted. A setting that did not parse at all was ignored without a word.

**Fix.** Such a setting is not used. A dial goes directly, and if that fails, the error says how to escape a password and quotes nothing. It costs nothing.

**Tests.** `TestADialTakesTheProxyOrTheDirectWayAndNamesWhatFailed`; `monitoring/doctor-prints-part-of-a-proxys-password`.
