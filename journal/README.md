# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong. Figures are as they
were measured at the time; [the manual](../docs/performance.md) has the current ones. Start with [the job](the-job.md).
A decision that no longer stands at all is listed last, under "Designs since replaced".

[The index of bugs](bugs/README.md) leads to one file for each bug: how it was found, its cause, its fix and what that cost.

| File | Decision |
|---|---|
| **Proofs** | |
| [forest-layout](forest-layout.md) | The exchange indexes and relays only hash. One recent head proves all history |
| [attribute-index](attribute-index.md) | A segment has tiers by quantity, each in price order |
| [steps-and-epochs](steps-and-epochs.md) | Deltas and not fresh proofs, pages of 32 epochs, and epochs of 100 ms |
| [query-shapes](query-shapes.md) | What other queries cost, and why a state hands its open page's summaries on |
| [leaving-edge](leaving-edge.md) | Held spans open in turns, and bars lie in a chain and then in columns. *Partly superseded by [packed-numbers](packed-numbers.md)* |
| [packed-numbers](packed-numbers.md) | Shorter codes for leaving edges and boards, and why there is no ticker |
| [what-is-left-of-a-subscriber](what-is-left-of-a-subscriber.md) | Cheaper boards and frames, why the rest is the kernel's, and deferred interrupts on one core |
| [shared-openings](shared-openings.md) | Opening each held span once for all subscribers |
| [page-end](page-end.md) | Blocks of lanes rebuild side by side, and a page file is hashed in parts |
| [signature-check](signature-check.md) | A table of the signing key's multiples, and not a faster backend |
| [small-proofs](small-proofs.md) | Format 2: each mechanism's gain, the sweep of the language, and what lost |
| [short-forms](short-forms.md) | Held siblings, summaries left out and short rungs, and why lists and two bounds stay dear |
| [following-lanes](following-lanes.md) | A subscriber holds its leaves, and a catch-up replays the updates missed. *Partly superseded by [quotes](quotes.md)* |
| [quotes](quotes.md) | The format of quotes and movers, which take the place of followed lanes and the signed cut for live lists and alerts |
| [quoted-bundles](quoted-bundles.md) | When a relay sends quotes and when the directory, the bytes of each workload, and its roofline |
| [edited-lists](edited-lists.md) | An edited list is asked for in two hidden parts |
| [signed-cut](signed-cut.md) | The exchange signs nodes across a directory that has its busy lanes first. *Partly superseded by [quotes](quotes.md)* |
| [ladders](ladders.md) | Sums by size and by price, for quiet lanes too |
| [tables-and-tiles](tables-and-tiles.md) | Columns, tiles and eras for a row of every symbol. *Partly superseded by [packed-numbers](packed-numbers.md)* |
| [rebuild-cost](rebuild-cost.md) | What format 2 adds to each epoch and page's end, and how that was halved |
| [trusted-crate](trusted-crate.md) | One crate holds all that the promises rest on |
| [times-in-queries](times-in-queries.md) | Fixed intervals and times of day |
| [computed-columns](computed-columns.md) | Expressions and rankings are worked out exactly, after verifying |
| [prefixes-and-parts](prefixes-and-parts.md) | Every symbol with a prefix, and the parts of an interval |
| [netting-amendments](netting-amendments.md) | Busts and corrections are netted by holes, and a disturbed result is proven anew. *Partly superseded by [last-prices-after-a-bust](last-prices-after-a-bust.md)* |
| [last-prices-after-a-bust](last-prices-after-a-bust.md) | A relay states the page of the last trade that stands, and the verifier checks it |
| [amendments-without-a-new-format](amendments-without-a-new-format.md) | Many amendments are served with no change to what is signed |
| [publishers-progress](publishers-progress.md) | Every signature binds whether the publishers keep up, and each epoch's lag lies under later heads. *Partly superseded by [silence-is-no-word](silence-is-no-word.md)* |
| [silence-is-no-word](silence-is-no-word.md) | A subscriber goes by a standing for two seconds, so no relay can hide a lapse |
| [logs-in-pieces](logs-in-pieces.md) | A long log of amendments is proven in pieces. *Partly superseded by [one-version-on-every-link](one-version-on-every-link.md)* |
| [starting-over](starting-over.md) | A refused query starts over before it ends |
| **Exchange** | |
| [recording-heads](recording-heads.md) | A head is signed only once the log has recorded it, and what that costs |
| [agreeing-on-heads](agreeing-on-heads.md) | Members compare heads before signing, and a restored exchange takes history back from relays. *Partly superseded by [recording-heads](recording-heads.md)* |
| [agreeing-on-quotes](agreeing-on-quotes.md) | The entry that records a head also names the quotes that a majority has derived |
| [slow-and-far-members](slow-and-far-members.md) | A slow member costs no more than a dead one, and links use BBR only under loss |
| [packs](packs.md) | History in packs, rare checkpoints, and what outages and idle symbols cost |
| [whole-rows](whole-rows.md) | Only whole rows are published, and only the same rows are skipped |
| [one-version-on-every-link](one-version-on-every-link.md) | Messages grow by tagged extensions, and 0.5.0 is the oldest peer |
| [exchange-log](exchange-log.md) | Trades are replicated as they come, and a small seal ends the epoch |
| [exchange-elections](exchange-elections.md) | Short election timeouts, and a publisher that asks every node |
| [exchange-recovery](exchange-recovery.md) | A node distrusts its disk at every start |
| [slow-disks](slow-disks.md) | History is synced apart from signing, and a slow disk is named |
| [late-heads](late-heads.md) | Each node syncs a page at a random time, so that commits do not wait behind all of them |
| [exchange-time](exchange-time.md) | Exchange time is the latest that a majority of clocks has reached |
| [amending-by-ref](amending-by-ref.md) | The leader finds a trade by its ref, and the amendment is then an ordinary one |
| [refusing-unread-columns](refusing-unread-columns.md) | A column is read or ignored by name, and no cancel or widened float is guessed |
| [recovering-by-command](recovering-by-command.md) | A command ends a restore, in a new timeline |
| [only-witnesses-count](only-witnesses-count.md) | The log names the witnesses, and most of them acknowledge |
| [restarting-without-a-person](restarting-without-a-person.md) | A majority and every witness let a member start from cold |
| [archive](archive.md) | What makes a relay the archive, and a week of history |
| [deploying](deploying.md) | CI follows the page on deploying as printed |
| [own-keys](own-keys.md) | New keys are kept from replaced members |
| [narrow-leader](narrow-leader.md) | The lead moves to a line that proves wider |
| [amending-at-the-exchange](amending-at-the-exchange.md) | How a repeated amendment is recognised, and busts under load |
| [one-number](one-number.md) | One entry of the log permits deletion, witnesses replay, and a recovery refuses a gap |
| [proven-files](proven-files.md) | A folder reads only files of its own history |
| [streams-outlive-the-members](streams-outlive-the-members.md) | Each epoch carries its streams' names and positions, encrypted |
| [telling-repeated-runs](telling-repeated-runs.md) | How a repeated run is told from a new one. *Partly superseded by [streams-outlive-the-members](streams-outlive-the-members.md)* |
| **Feed and relay** | |
| [tokens](tokens.md) | A closed feed: tokens bound to a key, asked for by the relay and shown ahead to the standby |
| [feed-far](feed-far.md) | An erasure code against TCP and QUIC, direct against a tree, and what 60 far sites showed |
| [feed-hedging](feed-hedging.md) | Asking a second upstream in place of moving, BBR's lost pace, and which of the feed's mechanisms earn their place |
| [feed-columns](feed-columns.md) | A body in columns at half the bytes, what egress is made of, and what rivals cost an upstream's processor |
| [body-ahead](body-ahead.md) | Relays rebuild an epoch while the exchange signs it, and what limits rebuilding |
| [burst](burst.md) | Each stage of an epoch in a burst, memory that is touched ahead, and room on the leader's line |
| [relay-cost](relay-cost.md) | What a subscriber costs against Valkey, and each change's own gain |
| [fetching-ahead](fetching-ahead.md) | Where a subscriber's microseconds go, and overlapping the waits for memory |
| [relay-priority](relay-priority.md) | The feed outranks subscribers when processors are short |
| [raw-frames](raw-frames.md) | AF_XDP, and not a packet socket |
| [history-cache](history-cache.md) | A relay forgets only the oldest pages that proofs have read |
| [relay-memory](relay-memory.md) | What held a relay's 1.4 GiB, and what still holds 1.0 |
| [tls-handshakes](tls-handshakes.md) | Handshakes yield to updates |
| [linger](linger.md) | A result that changes nothing shares a packet with the next, where the path has the time |
| [spread-and-pacing](spread-and-pacing.md) | A crowd is spread over epochs, and a burst is paced |
| [relay-under-load](relay-under-load.md) | A relay's policy under load: what each rule gains, and why the link's measure stayed |
| [browser-cost](browser-cost.md) | Why a browser costs what it does, and the limit that acknowledgements set |
| [webtransport](webtransport.md) | Why WebTransport was not built, and what deferred interrupts save |
| [costly-shapes](costly-shapes.md) | Boards of one side, several queries of one subscriber, and a quiet feed |
| [boards-ahead](boards-ahead.md) | Sending a filtered board its step before the result is due |
| [wide-markets](wide-markets.md) | A million listed symbols |
| [wide-page-ends](wide-page-ends.md) | Why the heads of a wide market were late |
| [fixed-cost](fixed-cost.md) | Where an epoch's time goes at members and relays, and what was won back |
| [deriving-quotes](deriving-quotes.md) | What quotes cost every node, and why relays still wait for the forest. *Partly superseded by [fixed-cost](fixed-cost.md)* |
| [two-rules-for-the-link](two-rules-for-the-link.md) | Why joiners starved on busy machines, and a rate that cannot starve them |
| [audience-account](audience-account.md) | Where an audience subscriber's time goes, the limit that the kernel sets, and a quicker rebuild |
| [expected-pieces](expected-pieces.md) | Making shared pieces before they are asked for, in place of cohorts |
| **Subscribers** | |
| [delivery-layer](delivery-layer.md) | Leases over datagrams, with both ends as state machines |
| [trains-streams-and-quic](trains-streams-and-quic.md) | Trains for all but the largest updates, and why not QUIC |
| [rate-and-door](rate-and-door.md) | A bold rate against noise, a wary one under a crowd, and a door that shuts before it refuses. *Partly superseded by [paced-admission](paced-admission.md)* |
| [paced-admission](paced-admission.md) | Admit by measured headroom, no faster than a joiner's load shows |
| [busy-relays](busy-relays.md) | Who goes first at a busy relay, what a catch-up costs, and the load that no order of work survives |
| [long-catch-ups](long-catch-ups.md) | A long catch-up is proven from remembered quotes |
| [stalls-are-no-load](stalls-are-no-load.md) | Only what lasts or recurs refuses a joiner or cuts the rate |
| [false-alarms](false-alarms.md) | Keep a crowd's search from becoming the trouble: ration idle steps, and put asked relays on trial |
| [after-a-cut](after-a-cut.md) | What subscribers waste after a cut and in races |
| [delivery-margins](delivery-margins.md) | Why marginal overloads and halts missed, who refused joiners, and what still hides from the rate |
| [failover-rules](failover-rules.md) | Ask everyone in turn within a budget, and do not guess why a result is late |
| [local-time](local-time.md) | A result's age is the most that any clock shows |
| [places-and-waits](places-and-waits.md) | No result is lost on its way to the application |
| [freshness](freshness.md) | A nonce in a signed head bounds exchange time |
| [resuming-exactly-once](resuming-exactly-once.md) | After a kill, the output file says what was printed, and any other reader says what it kept |
| [python-client](python-client.md) | Python does all the waiting, and Rust never blocks |
| [browser](browser.md) | A committed WebAssembly build, with trades handed over as a table. *Partly superseded by [download](download.md)* |
| [download](download.md) | What the verifier's bytes are, how it is packed, and why 300 kB was missed |
| [stores](stores.md) | Who sets a handler's pace, a store for any framework, and objects inside proxies |
| [timelines](timelines.md) | Each result belongs to one history. *Partly superseded by [fewer-false-rewrites](fewer-false-rewrites.md)* |
| [fewer-false-rewrites](fewer-false-rewrites.md) | Stints find the branch where keys do not, and `verify` asks the feed |
| [stints](stints.md) | Every signature names the exchange's last stop, so that any rollback is told. *Partly superseded by [fewer-false-rewrites](fewer-false-rewrites.md)* |
| [register](register.md) | Nothing is signed until most witnesses have recorded it |
| [fronts](fronts.md) | Working behind web servers, proxies, balancers and containers |
| [kinds-of-trade](kinds-of-trade.md) | Each kind of trade has lanes and a market of its own |
| [since-and-last](since-and-last.md) | Windows that start at a session's start, and prices of any age |
| [fresh-in-hand](fresh-in-hand.md) | Freshness describes what the user holds |
| [cursor-acknowledgements](cursor-acknowledgements.md) | A cursor moves only on an acknowledgement. *Partly superseded by [outputs-and-failed-syncs](outputs-and-failed-syncs.md)* |
| [outputs-and-failed-syncs](outputs-and-failed-syncs.md) | `watch` owns its file, what a failed sync dropped is written again, and no address takes all of `serve` |
| [what-a-recording-shows](what-a-recording-shows.md) | `verify` finds rewrites itself, and four cases that stay assumptions |
| [zones-and-places](zones-and-places.md) | A place is an instant, and zones come from one bundle. *Partly superseded by [fewer-false-rewrites](fewer-false-rewrites.md)* |
| [secrets-in-output](secrets-in-output.md) | One module keeps secrets out of output |
| [retry-budget](retry-budget.md) | One budget for a subscriber's retries, what each rule gains, and why browsers collapsed |
| [placement](placement.md) | Regions, rendezvous hashing and a standby, in place of races |
| [on-change](on-change.md) | Results only on a change, with quiet epochs proven together |
| [screens](screens.md) | Skips, pauses, tapes and bars, all decided by the subscriber alone |
| [probe](probe.md) | Judging every relay, without blaming any for a halt or for the probe's own network |
| [serve](serve.md) | Verifying once for a whole firm, and what an event's id holds |
| [joining-in-one-request](joining-in-one-request.md) | A first Want offers its queries, and a page's URL carries it |
| [far-and-lossy](far-and-lossy.md) | A lost packet costs one round trip, and only a path that loses them pays |
| [past-chromiums-throttle](past-chromiums-throttle.md) | A page asks lost relays by plain requests |
| [queries-aside](queries-aside.md) | A query that no relay serves has a search of its own |
| [carrier](carrier.md) | A first window finishes at its relay when the live queries move |
| [queries-first-learn-the-present](queries-first-learn-the-present.md) | A query meets the present history before it gives a result |
| [what-a-subscriber-cannot-know](what-a-subscriber-cannot-know.md) | The faults that a subscriber has no means to notice. *Partly superseded by [fewer-false-rewrites](fewer-false-rewrites.md)* |
| **Checking and measuring** | |
| [simulation](simulation.md) | Both ends' production code on a modelled network: what that found, and what it missed |
| [trouble-table](trouble-table.md) | Each kind of trouble with real processes |
| [two-million](two-million.md) | Every run across two far hops, up to the whole network |
| [a-tenth](a-tenth.md) | A tenth of the network at the density of the whole, and the harder crowd |
| [a-million](a-million.md) | A tenth that passed, 1.2 million subscribers, and the harder crowd at full size |
| [tenths-with-quotes](tenths-with-quotes.md) | Two million, the far crowd and their tenths, with witnesses and quotes |
| [where-the-time-goes](where-the-time-goes.md) | Two million subscribers on 1,986 cores: each phase beside its limit, and why the last machines were last |
| [second-wave](second-wave.md) | Why relays slow down after a cut has ended |
| [quicker-door](quicker-door.md) | Why a crowd that fits waited for seconds, and what admits it sooner |
| [failover-tail](failover-tail.md) | What decides the slowest failovers, and a trial that was left out |
| [slow-relays](slow-relays.md) | A relay says how unsteady it is, so that its subscribers leave it only for a better one |
| [stream-failovers](stream-failovers.md) | Two failovers by stream, a fault that remains in the model of TCP, and a rate that gave way to downloads |
| [crowds-that-catch-up](crowds-that-catch-up.md) | Why everybody was late after a cut, and two rules against copies of a catch-up |
| [probation](probation.md) | A new home is held to the old home's deadline |
| [varied-workloads](varied-workloads.md) | Nine varied workloads, and an hour |
| [large-results-far](large-results-far.md) | Why boards and first windows were late on a far path, and BBR for each burst |
| [the-check-of-0.4](the-check-of-0.4.md) | An independent check of the promises and the upgrade |
| [libraries](libraries.md) | Which libraries were kept, and why |
| [faults-on-many-machines](faults-on-many-machines.md) | Each machine injects its own faults |
| [format-2-review](format-2-review.md) | What attempts to break format 2 found |
| [consensus-review](consensus-review.md) | What two readings of the exchange found, and how each finding ended |
| [proving-across-a-gap](proving-across-a-gap.md) | The present key vouches for the head before a gap, and later epochs repeat how each stream began |
| [gaps-and-backups](gaps-and-backups.md) | History is copied across a gap on a member's word, and a backup drops no trade. *Partly superseded by [one-number](one-number.md)* |
| [alerts-in-prometheus](alerts-in-prometheus.md) | Each shipped alert fired for a real fault |
| [mutation-testing](mutation-testing.md), [mutation-feed](mutation-feed.md) | Mutants of the trusted crate, and of a relay's checks on its upstream |
| [benchmark-lines](benchmark-lines.md) | A wire and a far line under the benchmark |
| [oracle](oracle.md) | Results are checked by code that shares nothing with the product |
| [lying-relays](lying-relays.md) | Liars run the real prover on a doctored fork |
| [verifier-review](verifier-review.md) | What attacks on the verifier found, and what is left open |
| [false-frames](false-frames.md) | Limits on the work and memory that a proof takes before its signature |
| [safety-review](safety-review.md) | Ways to lose a trade or stop a node, and how each was closed |
| [audit](audit.md) | A check written from the manual alone, and what its runs found |
| [tests-under-stalls](tests-under-stalls.md) | Scenes are staged by events, so that a busy machine fails fewer tests |
| [restored-tests](restored-tests.md) | The limits that were eased with the new delivery layer: each is back, or a rule forbids it |
| [eased-limits](eased-limits.md) | The other limits that were eased before 0.2.0, and which checks are still weaker than their promise |
| [figures-of-0.2.0](figures-of-0.2.0.md) | Proof sizes, delays and costs as they were measured on that release |
| [release-notes](release-notes.md) | The whole notes of releases 0.1.0 to 0.5.0 |
| [cost-of-fixes](cost-of-fixes.md) | 0.2.0 against 0.3.0 on the standard mix |
| [cost-of-delivery-fixes](cost-of-delivery-fixes.md) | What the fixes of delivery cost in the sweep |
| [local-clusters](local-clusters.md) | Nodes end with their launcher, and clusters never share a port |
| [benchmark-harness](benchmark-harness.md) | Each checker regenerates the trades from the seed and the acknowledgements |
| [benchmark-swarm](benchmark-swarm.md) | Real state machines as subscribers, and what the brokers are given |
| [baseline](baseline.md) | The commit that speed is measured against, and the runs against it and the brokers |
| [realistic-workloads](realistic-workloads.md) | Workloads that look like real audiences, and how 0.3.0 fares on them |
| [audience-runs](audience-runs.md) | The new delivery and shared proofs against 0.3.0, on real processes |
| [a-third-of-the-bytes](a-third-of-the-bytes.md) | Quotes against 0.5.0 on real processes: bytes, cores and waits |
| [cheaper-swarm](cheaper-swarm.md) | A swarm at 0.6 of the CPU, against an aim of a third |
| [five-million-upstream](five-million-upstream.md) | The nonces and links of five million subscribers break neither the exchange nor the operator's relays |
| [simulator-costs](simulator-costs.md) | The simulator collapses where real relays do |
| [crowd-tests](crowd-tests.md) | Named bottlenecks, several seeds, and listed misses. *Partly superseded by [judging-distributions](judging-distributions.md)* |
| [judging-distributions](judging-distributions.md) | The sweep plays more seeds while in doubt, and what quotes and lingering cost in it |
| [smaller-subscriber](smaller-subscriber.md) | Types for transport and search, and the rules that were tried against the listed misses |
| [delivery-targets](delivery-targets.md) | How the rules of 0.3.0 fare against each target, in simulation |
| [test-tiers](test-tiers.md) | A quick and a long tier of tests |
| **Designs since replaced** | |
| [relay-identity](relay-identity.md) | A relay is known by its address on a signed list |
| [relay-io](relay-io.md) | A few event loops, and not a task for each connection |
| [datagrams](datagrams.md) | Small updates go by UDP, and the cursor repairs a loss |
| [overload](overload.md) | Admission by measured load, and the first gauge of the link |
| [full-links](full-links.md) | The retries of refused subscribers fill a link; updates should queue in the relay, where they merge |
| [failover](failover.md) | Probe another relay, and move only if it delivers first |
| [mass-failover](mass-failover.md) | A resume does only what is urgent, and probes that do not help are held back |
| [silent-relays](silent-relays.md) | A probe that meets silence says nothing of the next relay |
| [pings](pings.md) | What a late subscriber does goes by datagram, so that a crowd cannot hold a network down |
| [scale](scale.md) | What limits a real machine, and how recovery can feed an overload |
| [publishing-exactly-once](publishing-exactly-once.md) | A run is named by its trades, and an ambiguous file is refused. *Superseded by [publishing-by-name](publishing-by-name.md)* |
| [publishing-by-name](publishing-by-name.md) | A name or a hash identifies a run, and rows with two readings are refused. *Superseded by [telling-repeated-runs](telling-repeated-runs.md)* |
| [acknowledging-what-is-stored](acknowledging-what-is-stored.md) | An acknowledgement waits until a witness has stored its epoch. *Superseded by [only-witnesses-count](only-witnesses-count.md)* |
| [keeping-for-the-archive](keeping-for-the-archive.md) | Members keep what the archive lacks. *Superseded by [one-number](one-number.md)* |
| [cohorts](cohorts.md) | Sharing the work of live updates, and the limit for a real audience. *Superseded by [expected-pieces](expected-pieces.md)* |
| [proven-runs](proven-runs.md) | A start is from cold unless most members are known not to be rolled back. *Superseded by [restarting-without-a-person](restarting-without-a-person.md)* |
| [feed-distribution](feed-distribution.md) | A self-arranging tree, with heads on every link and pulls when a push is late. *Superseded by [feed-far](feed-far.md)* |
