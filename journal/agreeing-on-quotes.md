# Members agree on quotes before they sign them

## The problem

No head commits to the quotes or the movers, and members compared only heads. So one member with a faulty build or memory could sign wrong quotes beside the right head, and a lying relay could prove a wrong live result from them.
A test that flips one bit of a member's movers, or of a quote's digest, showed an epoch's quotes signed two ways.

## What is compared

The tree is salted with the head's signature, and that does not exist until the head is recorded.

| Option | Verdict |
|---|---|
| Compare the signed roots in a second round | Not built. It adds a round trip and a commit before any live result |
| Sign the head in memory first, and compare the salted root | Not built. It makes signatures of heads that may never be recorded, and moves 2.3 ms of salting from beside the cut onto the head's path |
| Commit to the quotes in the head | It changes every stored head, and a member that derives nothing yet could build none |
| SHA-256 over every slot's digest | By arithmetic 1 ms for 57,000 symbols, twice |
| **A checksum over every slot's digest, hashed with the statement and its movers** | Chosen. Members are faulty and not hostile, and what is summed is hashes already |

The first checksum multiplied once and rotated. A flip of a word's top bit then equalled one flip in the next slot, which its test found, so it multiplies twice.

The digest is taken again after the signing, from the statement that was signed and the digests that were salted. So a fault between the comparison and the signature shows too.
The salting itself is not compared. A fault there gives a root under which no wrong quote has a path, since every leaf is made from an agreed digest.

## What is recorded

Each report of a head now carries that digest, and the entry that records a head names the quotes that a majority has derived, for each epoch that it covers. No message was added.

| Case | What happens | Not chosen, and why |
|---|---|---|
| A member derives nothing for 50 epochs after a checkpoint | It counts for the head only | Counting it for neither would halt the feed for 5 s whenever one member is down and another restarts |
| The first majority for a head has none for its quotes | The leader waits up to 20 ms for a member that is one epoch behind and derives quotes | Recording at once would leave epochs without quotes whenever a restarted member is the faster one, and those cost a relay several times the bytes |
| A member's own differ from the record | It offers the epoch without quotes, and says so | Stopping, as for a head. Quotes are not stored, so a later build may derive others, and it must still replay this log |
| An entry of 0.5.0, or a head that is taken back | It names no quotes, so none are signed | Members of different releases refuse each other, so no report of 0.5.0 is read |
