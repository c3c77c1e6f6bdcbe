# During an upgrade, 0.2.0's `--resume` repeated a file

An independent model tester of the publishing fixes found it. The new command published a file under an old leader, and the old command's `--resume` published it again.

**Cause.** The new command gives a file a longer name, and only a new leader knows that the two names belong together.

**Fix.** A leader that keeps no trail is an old one, and the run then goes on under the plain name. An empty stream alone no longer settles a resume, since such a run leaves one.

**Test.** `publish::upgrading`, on a mock of that leader, and `a_file_that_went_under_its_plain_name_is_not_repeated_in_its_empty_stream`.

**Left.** A run that began under a new leader, and that the old command resumes once an old node leads again. Neither old program can be changed, so the changelog has publishers upgraded after the nodes.

**Cost.** One more opening, under an old leader only.
