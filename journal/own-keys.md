# Keeping new keys from replaced members

## The problem

Release 0.3.0 wrapped a new signing key under each member's own key only if every member told that key at the rotation. Otherwise it warned, and used the vault key that
every `node.toml` has. With one member replaced and another down, `restore` with the replaced member's file opened the new key in a backup. So it did after a restore from before the replacement.

## Options

| Option | Verdict |
|---|---|
| Refuse unless every member answers | A key could run out, or a recovery stall, for one dead member |
| Change the vault key at each replacement | Every `node.toml` would need editing |
| Keep own keys in the log | A restore rolls them back, with the replacement |
| Keep own keys and replacements in `operator.toml` | Chosen. It has the root key already, so it gains no power |

A replacement is written down before it takes effect. A number counts as replaced if either the file or the leader says so, since either may be the older. The heir key,
for nodes that are yet to join, must lie above both: a restored leader's next unused number may be that of a member which has since come and gone.

An older file gains each key when it is first needed, from the member or from its `node.toml`. The call requires that member's certificate. The earlier call believed the
number in the answer, which would have let a broken member plant a key for another.

A feed that has never replaced a member keeps the vault key, which members of every release open.

## A replaced member that a restore brings back

Refusing to rotate until it is replaced again would deadlock: a recovery rotates before anything is signed, and a replacement ends only after a snapshot. So that member
gets no copy and stops, and the command refuses only if the rest are no majority. If it leads, it cannot check the key, so it hands over first.

## Retiring by default

`--retire` was easy to leave out, and a new subscriber then accepted a stolen key. The default costs old receipts, which the new file refuses. No program can tell
one of those from a thief's forgery, so the command keeps the former file, and the same query gives a new receipt under the present key.
