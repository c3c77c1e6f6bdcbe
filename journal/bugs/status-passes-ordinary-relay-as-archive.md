# Behind nginx, `status` passed an ordinary relay as the archive

**Found by** an independent model tester of backups. Such a relay deletes trades after 75 minutes.

**Cause.** The survey does not pass a web server, so the checks of the archive were skipped. The trial query then cleared the failed survey.

**Fix.** The checks come after the trial, and ask through the web server.

**Test.** `archive::status_knows_an_ordinary_relay_from_the_archive_behind_a_web_server` in the command's suite.
