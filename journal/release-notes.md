# The notes of releases 0.1.0 to 0.5.0

These are the whole notes of each release, with what it fixed, slowed down and changed for programs. [Upgrading](../docs/upgrading.md) has the steps to follow today.

## 0.5.0

This release only fixes bugs. Its programs from commit 3406a7ba print the version 0.4.0.

### Upgrading from 0.4.0

Trading and subscribers need not stop if you keep this order, and all stored data carries over.

1. Upgrade subscribers and `serve`, after reading the first table below.
2. Upgrade every relay and the archive, and then the operator's command.
3. Give each member and own relay room for the longest time that the archive may be down, since they now keep what it lacks. Upgrade the members one at a time, starting while the archive runs, and all of them before any recovery. First make sure that each member can reach half of the listed relays at their addresses, since an upgraded leader [acknowledges only what relays have stored](../docs/exchange.md#what-an-acknowledgement-waits-for). Afterwards, add a second relay of your own with `relays issue --own` if you have only the archive. If you have declined an archive that `init` named, run `archive decline` again. If the archive's address begins with `tls://`, make a backup, which tells the members so.
4. Upgrade `publish` and the libraries that publish, after reading the second table. Do so before you next replace a member, since an earlier publisher goes on believing a replaced one. Programs that amend are the exception: upgrade those during step 3, just before the leader.
5. Install the probe's new alert rules, and allow the probe 6 open files for each subscription. If `serve` is behind nginx, add the manual's [new lines](../docs/serve.md#who-may-ask).

| Subscribers | Change | What to do |
|---|---|---|
| Every client | A query of the past, and a resume, wait until the exchange has confirmed which history holds. So they wait while it is down | To read the past in an outage, pass `--unconfirmed`, or `unconfirmed` in a library |
| Clients of 0.3.0 | Relays refuse them on nearly every feed, since they could mix two histories across any start of the exchange, including its first | Upgrade them |
| Every client | `rewritten` can come with no result after it, as for an interval that has had its last | |
| Every client | The relays of `feed.toml` remain a last resort after a signed list has removed them | Hand out a new `feed.toml` if a removed relay must never see queries |
| `DURING … EVERY` | It turns `stale` and gets `caught_up`. `--from`, `start` and `from` choose its first part, and are refused with a recording | Leave the start out to get every part |
| `watch` into a pipe | With `--after` or `--from` it can first print a `started` event, which ends any line that a killed run left torn | Skip events that you do not need, and lines that are not JSON |
| `watch`, `query` and `serve` | The time that a result is likely to wait in a pipe or a socket counts towards its age | Read results as they come |
| A cursor's file in Rust, Python or a terminal | It is synced between any two results of one query, so that a power cut repeats at most one of each | To replay faster than the disk takes syncs, store the place with your data, or write to a file |
| A cursor of 0.1.0 | One with a `SELECT *` is refused by every client, since it would repeat that window. In Rust, `Cursor::resume` and `CursorFile::open` fail | Add the `size` that the message asks for |
| `watch --after` | An epoch between two results stands for the earlier, and a time is refused. Python and JavaScript refuse a cursor whose place for a `SELECT *` comes only from `--after` | |
| `watch --cursor >> FILE` | If the file is truncated, it goes on from a copy in the same folder, or else stops. Plain lines can have `history=` | With logrotate, use `delaycompress` |
| Python's `subscribe` | With `ON CHANGE` it raises `SubscriptionStale` after 10 s of an outage | Catch that, and iterate again |
| Rust | `Options` has the field `unconfirmed`. `Place::on` and `Cursor::place_before` are gone | Use `Cursor::place_after_kept` |
| `verify` | It refuses an interval's parts unless the file shows that they are of one history | Record the interval again |
| `serve` | Over plain HTTP to another machine it refuses a browser's address bar. It refuses CSV with a column named `fresh` or `end_ns`, and a result that needs a quarter of its memory | Use TLS, another name, or a shorter window |

| Publishers and operators | Change | What to do |
|---|---|---|
| `amend`, also in Python and Rust | Every row needs its trade's time, since a rollback can give its `seq` to another trade | Add the column `was_time_ns`, which is the `time_ns` of the trade's acknowledgement. In a Python tuple it is the ninth field |
| `amend` | It refuses to repeat a correction that has no `id` and has been undone since | Remove the row, or give it an `id` to make the change again |
| `publish` | It needs `--stream` | Name each day or batch, and keep that name on a retry. To continue a run that had no name, give its unchanged input with any name, and follow the message. If a publisher has only unnamed streams, start its first named one by hand with `--new-trades` |
| `publish` and Python's `Publisher` | They refuse an unexplained value under a heading such as `Status` or `Flag`, a new symbol whose row sums the others, and more kinds of damaged file | Try your files with `--dry-run`, and give `--actions` or `--no-totals` where it asks |
| Python's `Publisher` | With `resume=True` it returns the stream's earlier acknowledgements again. It refuses a boolean kind, two columns of one name, and a float that may be a widened `float32`, such as 999999.125 or a price in 256ths, unless [its symbol's other floats show otherwise](../docs/publishing.md#from-python) | Store acknowledgements by row. Give floats of eight digits or more as text or `Decimal`s, as with `astype("float64").astype(str)` |
| A publisher of a new name, after a restore | Its first 64 streams wait for a search of the trades that the restore took back, and the first is refused if some of those are gone | [Raise `patience_s` after a large restore, and start a refused stream with `--new-trades`](../docs/publishing.md#publish-after-a-restore) |
| Rust | `Amendment` has the field `was_time_ns`, `Amendment::from_row` takes it, and `Start` and `RowError` have more variants | |
| `recover` | It retires the earlier keys in `feed.toml` | Hand out the new file. Older recordings verify with `feed-before-key-SERIAL.toml` |
| A new exchange | Its first start waits for your own relays and most listed ones | Start the relays with the members |
| `init` | Off loopback, it refuses a topology whose only own relay is the archive. Rust's `Topology` has the field `witnesses` | Add `witnesses = ["HOST:PORT"]`, or `witnesses = []` |
| Acknowledgements | They wait for a relay of your own. Unless you have two, half of the listed relays will do. Own relays sync each epoch | Keep one running with its credentials, on a disk that syncs quickly |
| A cold start | `--vouch` no longer passes over a relay of your own, and a relay with a new folder counts as silent | Start that relay, or run `recover --without`. Keep relays' folders, and remove own relays that `status` shows as gone |
| `keys rotate` | It refuses while an interrupted `members replace` names a sitting member | Finish the replacement first |
| `members replace`, `backup` | The command of 0.4.0 cannot read `operator.toml` after a replacement or `relays issue --own`, or extend a backup that has salvaged trades | Use the new command everywhere |
| `members replace` | Only one node joins at a time | Stop a new node to give it up |
| `relays add --out`, `relays issue` | They refuse to give the archive or an own relay a company's credentials | List it without `--out` |
| A relay with TLS | It fails `/readyz` for an expired certificate anywhere in its chain, except a cross-signature of a root that its system trusts | Take expired certificates out of the file |

### Fixed

**History**

- An acknowledgement waits until a witness or half of the listed relays have stored its epoch. With two witnesses of your own, no loss or rollback of the members' disks and no false `--vouch` takes an acknowledged trade, apart from the [known issues](../docs/known-issues.md).
- An own relay keeps what the archive lacks, and fetches that again after it gets a new disk. A restore gets the trades that it held before it jumped to a checkpoint.
- Unused credentials no longer block a cold start or a recovery, and one `relays remove` ends a relay that was both listed and your own, also at a member that was down.
- No node reads a file of a history that was given up. A relay or archive that a recovery gave up can return with its folder, and keeps the lost history in `given-up-EPOCH`.
- `recover` takes history back only once every relay has answered or is given up, from the latest timeline, and from the archive first. It takes what a stale relay holds within a gap, and salvages the last signed seconds before one. A member that was given up cannot bring its history back.
- Members keep every file that the archive lacks until their disks are nearly full, also while it moves and through a restore. A restore, a replacement and a new disk fetch the trades from before an outage, and keep the retention.
- New disks and new members no longer forget the archive, a flipped bit invents no witness, and an archive behind a web server is heard.
- Every cold start begins a stint, as does a pause of the members for over 1 s, and a second signed history halts the feed even if its epochs have expired.
- The archive rebuilds a damaged page, and keeps its epochs through a full disk, a damaged checkpoint and a power cut.
- A relay whose disk is full confirms no page that it has not stored, hands such pages over from memory, and stores them once it has room. A relay of a wide, quiet market gets back to its newest epoch after a kill, whatever its retention.
- A backup survives damage to its `log`, and holds the salvaged trades. Restored members keep what the archive may lack.
- A replaced member gets no key in a recovery if any relay knows of its replacement. A restore no longer waits for replaced members that `operator.toml` knows of, or for a member that a stolen key names once that key has been rotated.
- `members replace` can be repeated straight after a restore, and with a retention. A relay's restart or new folder no longer causes a false `rewritten` while it holds the first epoch after a recovery.
- A running subscriber goes on, and is told, if a second recovery gives its key the same serial as the first.
- An interrupted `recover` no longer gives every subscriber `rewritten` if the members restart before the next run.
- A relay's false checkpoint or file no longer aborts a recovering member.

**Operations**

- Publishers, starting members and the operator's command no longer believe a replaced member. Replaced or removed credentials lose their links.
- With one member down, another can be stopped cleanly and moved to a new disk. A leader that a publisher cannot reach hands over.
- With one member down, a clean stop during an election no longer halts the feed. A member that reaches only the leader becomes ready.
- An archive in the topology no longer makes the members throttle listed relays.
- `backup` and `restore` report what expired between two backups, and `restore` goes on past a bad sector.
- `status` names a hung disk, an interrupted replacement and what the archive lacks, and blames no node just after a rotation.
- `probe` blames a relay that serves nobody new. `bench` fails if a node dies in its drain, or a fault of the line has no effect.

**Publishing**

- A leader that was fetching history could bring a busted trade back, or abort. After a recovery or a rollback, an amendment could hit another trade. Python's `amend` could swap a database cursor's columns.
- Rows could be signed twice after the advice for a stopped pipe, after an edit, by naming a stream on a resume, by two publishers that started together, and by a job that was retried after a restore.
- Zeroed blocks and unknown line ends are refused, and a UTF-8 byte-order mark overrules `--encoding`.
- Overlapping runs no longer stop each other, `patience_s` ends a run whose rows cannot get through, and Python's `flush()` returns while other threads send.

**Subscribers**

- A new query is no longer answered from a history that was given up, and `rewritten` reaches finished intervals, late cursors and batches in hand.
- Equal queries keep their places, a restart into a pipe loses no result, and `watch` deletes no other program's lines.
- A retired key or reordered frames could forge a recording of `ALIGNED TO`. A restart or a flipped bit no longer spoils a recording.
- `serve` shares no result of a lost history, ends a cut stream with an error, lets a slow reader catch up, and bounds its memory.
- A power cut repeats at most one result of each query, and costs a resumed recording none of its first results.
- `watch` and `serve` hold results back from a reader that has stopped, queue no more fresh ones than a slow reader can take, and tell one that has fallen behind. `copytruncate` loses no result.
- `verify` goes on past an epoch that a rollback signed again, and reads a recording of 0.3.0 across two restarts.
- The demo's page shows every part of an interval, calls no old result fresh, and replaces an interval that has been rewritten. JavaScript that is compiled for ES2016 takes events as other code does.
- If all of a subscriber's clocks pause, an old result can pass for fresh for 55 s at most, where it was four minutes. Subscribers therefore ask for the time every 20 s, three times as often.

**Relays**

- A query is served however many amendments its window holds or came later, and a `LIKE` past 4,096 symbols. Both need an upgraded subscriber.
- A restarted relay still tells of an amendment whose page has expired. No upstream can get a relay rejected with a lost history's signatures, and no relay can tie a narrow `LIKE` to the whole board.
- An honest relay's messages could fail verification, for a wide board with a `side` condition or after a late duplicate datagram.
- A short cut no longer hangs a relay, an MTU below 1,500 works, and one bad line keeps no other user out.
- No relay holds a subscriber by trickling, lagging or flooding, and one query's trouble no longer slows another's failover.
- A running query starts over before it ends, so it no longer ends within the retention or because other symbols were listed.
- One subscriber cannot fill a relay's memory, `--max-query-bytes` holds across leases, and a panic in one proof refuses only that query.
- A large first window or catch-up arrives on a slow link, also where TCP is blocked, and is no longer fetched several times. A query of every epoch no longer keeps a larger one from being repaired.
- On a far path, a query that is added later starts at once, none goes back and forth between a stream and trains, and `ON CHANGE` stays as fresh as a plain query. Late datagrams from before a change of key blame no relay.

## 0.4.0

### Upgrading from 0.3.0

Nothing has to stop if you keep this order, and all stored data carries over. Take an earlier release [to 0.3.0](#upgrading-from-020) first. The [glossary](../docs/glossary.md) defines the words used here.

1. Upgrade subscribers, and handle the new `rewritten` event. An older subscriber can mix two histories after a recovery, retries too hard for a busy network, and can make a recording of an upgraded exchange that `verify` refuses. Upgrade whoever checks your recordings too, because `verify` of 0.3.0 can reject a true recording that this release made of a board with a filter.
2. Change each `watch --cursor` that writes to a pipe or socket, such as systemd's journal or Docker's log. Use `--exec`, append to a file, or pass `--after` for every query. To rotate such a file, rename it and restart `watch`.
3. Add `--stream NAME` to each `publish` that runs unattended, and to each `publish --resume` that may be a first run or reads a pipe, and give each new run a new name. Try your files with `--dry-run`. You may delete `publisher.finished` and `publisher.unfinished-*`.
4. Upgrade the operator's command. Release 0.3.0 cannot back up upgraded members, or read an `operator.toml` that the new command has written.
5. Upgrade every relay and the archive. A relay of 0.3.0 stops following once upgraded members have started together or stalled for 5 s. Then upgrade the members one at a time, while all are running. If the feed stalls meanwhile, upgrade the rest at once. Upgrade every member before any recovery.
6. Finish any interrupted file with `publish --resume`. Then, after the members, upgrade all the commands of one publisher together, because an earlier command does not recognise a file that this release has published.
7. Run `tickproof archive set` or `tickproof archive decline`. Until then `status --operator` exits with 1.
8. Run `relays remove` for relays that are gone. Issue credentials again for a relay of your own that is in no `feed.toml`, and for one whose credentials you have replaced.
9. Add `tickproof recover` to your [restore procedure](../docs/recovery.md), and take a backup.
10. Install the new alert rules and systemd unit. The unit listens on IPv6 too, so check your firewall, or put `HOST=0.0.0.0` in `/etc/tickproof/relay-PORT.env`.
11. To use kinds of trade, run `tickproof kinds enable`. Run it again after restoring an earlier backup. Once a feed has a kind, an older client's query that names no symbols is refused if it has `GROUP BY`, or bounds on both price and quantity with a window of 26 s or more.
12. Only now give relays regions, companies, weights or URLs, since a server of 0.3.0 cannot read such a list. Allow a relay 2.5 open files for each subscriber that uses a stream. Set `--max-bytes` on a relay behind a proxy.
13. To bust or correct trades, run [`tickproof amendments enable`](../docs/upgrading.md#data-of-earlier-releases). From a feed's first amendment on, relays refuse every query of an older client, and tell it to upgrade.

### New

**Queries**

- A trade can have a kind, such as `odd` or `block`. [Queries](../docs/queries.md) count regular trades unless they name kinds, and can `GROUP BY kind`.
- Trades can be [busted and corrected](../docs/amendments.md). `FROM amended_trades` nets those amendments out, and `AS OF` proves a restated interval.
- `SINCE` gives today's figures or a forming candle, and `last` and `prev_close` give a price however old it is.
- Aggregates take expressions, `HAVING`, `ORDER BY` and `LIMIT`. `ON CHANGE` gives only the results that differ.
- `symbol LIKE 'CU%'` follows every symbol with a prefix, and `DURING … EVERY` gives each part of an interval in one receipt. Both need upgraded relays.

**Clients**

- [`tickproof serve`](../docs/serve.md) verifies a feed once, and gives its results to any program over HTTP.
- A subscriber that has seen history which a recovery or a rollback lost gets a `rewritten` event.
- `watch --exec` moves the cursor when its command succeeds. `publish` takes `--symbols`, `--actions` and digits that are grouped in lakhs.
- Native clients speak SOCKS5, leave a default port out of `Host`, and accept a trusted certificate from a plain `openssl req -x509`.
- Node tries all of a name's addresses, and a Node program can be bundled. Python can fork after the package has been imported twice.
- The demo's page has a broker's screen.

**The exchange**

- [`tickproof recover`](../docs/recovery.md) ends a restore and starts a new timeline. `tickproof salvage` prints the signed trades that it could not take back. A relay that hangs up while it is being asked no longer counts as having answered.
- The [archive](../docs/archive.md) keeps all history, and clients ask it for past days by themselves.
- A replaced member cannot decrypt a later [signing key](../docs/keys.md).
- A leader that has too little bandwidth for its publishers hands over to another member.
- A restart while the only member is being replaced no longer halts the feed.

**Relays**

- A query is served however many amendments its window holds or came later, and a `LIKE` past 4,096 symbols. Both need an upgraded subscriber.
- A restarted relay still tells of an amendment whose page has expired. No upstream can get a relay rejected with a lost history's signatures, and no relay can tie a narrow `LIKE` to the whole board.
- The list of relays takes `ws://` and `wss://` URLs, and has [regions, companies and weights](../docs/delivery.md#how-a-subscriber-chooses). `relays add` sets them, and its `--no-region` and `--no-company` clear the first two.
- A subscriber settles at a near relay, and keeps a standby in another region and company. It pays for all its retries from [one budget](../docs/delivery.md), so that an outage does not multiply a crowd's requests. If a failover leads to a slow or lying relay, it [soon moves on](../crates/delivery/README.md#after-a-move).
- [A busy relay](../docs/delivery.md#a-relay-under-load) queues new subscribers, merges two epochs into one update, says when its feed is late, and keeps heavy proofs out of the way of light ones. It does not count datagrams as lost while they wait on a busy subscriber's machine.
- A relay core serves [1.3 to 1.4 times as many](audience-runs.md#the-release) of a broker's customers, and sends each 23% fewer bytes. A market of many symbols also costs less time and memory.
- A board with a filter is [sent most of each step ahead](../crates/core/README.md#steps-that-are-sent-ahead), so its results come sooner in a large market.
- [Large updates](../crates/delivery/README.md#large-updates) and first windows reach distant subscribers sooner. For that, [let relays use BBR](../docs/relay.md#distant-subscribers).
- On a market of many symbols, heads and results come much sooner at the end of a page and in a burst.
- A relay sends up to 200,000 packets a second, and more only while updates wait, so that it does not overflow a virtual network card.
- A relay keeps summaries for 28 hours, stays within its container's memory limit, watches its intermediate certificates' dates, and checks WebSocket's handshake by the standard.
- [`tickproof probe`](../docs/probe.md) subscribes to every listed relay, and exports each one's lateness, refusals, outages and false proofs for Prometheus, with alerts for each relay and company.
- Draining and the alert `RelayNearlyFull` work behind a load balancer. `--listen '[::]:PORT'` serves both IPv4 and IPv6, and `--raw` follows routing rules on protocol and ports.

**Benchmarks**

- [Workloads](../workloads/README.md) have transports, paths, changing queries, ages, regions, busts and goals.
- `bench --nodes` runs another build's servers, and `--against` takes `uws` and `nats-wss`. [On several machines](../docs/benchmarking.md#on-several-machines), `bench node` runs a server and injects its faults.

### Slower than before

- The budget for retries slows a search among bad relays. In simulation, finding the only honest relay of 60 can take two to three minutes, where it took 30 to 50 s. With half of the relays bad it can take 6 s, where it took 3 s.
- After a long network outage, a subscriber that uses TCP can take 3 s to notice that the network is back.
- An empty relay admits a sudden crowd of thousands over several seconds.
- A subscriber spends twice as long verifying a few one-symbol queries, which is about 0.05% of a core.
- Detecting rollbacks adds 3 to 5 bytes to a live update.

### Programs that may need a change

| Where | Change | What to do |
|---|---|---|
| Any publisher | A file or stream name that has been published is refused. So is input with no name that [begins like an earlier run](../docs/publishing.md#which-stream-a-run-writes), such as a second `generate` with the same seed, or that [follows a restore](../docs/publishing.md#publish-after-a-restore) | Resume it, or give a new `--stream` |
| `publish` | A last line with no line end is refused if it could be cut short. `publish - < FILE` counts as a file | End the line, or pass `--finished` |
| `publish`, Python | A row that is labelled as a total is refused, and so is an `action` other than `new` | Pass `--no-totals` or `--actions new=T` |
| Python | Rows of `itertuples()` and `iterrows()` are refused. `flush()` raises while skipped rows are unverified | Send the frame, or use `skip_published()` |
| `watch --cursor` into a file | Each result ends with the run's id. If the file is removed, `watch` stops and [does not resume](../docs/clients.md#write-to-a-file) | Put the file back, or give `--after` for each query |
| `watch` | A result from before the exchange's last start has `history` | If you keep your own place, pass it as `--after 0=EPOCH@HISTORY` |
| Subscribers | A web server's 401 or 403 is the refusal `unauthorized`. A reader that falls behind gets `stale`. A return to the usual relay after a failover gives `switched`. An event's `relay` leaves out a URL's path, query and password | Handle those events |
| Native clients | They read `ALL_PROXY` | Add relays that must be reached directly to `NO_PROXY` |
| JavaScript | `fresh` is judged when a step's `value` is read. The type `Column` is now `string` | Read it before closing the client |
| `ALIGNED TO` | [Zone rules](../docs/queries.md#time-zones) are built in, and `TZDIR` is ignored. A time that clocks jump over can have its result at the jump | Upgrade to get new rules |
| `verify` | A file that is no recording exits with 2. A recording of 0.3.0 that was resumed exactly across a jump of the clocks has a gap | Treat any code but 0 as not verified |
| `init` | Off loopback, a topology needs `archive` | Give its address, or `"none"` |
| A restore, or copied data folders | Nothing is signed until `recover` has run, which revokes every publisher. `relays remove` is refused meanwhile, and `keys rotate --give-up-other-history` is gone | Use `recover --without`, and run `publishers add` afterwards |
| A start after most members were down | It [waits for relays](../docs/exchange.md#starting-from-cold) | Start relays with the members. Restart members one at a time, and wait for `/readyz` |
| `keys rotate` | It retires earlier keys in `feed.toml`, and refuses if a member's own key is unknown | Verify earlier recordings with `feed-before-key-SERIAL.toml`, or pass `--no-retire` |
| A relay's metrics | `link_loss_cuts_total` and `link_queue_cuts_total` are now `link_cuts_total`. `capacity_used` can exceed 1, and `subscribers` includes those who wait to join | Change your dashboards |
| `bench` | Results that have not come by the end count as `owed`, and not `skipped`. A message that fails verification fails a run with no liar. The text report has changed, and so have the relays that `scale.toml` hits | Read `--json`, and let `bench node` of the same version inject the faults |
| Rust subscribers | `Event`, `Rejection`, `Start` and `Column` have new variants. `Trade`, `Place`, `Counts`, `FeedFile` and `Topology` have new fields. `CursorFile::note_printing` and `Cursor::{file_head, is_finite}` are gone, and TOML errors have a new type | Resume with `cursor.start(..)`, and use `Answer::start_ns` and `Rows::names`. If you drive a `Subscription`, ask again with its cursor after `Disturbed` |
| Rust publishers | `Totals`, `Lookalikes`, `Rows::submissions` and the families of streams are gone. A symbol that starts with U+001F is refused | Use `RowRules`, `FileName` and `Rows::trades` |

## 0.3.0

This release only fixes bugs. [journal/bugs](bugs) has each one's cause, and [known issues](../docs/known-issues.md) has those that are left.

### Upgrading from 0.2.0

Nothing has to stop, and all stored data carries over. From 0.1.0, follow [the steps for 0.2.0](#upgrading-from-010) with this release's programs, and then steps 5 and 6 here.

1. Upgrade subscribers. One of 0.2.0 on a stream may reject a new relay once for a board with a long step, and always for one whose first result passes 64 MiB.
2. Upgrade relays and exchange nodes, one at a time. A web server in front of a relay must pass on any `Upgrade` header, or a restore cannot hear that relay.
3. Upgrade publishers, once all nodes are done. Never resume with the old command a run that the new one began: if an old node leads again by then, that repeats its rows.
4. Upgrade the operator's command last, since `status`, `members` and `publishers revoke` need upgraded members. Once it has changed `operator.toml`, 0.2.0 cannot read that file.
5. Run `relays add` for any one listed relay, so that `feed.toml` gets the list's signature, and hand that file to relays. Install the new alert rules.
6. Take a backup. A restore from an earlier one knows nothing of the publishers that the old command has added or revoked since. Nor is it known what a publisher had published that was revoked before the upgrade, so do not `--resume` its streams under a new file.

### Programs that may need a change

| Where | Change | What to do |
|---|---|---|
| A restore | The nodes wait for every listed relay, for its files, and for each other | Start a dead relay, even empty, or run `relays remove`. For a dead member, pass `--vouch` |
| A restore from before a replacement | The nodes wait for the new member too. Relays learn every member's addresses | Start it, even empty, or pass `--vouch` |
| A first start, over a minute after the genesis | The nodes wait until one listed relay answers | Start a relay |
| `restore` | It exits with 1 if the backup is not whole | Use a whole copy, or start the node all the same |
| A data folder that is copied, as to a new disk | The node waits as after a restore | Move one member at a time while the others run, or have every member and listed relay running |
| `relays add` | A bare address leaves a `tls://` relay as it is | Remove it first |
| `backup` | A gap that all members share is a warning. It exits with 1 while the feed is halted for two histories. 0.2.0 cannot extend its folder | |
| `keys rotate` | It gives up no history unless told to | Pass `--give-up-other-history` to end a fork |
| `keys rotate`, `publishers add` and `revoke` | They write `operator.toml` | Make its folder writable |
| A node that is prepared and has not joined, if 0.2.0 did that or a higher number has joined | It cannot open a key that is rotated after another replacement, so `members replace` refuses it | Run `members prepare` again |
| `publishers add` | It writes the publisher's file last, and waits up to 3 s for silent relays | If it was interrupted and left no file, revoke the name and add it again |
| `members replace` | It fails while the old member is silent and may hold history that no other does, as under any retention | Start that member, or pass `--lost` |
| `status` | It warns of a member that lacks history, an unfinished replacement, and a relay without TCP | |
| `relays issue` | A relay with the old credentials is a stranger at once | Restart it with the new file |
| `exchange`, `relay` | A malformed address, or `retention_s = 0`, exits with 2 | Mend it |
| `publish --resume` | A new file that begins with another stream's rows, or has most of another file's, exits with 2. So can one whose refs recur each day. So does a published file that is read with other flags, and one of under 64 rows that is a copy or a new export, or that 0.2.0 finished and has ignored columns | Leave out `--resume`, or give the printed `--stream` |
| `publish` | A compressed pipe with no last line end exits with 3. A file with none is refused while it is open for writing, or if its length is a multiple of 4,096 bytes | End the line, or pass `--finished` |
| `publish` | `--acks` is emptied before the file is checked. A file that changes during its run exits with 2 | |
| `publish`, Python | Totals rows, rows with two readings such as a price of `110'165`, and more invisible characters in a symbol are refused | Pass `--no-totals` or `--decimal`, or mend the source |
| Python | Rows that have names are read by name, in any case, and so is an index named `ref` or `side`. Other keys warn | Name them `symbol`, `price` and `qty`, or send tuples. To resume a stream whose `Side` was ignored, drop that key |
| Python | A float32 with two readings is refused. A second `close()` raises if the first failed | Use `astype(str)` or `astype("float64")` |
| Any client | After a cursor of 0.1.0, the first `SELECT *` result gives its whole window as new, with `reset` | Drop the trades that you have by `seq` |
| Any client | A `SELECT *` that would lose trades only at a change of clocks is refused | Lengthen the window, or align to an offset, and give `--from` |
| Any client | `verify` fails a recording with no result, and a receipt without its own. An interval that has been answered takes a number and gives no event | |
| `watch --cursor` into a pipe | Each result waits until the pipe is empty. A reader that leaves first, as `head` does, gets its last one again. A stop repeats what stays unread for a second. A parent that waits for the exit before it reads waits 5 s, and for ever if it has begun to read | Read as results come, or through `cat`. Use `--count` in place of `head` |
| `watch` | It stops at SIGHUP as at Ctrl-C, unless that is ignored | |
| `watch --after --record` | Results between the recording's last and `--after` are recorded first | Name a new recording to skip them |
| JavaScript | The event of a `next()` that lost a race goes to the next call, unless it has been read. `Promise.all`, and an `await` that is compiled for ES2016, count as races | Read each step before the next call, and before `cursor()` |
| `query`, `symbols` | `--timeout` also covers the wait for a slow reader | |
| `verify` | Among the plain results of joined recordings, it may print `#` lines | Skip them |
| Rust | `Replays::add` is `subscribe`, and `FeedFile` has `list_signature`. `CursorFile` has `keep_up` and `open_recording` | Call `keep_up` between results, and open a recording through the cursor's file |
| Metrics | `exchange_elections` counts from the last restore or vouch | |

### Fixed

- **Restores** lost trades and signed epochs twice beside a late, busy, stale, restarted or proxied relay, a surviving or replaced member, a new key, or after a long outage. So they did with a damaged summary, unequal retentions, folders copied by hand, or relays that crashed with the exchange. They kept files of a history that was given up, undid revocations and reused keys' serials.
- **Backups** could succeed without trades, keep another history's files, replace the log that could mend a fork, fail with their leader, or hang with one member's disk. A restore from part of one said nothing.
- **The operator's commands:** `members replace` could drop history, `status` hid that, and changes that were made at once or interrupted undid each other. A replaced member's `node.toml` opened later signing keys. Relays now learn of new members, also in place of an `--upstream`, or if all were replaced while they were away. A backup from before most were replaced can be restored without their addresses.
- **Publishing** signed cut lines, totals rows, shifted columns, damaged symbols and rounded float32 values, and Python swapped named columns. `--resume` dropped some files and doubled others. Running streams lost their acknowledgements or seats.
- **Proofs** of honest relays failed when an update was cut inside a span, as for `qty > 1.25 … EVERY 10s`. Daily bars ended at their second result. Long boards of thinly traded symbols, and boards of over a million, got no result. A false table could take hundreds of megabytes. What cannot fit a frame is now refused at once.
- **History:** expiry could erase live files, a full disk blocked a start, a long outage expired the trades before it, and queries and relays waited for ever for files that nobody had.
- **Clients** gave results under the wrong query after a failed `subscribe`, accepted retired keys, skipped or repeated results after kills and power cuts, and could deadlock or ignore signals. The demo's page called an old table fresh.
- **The exchange** dated trades before they were sent, after round trips rose or a machine paused. It stopped for slow lines and disks, silent name servers, a stuck log, a mass of new symbols or the limit on open files.
- **Relays** could be shut, slowed or filled by one subscriber or address. Subscribers stayed at draining or removed relays, and gave up on slow handshakes. A crowd behind a shared link or a policer might never recover from a cut or a failover. After a long cut, nearly full relays left some subscribers stale for up to 30 s. Behind a VPN, a subscriber of several queries turned stale or changed relays again and again, as a far one still does at its start. One that kept changing a query could stop searching after an outage. One that was over 380 ms from every relay could take minutes to pass a dead one. A joiner that a busy `--relay` refused could stay away for a minute. A relay that held nonces could keep its subscribers stale beside an honest one. One that refused a query hid a relay that gets no UDP.
- **Honest relays** were shunned for two damaged datagrams. A query that waited for history held up its subscriber's others, and rival relays held up a wiped site's files. With millions of symbols, no relay got a checkpoint, and with fewer an unlisted one could take them for ever.
- **Alerts** missed a relay that lags the feed, or is at its limit on files.

### Slower than before

[The figures](figures-of-0.2.0.md) were measured on 0.2.0. [Side by side](cost-of-fixes.md) on the standard mix, a relay holds the same 18,000 subscribers with the same CPU.

- Relays write each epoch once more, unsynced. One that is far behind catches up only while the feed moves, if that would make its files expire.
- A restore's outage lasts 5 s longer, and as long as the files since the backup take. Relays are asked for each page of a gap, at 400 a second or more. A `--vouch` takes some seconds more.
- Without `--lost`, a dead member keeps its vote until its successor has the history.
- A trade waits one round trip between members for its time, and its acknowledgement waits until its head has left for the relays. On one machine, acknowledgements come about 11 ms later. A leader that is cut off from them keeps its publishers for 750 ms, and not 150.
- A publisher's new symbols are taken at 10,000 a second, after the first 50,000. Each node hashes every batch, and `publish` takes up to 75% more CPU to read a file.
- With a cursor, `watch` hashes each result that it prints to a file, syncs that file after 512, and a recording each second. It prints about 15,000 results a second into a file on ext4, and 28,000 results a second into a pipe, against 110,000.
- `publish --resume` reads a new file once more. A run waits until an earlier one of the same path has a row acknowledged, and a few seconds for one of like trades from elsewhere, which it then stops.
- Python publishes 10 to 40% fewer rows a second, and notes 5 bytes of each in a folder beside `publisher.toml`. Once it has seen thousands of symbols, each frame takes about 0.4 ms more, so tiny ones go at a third of the rate.
- A lie by datagram is reported two round trips later, or 1.5 s later by a subscriber that cannot connect.
- A call for a file or a checkpoint to a silent node fails after 4 s, and not 3 s.
- In a quiet market, nodes keep up to 63 more page files. Relays fetch an outage's empty pages, and `retention_s` does not count them.
- Packing history for other nodes can take 12% of the cores, and not 8%.
- A search slows to 0.8 steps a second while three relays show that the subscriber's own link is full.
- A network of exactly two relays admits a rush of joiners by stream up to a tenth more slowly. In return a joiner gets in sooner while one of them is down.
- A subscriber with many queries or a preferred relay asks another listed relay for its list about every 40 s, and so shows it its address.

## 0.2.0

Commit 774d0a4, with format version 2. Its programs and packages still call themselves 0.1.0.

### Upgrading from 0.1.0

Every link's protocol has changed, so the whole network stops, upgrades and starts again. An old peer gets a clear refusal. Exchange
folders, feed and key files, cursors and recordings carry over, and no result is skipped.

1. Finish any run of `publish --stream NAME --resume`. Rows published before the upgrade cannot be compared with the input, so that name is refused afterwards.
2. Stop everything. Upgrade exchange nodes, publishers, relays and subscribers, and install the new systemd units.
3. Open UDP on each exchange node's feed port, and on each relay's port.
4. Start the exchange. The feed changes to proof format 2 by itself, and keeps its history.
5. Give each listed relay credentials: `tickproof relays issue --operator operator.toml --out relay-N.toml HOST:PORT`, then `relay --credentials relay-N.toml`. Without them it shares a small allowance of the feed with all unlisted relays. [Under systemd](../docs/deploying.md), the unit hands the file over.

The operator's machines now feed every site, at about 1.3 MB/s each and three times that in a burst. Where their lines are too small, add [upstreams](../docs/feed.md) of your own.
Run `modprobe tcp_bbr` on machines with far links. Plan for 15% more disk, 0.1 core and 350 MiB more at each relay, and up to 160 MiB that each exchange node keeps ready for a burst.

### Programs that may need a change

| Where | Change | What to do |
|---|---|---|
| `publish` | The last line of a pipe or a named stream is published only with its line end. Otherwise the command exits with 3 | End the line, or pass `--finished` |
| `publish --resume` | Rows are skipped only if they are the ones published | Give other rows a new `--stream` |
| `publish` | Spaces and a byte-order mark around a symbol are dropped, as are NULs after it, and other invisible characters refused | Query such a symbol by its clean name |
| `watch --from`, `start=` | Unix seconds, milliseconds and microseconds are refused | Give nanoseconds or a date |
| `watch --json` | There are new events: `caught_up` and `never_traded`. Libraries also have `started` | Ignore events that you do not know |
| `verify` | It fails on a gap between results, and on two histories | Check separate runs one at a time |
| Python | After a resume, `added` repeats no trade. A result in hand comes again after an exception or `close()`. `get` raises `Closed` | Remove your own check for repeats; call `commit()` before `close()` |
| Any client | The first result after a cursor of 0.1.0 has `expired` 0, since that cursor holds no size | Take the whole window from that result |
| Python | A client carried across a fork refuses to work | Make it after the fork |
| JavaScript | The first result of a resumed `SELECT *` has the trades that were seen before in `kept`. Unknown options throw | Use `TradeWindow` |
| Rust | The state machine is `tickproof_delivery::Subscriber`, and `Event` has new variants | Change the import, and add a wildcard arm |
| Rust | `Submission::check` and `TradeError` have left `tickproof_core` | Use `tickproof_publisher::{check_trade, TradeError}` |
| Any | A second process is refused a cursor, recording or data folder that is in use | Give each its own |
| Metrics | `feed_{pushed,pulled,notice}_bytes_total` give way to `feed_{live,history}_bytes_total`, `feed_pulls_total` to `feed_repairs_total`, and `feed_parent_changes_total` to `feed_moves_total` | Use the rules in `deploy/prometheus` |
| `--feed-slots`, `feed_slots` | They count strangers only | State the line with `--feed-bytes` |
| `relay` | `--max-load` is gone, since a relay admits subscribers while it can serve them on time. So is the metric `relay_pings_total` | Remove the flag. Alert on `relay_delay_seconds` |
| `relay` | A bad file or flag exits with 2, and SIGHUP reloads the certificate | |
| Queries | A filtered `GROUP BY` over all symbols is refused if its first window is too large | Shorten the window |
| `bench` | Peers are handed the bare results, and parts of a spread run have a new format | Do not compare with earlier figures |

### Fixed

- Ways to a falsely fresh result: a fork, one clock that is slewed or stopped, and a nonce from before a clock's jump.
- Ways to lose or repeat a result or a trade: resuming, a failed fsync, a restore from old copies, and half-written rows.
- History from before a gap reaches new members and backups, and a backup never drops trades that only it holds.
- Nodes sign a head only once the log has recorded it as a majority's, and a relay never leaves a history that it has checked.
- A false proof can no longer take a subscriber's memory, and most are rejected far sooner.
- A slow exchange node no longer stops trading, and no relay company can delay another's feed.
- Races no longer move subscribers among relays that are alike.
- A crowd of requests no longer keeps a relay from rebuilding the feed.

### Slower than before

- A relay takes more CPU to follow the feed, and heads are signed about 8 ms later, plus two round trips between members.
- `backup` waits for the open page's end, and an exchange that lists no relay waits 3 s at a cold start.
- A relay takes 128 joiners at once, and a larger crowd over several seconds, so that those who are in stay on time.
- After a long outage a subscriber asks under one relay a second. A joiner that many relays refuse waits up to 8 s between them.

### New

- **Subscribing:** `query` over a fixed interval with a receipt, `symbols`, `--prefer`, HTTP proxies, `stats()`, `1d`, `ALIGNED TO` a time of day, and cursors
  that survive added or dropped queries. Python and JavaScript record and verify. Python has `latest()`, `is_fresh` and results that pickle.
- **Publishing:** `--symbol`, `--no-header`, `--sides`, `--price-scale`, `--qty-scale`, gzip and zstd, and a Python `Publisher`.
- **Delivery and proofs:** the feed keeps up across distance and loss, subscribers recover from an outage in seconds, and desks' queries take a fifth of the bytes.
- **Exchange:** `backup` and `restore`, 4 million listed symbols, and warnings and a real query in `status`.
- **Relay:** `--raw`, `--tls-only`, certificates renewed without a restart, and alert rules.
- **The demo's page** has 1,000 symbols, search and sorting, and keeps its query in the address.
- **Benchmarks:** `--wire`, `--far`, `--link`, `--browsers`, the faults `cut` and `narrow`, and `recovery_ms`. `generate` has `--listed`, `--drift` and `--fractional`.

## 0.1.0

The first release: commit a221f76, with format version 1.
