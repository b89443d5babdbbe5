# Bug 2544: a host's `openssl.cnf` failed every job with a key

**Found by** a model that tested encryption and builds against their specifications.

**How it showed.** With `RecordPadding = 4096` every connection was dropped as "damaged or altered". So it was with `VerifyMode = Peer`, `Protocol = -TLSv1.3` and `@SECLEVEL=4`.

**Cause.** The context inherited `system_default`.

**Fix.** It resets the options, the padding, the verify mode and the security level, as it already set the version, the suite and the group. Providers, and so FIPS mode, are still the host's.

**Test.** `encryption.settings`, with all four settings.
