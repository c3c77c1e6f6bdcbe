# A relay stayed ready with an expired certificate high in its chain

- **Found by** review. It was a known issue of 0.4.0.
- **How it showed.** A certificate above the issuer's had expired, and subscribers needed it. The relay only warned.
- **Cause.** The relay took every certificate at that height for a cross-signature, which only old systems need.
- **Fix.** It does so only if its own system trusts a root with that name and key.
- **Test.** `so_is_an_expired_certificate_above_the_issuers` in cli/tests/commands/relay/certificates.rs. The test of a cross-signature beside it now makes the relay's system trust the newer root.
- **Cost.** A relay whose system lacks that root fails `/readyz` for an expired cross-signature, until it is taken out of the file.
