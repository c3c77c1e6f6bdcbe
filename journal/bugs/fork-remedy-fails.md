# The advice for a fork left out a step

**Found by** an independent model tester of the operator's tools. Restoring again with the returned relay running took back the other relays' history, whose head was later, and the feed halted again. Nothing was lost.

**Fix.** The halt's message and the manual say to erase the relays that followed since. The nodes cannot know which of two signed histories the operator wants.

**Test.** The scene `given_up_nodes_return` takes a history back by the manual's steps.

**The halt's own message** still said to erase the relays that had followed the exchange, which include the archive. An independent model tester of upgrades noticed it. It now says to stop them and keep their folders, as the manual does.
