# The page called an `ON CHANGE` result fresh 30 s after every relay had died

- **Found by** a model tester of the page in Chromium.
- **How it showed.** With `EVERY 30s` it showed "Fresh, proven unchanged" for a whole step.
- **Cause.** It waited for a `stale` event, and never looked at the age of the newest proof.
- **Fix.** It checks that age at each frame.
- **Test.** `an unchanged result is fresh only while its newest proof is` in js/test/page.test.js.
- **Cost.** None.
