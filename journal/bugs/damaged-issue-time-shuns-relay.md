# One damaged digit made a relay a stranger for good

- **Found by** a model that read the small files which the audit was to damage. It was not run on real processes.
- **Cause.** `issued.txt` had no checksum. A time that damage had raised outranked the relay's credentials, and any that were issued later.
- **Fix.** Each line has a CRC-32, and one that fails it is dropped, as if that disk were new.
- **Test.** `a_damaged_time_is_forgotten` in feed/src/issues.rs. The audit now damages that file.
- **Cost.** None. No release has the file.
