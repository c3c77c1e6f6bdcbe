# A node that cannot trust its disk

Since extended to [a clean restart while another node is dead](slow-and-far-members.md), and to [nodes that are all old copies](agreeing-on-heads.md).

## The problem

Raft is safe only if nodes remember. A trade is acknowledged on A and B while C is cut off; A stops; B returns with
an empty disk or last night's copy. B and C elect a leader that never saw the trade, and sign its epoch again. An
empty disk can be noticed. An old one cannot, so whatever is done must be done at every start.

## Options

| Option | Verdict |
|---|---|
| Trust the disk | Loses the trade above. With recovery switched off, 7 of the 13 disk tests failed |
| Commit a boot id through a leader, and nothing else | Needs a leader, so a restart of all nodes never ends |
| Ask a majority of the others for their logs | The model finds a lost commit: the one left out is the leader, about to count the asker's forgotten copy |
| Ask all the others, once | The starting design. The model finds a lost commit, below |
| **Ask all the others twice, or commit a boot id, whichever works first** | Kept |

Both ways end in the same thing, a floor, so the rest of the node has one path. Raft is not even constructed until
the floor is known. The floor's ballot is then written into Raft's own vote file, and its log position is a single
check in front of the vote requests. openraft itself is unchanged.

## One round was not enough

Writing the argument down, the step "the leader still has the entry when it is asked" had no support, since the
answers are not simultaneous. With five nodes:

1. L sends an entry to X, and it is in flight to Y. X acknowledges it and is wiped.
2. X asks Y, Z and W. None has it.
3. Y gets it, and L commits on L, X and Y.
4. L is wiped, and X asks L. Its floor is empty, and X, Z and W can elect Z.

Only two of five disks were lost. Two rounds with the same boot ids rule this out, and cost one more round trip.

## The model was too big twice

| Model | States, for 5 nodes, 2 ballots and 1 restart |
|---|---|
| Every order of answers, with nodes sorted to remove symmetry | 12,959,653, in over a minute |
| All answers but one at the same instant; dead ballots' votes dropped | 1,192,462 |
| An old disk always has the lowest ballot that its log allows | 843,770 |

The case above needs two restarts. With two ballots that still ran out of 20 GB after 15 minutes, for both the right
rule and the wrong one. The way out was a stronger invariant and not a faster search: in every state, ask whether
one more election *could* choose a node that lacks a commit. That needs a ballot fewer. The one-round rule then failed
in under 25 s, and the two-round rule held in 2,467,191 states. Five nodes with three restarts is still out of
reach at 16 GB.

## Replacing a member broke the survey

The survey asked all *voters* of the newest membership. Going through the argument for a replacement showed that this is not enough: a forgotten
vote or entry matters to whoever can still use it, and for a moment that includes nodes that are not voters. The model, given the joint membership, agreed, and
then broke the first repair too. The causes below are reasoned, and not read from its traces.

| Survey | Result, for three nodes and a fourth that replaces one |
|---|---|
| Asks the voters, as it did | Loses a commit with 2 ballots and 1 restart. The old member can still campaign under the joint membership |
| Also the learner, and the old member until its removal is committed | Loses one with 1 ballot and 2 restarts. An old leader goes on committing for a moment after its removal |
| **Also whoever wrote the newest entry** | Holds in 17,235,357 and 29,991,842 states |

The learner's case comes from the argument alone: it needs more ballots and restarts than the model can explore.
The last rule also failed once, on a trace in which the survey knew of a commit that none of its answers showed. That was the model's mistake, but it fixed a detail of the
code: the evidence that a removal is committed, a snapshot, must come from the *first* round.

Always asking the old member would be simpler, and useless, since it is usually replaced for being dead. `members replace` now returns only once the
new node has such a snapshot. The price is that while a replacement is unfinished, a restart of all nodes needs both ends of it, or `--vouch`.

### On real nodes

`replacement.rs` stages the old leader's case. The test cuts links as the nodes log each membership, since no sleep could hit those moments:

1. L is replacing itself with N. B is cut off once it knows of the learner, and N once it has logged L's removal, before it can confirm that.
2. L sends trades and seals to A alone, which confirms them and is wiped.
3. A asks B and N, all the voters of the newest membership.
4. L reaches B, counts A's forgotten copy, commits and signs. A and N reach each other.

With the survey asking only the voters, A and N signed L's epochs a second time in 6 runs of 6. As built, A waits for L. The removal is not yet in a snapshot
here, so the rule about the newest entry's writer, and the learner's, still rest on the model and a unit test.

The test also showed that a replaced leader may never hear of its successor, and that a repeated `members replace` could then choose it and fail.
The operator now passes over a leader that is no member.

The test later failed now and then on a busy machine, never by a broken promise. Stopping the whole process for 400 ms at chosen moments found three causes.

| A stall | What followed | Cure |
|---|---|---|
| In step 2 | A missed L's heartbeats and was elected by B, to whom it still had a link. Pausing L there failed 6 runs of 6 | B and N are cut off from A too, and nobody campaigns before the cuts. 0 of 6 |
| In the 20 ms after N's cut | L's lease ended before its next seal, so it had nothing to sign | That attempt still checks every promise, and the scene is staged again, three times at most |
| During `members replace` | It gave up at an election or a lapsed lease, and told the operator to repeat it | The product's fault. It now repeats the order itself for 10 s |

Afterwards it passed 100 runs of 100, stopped for 200 to 400 ms about once a second.

### A member that outlived its configuration

The audit wiped a member after both others in its `node.toml` had been replaced and stopped. It had nobody to ask and waited for ever, while the leader's
appends, which name no address, were refused. Writing the membership into `node.toml` would not survive a restore of that file. So a leader introduces
the members to each other once a second.

## Known losses are counted

The survey assumes that only a minority has lost anything. If two of three disks are empty, the third may simply be
the one that was cut off, and carrying on from it is a guess. A node therefore records that it found its disk empty or
damaged, before it repairs anything, and a survey that meets a majority of such nodes waits for an operator.

That needs a torn tail told from damage: the first follows any power cut and must heal unattended, and the second must
stop a lone node. "A bad record with nothing valid after it is torn" was the first idea. It takes a flipped bit in the
last record, which may be a signed epoch's seal, for a tear. An 8-byte mark after each fsync settles it with no
further fsync.

## Would the tests notice?

Each rule was removed in turn.

| Removed | Failed |
|---|---|
| The floor's check on vote requests | 2 tests, both with "epochs were signed" |
| All recovery | 7 |
| The majority clock | 1 |
| Waiting for the signature before acknowledging | 3 |

For the first row those tests were given a further step. When the node with the only copy came back it could win the
election by luck, so now it first comes back able to answer and unable to lead.

## The price

With three nodes, one down and another restarting halts the feed until the first returns or an operator vouches.
Five nodes do not have that gap, because three others can commit a boot id.
