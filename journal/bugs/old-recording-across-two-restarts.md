# `verify` refused an honest recording of 0.3.0 across two restarts

- **Found by** a model that read the manual against the promises. An independent model tester showed that the missing stint can be searched for.
- **How it showed.** "The proof is of another history", at the first result after the second restart.
- **Cause.** That release never asked for the stints between two proofs, so nothing in the file links them.
- **Fix.** A stint is two epochs and a hash. `verify` tries the epochs, and hands the verifier what it finds as a relay would, so the search is not trusted. It starts only once a signature has verified, and uses the stints that other queries have shown.
- **Test.** `an_old_recording_across_two_restarts_verifies`, on a stored file, and `it_finds_any_one_or_two_stints`.
- **Left.** The tries grow with the square of the time for each missing stint. One is searched for with up to 2^28 tries, likeliest first, and two within 256 epochs. Beyond that the file looks like one across a rollback, and three are an expected failure in session/src/recording/search.rs.
- **Cost.** A file that fails in this way can take that long to fail.
