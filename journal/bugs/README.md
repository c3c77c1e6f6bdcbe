# Bugs

Each file says how one bug was found, its cause, its fix and what that cost. [`index.py`](index.py) writes this page,
and sorts the entries into areas by the words of their titles. The last column has the first test that an entry names.

An entry tells how things stood when it was written, so one that calls itself open may have been fixed since.
[Known issues](../../docs/known-issues.md) lists the bugs that are open today.

## Tests and benchmarks

| Bug | Test |
|---|---|
| [The audit's upgrade failed from both releases](audit-cannot-upgrade.md) |  |
| [The audit passed an `ON CHANGE` query that fell silent for good](audit-misses-silent-on-change.md) |  |
| [The audit passed a build whose restores lost trades](audit-staged-its-restores.md) |  |
| [`bench` passed although a relay aborted in its drain](bench-misses-crash-in-drain.md) | `a_node_that_dies_in_its_stop_is_reported_even_after_a_restart` |
| [On far paths, `bench` passed a fault that hit nothing](bench-passes-idle-fault.md) | `a_fault_stands_out_only_beyond_what_is_late_anyway` |
| [The set-up of the clocks' tests failed now and then](clock-tests-set-up-fails-by-a-tenth.md) |  |
| [The clients' tests of liars failed now and then](failover-tests-race-the-lie.md) |  |
| [The crowd tests' known misses hid failures](known-misses-hid-failures.md) | `a_listed_run_fails_past_its_ceiling_for_another_figure_and_for_any_panic` |
| [A test of another build could wait for a leader that it had forbidden](muzzled-member-has-longest-log.md) | `a_head_that_was_only_just_signed_outlives_a_wiped_disk_and_another_build` |
| [A test of salvage found no file under load](salvage-test-expires-its-own-file.md) | `trades_that_only_a_relay_which_stopped_long_ago_holds_are_kept` |
| [Tests halted the feed within a burst](test-halts-the-feed-within-a-burst.md) | `a_backup_keeps_the_earlier_log_only_if_no_file_has_its_epochs` |
| [The test of a killed relay copied its folder too early](test-kills-a-relay-before-it-has-stored.md) | `a_relay_that_is_killed_while_the_feed_moves_starts_where_it_was` |
| [The test of a member that was given up met heads that nobody had signed](test-of-a-given-up-member-meets-unsigned-heads.md) | `not_even_beside_a_relay_that_has_fewer_epochs_of_the_present_one` |
| [The test of a member whose reads hang lost its pipe](test-of-hung-reads-loses-its-pipe.md) | `a_backup_passes_over_a_member_whose_reads_hang` |
| [The test of a relay's two queues raced the relay's writer](test-of-two-queues-races-its-writer.md) | `checkpoints_and_epochs_do_not_wait_in_one_queue` |
| [The tests' honest relay read an erased member's folder](test-relay-reads-an-erased-folder.md) | `relays_that_stall_hold_up_no_other_that_hands_history_back` |
| [Tests damaged a file's copies one after another](tests-damage-copies-one-by-one.md) | `after_a_restore_no_stream_starts_before_the_trades_that_were_taken_back_are_searched` |
| [Tests passed when a program was missing](tests-pass-when-a-program-is-missing.md) |  |
| [A test hung when two commands shared one thread](two-commands-share-a-tests-thread.md) | `a_member_whose_replacement_is_repeated_only_after_the_recovery_can_join` |

## Publishing and amending

| Bug | Test |
|---|---|
| [A full `--acks` pipe blocked signals](acks-pipe-ignores-signals.md) | `a_run_whose_acks_pipe_is_full_ends_at_a_signal_and_says_how_to_go_on` |
| [A valid file of amendments aborted a leader that fetched history](amend-aborts-fetching-leader.md) | `a_file_that_arrives_during_a_search_never_gives_a_later_epoch` |
| [`amend` calls its own row a repeat after a change of leader](amend-calls-own-row-a-repeat.md) | `an_amendment_that_a_dead_leader_had_committed_is_signed_and_acknowledged_once` |
| [Python's `amend` swapped a cursor's price and quantity](amend-reads-cursor-by-position.md) | `test_a_cursor_s_columns_are_not_swapped` |
| [`amend` was refused while the leader ran another release](amend-refused-during-upgrade.md) | `rows_keep_their_times_and_wait_for_a_leader_that_knows_those` |
| [`amend` waited two minutes for a file that nobody had](amend-waits-for-a-gap.md) | `an_amendment_that_needs_a_file_which_no_member_has_is_refused` |
| [After a recovery, a repeated file busted another trade](amendment-hits-trade-with-reused-number.md) | `a_row_without_a_time_never_hits_a_trade_that_was_signed_after_a_recovery` |
| [After many amendments, a few queries left a relay unable to start any other](amendments-hung-a-relays-provers.md) | `the_logs_of_many_lanes_read_each_page_once_however_small_the_cache` |
| [A publisher's burst can move the lead to an equal line, which stays](burst-moves-the-lead.md) | `known_issue_it_stays_if_a_new_connection_to_the_leader_would_be_as_fast` |
| [`Cancelled=Y` was signed beside an `action` column, or under `--columns action=`](cancel-ignored-beside-action.md) | `a_column_of_cancels_is_checked_whatever_is_said_of_another` |
| [A cancellation under `async for` repeated a finished result](cancelled-async-for-repeats-result.md) | `test_asking_for_the_next_counts_although_a_cancellation_waits` |
| [A cancelled row was signed because its column was ignored](cancelled-row-in-ignored-column.md) | `a_cancelled_row_is_not_signed_because_its_column_was_not_named` |
| [`AS fresh` gave CSV two columns of one name](csv-has-two-columns-named-fresh.md) | `strangers_mistakes_and_requests_past_a_limit_are_refused` |
| [Dead connections kept a publisher's seats](dead-connections-keep-seats.md) | `a_running_stream_gets_back_in_while_new_ones_wait_and_are_told_why` |
| [A resume could take unsigned rows as acknowledged](erased-acks-pass-unsigned-rows.md) | `the_oldest_acknowledgements_go_first_and_never_a_stream_s_last` |
| [One bust ended a query whose step was longer than the relay's retention](expired-amendment-ended-a-long-step.md) | `a_result_tells_of_an_amendment_whose_page_has_expired` |
| [Exact float32 values were rounded](float32-rounded.md) | `test_nor_is_it_signed_with_other_digits_by_itertuples` |
| [A publisher's stream names were kept without bound](forgotten-names-unbounded.md) | `forgotten_names_are_bounded_and_none_is_then_taken_for_new` |
| [Python signed a frame's total that was labelled in another column](frame-totals-signed.md) | `test_nothing_of_a_table_is_shifted_or_dropped_unseen` |
| [A growing file published nothing, if it was packed or ended inside a quote](growing-file-refused.md) | `a_growing_file_s_rows_count_although_its_last_quote_is_still_open` |
| [A change of leader failed runs while others waited](leader-change-fails-publishers-when-others-wait.md) | `a_running_stream_gets_back_in_while_new_ones_wait_and_are_told_why` |
| [A clock reset to 1970 kept every publisher out](leader-clock-reset-to-1970-locks-out-publishers.md) | `the_machines_clock_has_no_say_in_a_handshake` |
| [A leader that publishers could not reach kept the lead](leader-out-of-publishers-reach.md) | `the_lead_goes_to_a_member_that_a_publisher_can_reach` |
| [A link as `--acks` changed the stream's name](linked-acks-renames-stream.md) | `a_pipe_whose_acks_are_a_link_to_a_new_file_is_resumed` |
| [One reader's made-up id hid an amendment from other readers](made-up-id-hides-amendment-from-others.md) | `a_new_reader_is_told_of_a_whole_step_after_another_has_resumed_within_it` |
| [262,000 busts in its window ended a filtered query](many-amendments-ended-a-filtered-query.md) | `a_filtered_query_nets_full_pages_of_amendments_of_its_symbol` |
| [One publisher's listing made everyone 13 to 35 s late](mass-listing-of-symbols.md) | `a_mass_of_new_or_idle_symbols_waits_for_signing_and_holds_up_no_other_publisher` |
| [Naming a stream, or changing its publisher, signed its rows again](naming-a-stream-on-resume-doubles.md) | `resuming_under_a_new_name_never_repeats_a_run_that_had_none` |
| [A new connection made a subscriber fetch its logs of amendments again](new-connection-drops-held-logs.md) | `a_new_connection_costs_none_of_the_pieces_that_are_held` |
| [New streams were refused around a publisher's 1,024th](new-stream-refused-as-old.md) | `a_new_name_is_known_to_be_unused_before_any_is_forgotten` |
| [0.2.0's command repeated a file that the new one had published on another machine](old-command-doubles-after-takeover.md) | `nor_does_resuming_its_empty_stream` |
| [One allowed file of busts ended every board of `amended_trades`](one-file-of-busts-ended-netted-boards.md) | `boards_are_served_after_full_pages_of_amendments_of_every_symbol` |
| [Two runs that waited for the exchange both published one report](overlapping-exports-both-publish.md) | `known_issue_nor_do_they_follow_an_export_of_another_path_that_only_begins_alike` |
| [A timer's runs on a long file stopped each other for ever](overlapping-runs-never-publish.md) | `a_resumed_run_takes_the_stream_over_only_once_it_has_shown_its_rows` |
| [A power cut brought back the last run's `--acks`](power-cut-brings-back-old-acks.md) | `nothing_is_published_until_the_emptying_of_acks_is_on_the_disk` |
| [Zeros in `--acks` blocked the resume](power-cut-zeros-block-resume.md) | `a_file_with_a_hole_at_any_byte_is_completed` |
| [A publisher did not learn the members from the leader](publisher-knows-only-the-leader.md) | `a_publisher_that_knows_only_the_leader_outlasts_it` |
| [Python signed the last of two columns with one name](python-repeated-name-takes-last.md) |  |
| [A publisher that was added again after a restore doubled its rows](readmitted-publisher-doubles-after-restore.md) | `a_publisher_that_a_restore_has_lost_does_not_resume_at_row_1_when_it_is_added_again` |
| [A publisher that was added again repeated its rows](readmitted-publisher-doubles.md) | `a_readmitted_publisher_cannot_resume_its_earlier_streams_at_row_1` |
| [A replaced member acknowledged a running publisher's trades](replaced-member-acknowledges-trades.md) | `a_running_publisher_gives_a_replaced_member_no_trade` |
| [A query with reordered columns, or another name for its zone, lost its place](respelt-query-loses-place.md) | `a_place_is_kept_through_another_order_of_columns_and_another_name_of_a_zone` |
| [A restore from before a replacement went on without the new member, which had the log](restore-ignores-unnamed-survivor.md) | `restored_members_wait_for_one_that_their_backup_does_not_name_while_it_is_down` |
| [Revocations no longer reach relays after about 3,600 publishers](revocations-outgrow-a-frame.md) | `so_does_one_after_thousands_of_publishers` |
| [`publishers revoke` gave only a TLS error under a leader of 0.2.0](revoke-before-upgrade-says-tls.md) |  |
| [A revoked publisher could publish again after a restore](revoked-publisher-after-restore.md) | `a_revocation_outlasts_a_restore_and_a_restart_of_the_relay` |
| [A short file was not recognised while only part of it was published](short-file-in-progress-doubles.md) | `a_short_file_is_recognised_when_only_one_of_its_rows_is_published` |
| [On a slow line `publish` neither finished nor gave up](slow-line-never-finishes.md) | `a_batch_that_silences_its_own_line_gets_through` |
| [`status` missed a silent publisher that was added again](status-misses-readded-publisher.md) | `a_publisher_that_is_added_again_is_silent_since_the_last_trade_of_its_name` |
| [`status` missed a publisher that restarted and was silent](status-misses-silent-publisher.md) | `a_publisher_s_last_trade_outlives_its_stream` |
| [Totals rows were signed](totals-row-signed.md) | `a_total_is_refused_wherever_its_label_is_and_a_ticker_is_not` |
| [Two publishers that started one stream together both published it](two-publishers-start-together.md) | `of_two_publishers_that_start_one_stream_together_only_one_publishes_it` |
| [A file with unknown line ends published nothing, with exit 0](unknown-line-ends-drop-every-row.md) | `rows_behind_unknown_line_ends_are_not_taken_for_columns` |
| [An unquoted comma shifted the columns](unquoted-comma-shifts-columns.md) | `unquoted_commas_in_numbers_are_told_from_commas_that_end_rows` |
| [A run stopped during its check kept the last file's `--acks`](unstarted-file-keeps-old-acks.md) | `acknowledgements_of_another_run_are_never_kept` |
| [A pipe that never started got the last run's acknowledgements](unstarted-pipe-gets-old-acks.md) | `a_pipe_that_never_started_is_not_given_the_last_run_s_acknowledgements` |
| [Input that release 0.3.0 published was signed again](upgrade-forgets-how-old-streams-began.md) | `unnamed_runs_of_release_0_3_and_of_this_one_do_not_repeat_each_other` |
| [Python signed 9101.1 as 9101.099609375](widened-float32-is-signed.md) | `test_a_widened_float32_is_refused_and_a_price_in_256ths_is_not` |

## Backups, the archive and recovery

| Bug | Test |
|---|---|
| [A relay that was listed after the backup was not awaited](added-relay-late-is-not-awaited.md) | `a_relay_that_was_listed_after_the_backup_is_awaited_although_the_others_have_lost_their_disks` |
| [`--after` left a gap in a recording after a power cut](after-passes-recording.md) | `nor_has_it_if_the_reader_has_kept_results_whose_proofs_were_lost` |
| [An archive behind nginx blocked every cold start](archive-behind-tls-never-heard.md) | `an_address_keeps_its_scheme_until_the_operator_changes_that` |
| [The archive lost trades although it was down for less than the retention](archive-loses-oldest-trades.md) | `the_archive_takes_first_the_trades_that_expire_first` |
| [A gap made the archive refuse earlier history](archive-refuses-history-before-a-gap.md) | `members_keep_what_the_archive_lacks_until_it_has_that` |
| [An archive in the topology made members throttle listed relays](archive-starves-listed-relays.md) | `members_do_not_count_the_archive_among_the_upstreams` |
| [An archive without UDP took one to two minutes to reach](archive-without-udp-takes-minutes.md) | `it_is_soon_reached_if_it_takes_no_datagrams` |
| [A backup just after a restore lacked the trades that were taken back](backup-after-restore-lacks-trades.md) | `a_backup_just_after_a_restore_has_what_was_taken_back` |
| [A sound backup folder was refused once two releases had written to it](backup-by-two-releases-refused.md) | `a_folder_whose_record_lacks_a_cold_start_is_extended` |
| [After a gap, every backup failed](backup-fails-for-good-after-a-gap.md) | `history_that_is_gone_everywhere_fails_no_backup_and_no_restore` |
| [Under a retention, a backup hid that it had lost the only copy of old files](backup-forgets-lost-last-copy.md) | `so_is_its_loss_with_a_whole_pack` |
| [A backup that had missed trades reported no gap](backup-hides-a-hole.md) | `so_are_trades_that_expired_between_two_runs` |
| [A backup failed with its leader, or hung for ten minutes](backup-meets-leader-change.md) | `a_backup_outlasts_its_leader` |
| [A backup of a forked exchange replaced the log that could mend it](backup-of-fork-destroys-remedy.md) | `a_backup_of_a_forked_exchange_leaves_the_earlier_one_as_it_is` |
| [A backup older than the relays' history leaves a gap](backup-older-than-relays.md) | `trades_that_only_a_relay_which_stopped_long_ago_holds_are_kept` |
| [A backup refused a folder with a damaged log, or with lost+found](backup-refuses-damaged-log.md) | `a_damaged_log_is_kept_and_replaced_in_a_folder_that_is_a_whole_disk` |
| [A backup took a new node's denial for that of the member whose address it had](backup-takes-new-node-for-member.md) | `a_backup_does_not_take_a_new_node_for_the_member_whose_address_it_has` |
| [Backups failed in the middle of the upgrade from 0.3.0](backups-fail-during-upgrade.md) |  |
| [One bad sector made a whole backup unrestorable](bad-sector-stops-restore.md) |  |
| [A restore never got the open page from a small relay of a large market](busy-relay-never-gives-open-page.md) | `one_that_is_taken_off_the_list_meanwhile_is_not_waited_for` |
| [A restore took a relay's answer for final while it was catching up inside its site](chained-relay-heard-too-soon.md) | `a_relay_is_not_heard_until_it_has_caught_up_within_its_site` |
| [With nobody reading, `status`, `backup` and `restore` exited 0 whatever they had found](closed-output-hides-failure.md) | `a_warning_fails_status_although_nobody_reads_it` |
| [A damaged checkpoint kept the archive from handing over trades that it held](damaged-checkpoint-strands-archive.md) | `with_milestones_a_damaged_checkpoint_costs_no_page` |
| [One damaged file made a whole backup useless](damaged-log-spoils-whole-backup.md) | `a_backup_whose_log_is_damaged_is_restored` |
| [The archive gives no warning when a pack's table loses files](damaged-pack-table-is-no-warning.md) | `known_issue_a_damaged_table_is_reported` |
| [One flipped bit hid much of the archive's history](damaged-page-hides-archives-history.md) | `it_rebuilds_a_damaged_page_that_the_members_no_longer_have` |
| [A member's doubt ended before it had the log](doubt-ends-before-log-is-copied.md) | `a_member_stays_in_doubt_while_it_has_the_floor_and_not_the_log` |
| [A member in doubt elected a shorter log in the old generation](doubting-member-lowers-its-floor.md) | `a_member_in_doubt_elects_no_shorter_log_when_a_second_disk_is_lost` |
| [A dropped history's files filled a gap](dropped-history-fills-a-gap.md) | `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` |
| [A relay that died in a restore cut off all that the archive held](dying-relay-cuts-off-archive.md) | `a_relay_that_is_given_up_after_its_newest_page_cuts_off_nothing` |
| [A lineup under a stolen earlier key held a restore up](earlier-key-holds-restore-up.md) | `nor_does_one_under_a_key_from_before_the_backup` |
| [An empty relay took the dropped history from members that restored an earlier log](empty-relay-takes-dropped-history.md) | `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` |
| [A false `--vouch` loses trades](false-vouch.md) | `nor_with_one_that_was_falsely_vouched_for` |
| [One fast clock at a restore let that log outrank the next restore's](fast-clock-numbers-generation.md) | `a_fast_clock_numbers_no_generation` |
| [An archive with a full disk deleted epochs that it had synced](full-archive-deletes-synced-epochs.md) | `a_full_disk_takes_no_epoch_that_it_had_synced` |
| [Giving up the archive's last seconds lost all its past days](given-up-archive-loses-past-days.md) | `after_a_recovery_it_keeps_its_earlier_files_and_serves_none_of_the_lost_ones` |
| [A relay that was given up held a later restore up with its files](given-up-relays-files-hold-a-restore.md) | `a_relay_that_was_given_up_holds_no_restore_with_its_own_files_of_a_gap` |
| [`backup` waited ten minutes for a member whose disk hung](hung-disk-stops-backup.md) | `a_backup_passes_over_a_member_whose_reads_hang` |
| [An idle relay shut an address out for four minutes after its line had recovered](idle-relay-shuts-out-address.md) | `a_crowds_trouble_is_forgotten_once_its_line_is_sound` |
| [A backup kept files of an abandoned history](interrupted-backup-keeps-other-history.md) | `a_folder_with_files_of_a_history_that_was_given_up_is_refused` |
| [An interrupted `recover` gave every subscriber `rewritten`](interrupted-recover-alarms-everyone.md) | `not_even_if_the_members_restart_before_the_next_run` |
| [A restore waited for an own relay that had never run](issued-own-relay-holds-restore.md) | `unused_credentials_block_a_start` |
| [A restore from before a rotation halts until the next one](key-rotated-after-backup.md) |  |
| [A restore could not take back a checkpoint that took over 30 s](large-checkpoint-never-taken-back.md) |  |
| [Listing the archive made it a stranger](listing-the-archive-makes-it-a-stranger.md) | `the_archive_gets_no_other_relays_credentials` |
| [After a recovery, `serve` handed out results of the lost history](lost-results-served-again.md) | `a_result_of_a_lost_history_is_given_to_no_later_reader` |
| [New disks, new members and rollbacks forgot the archive](members-forget-own-relays.md) | `members_that_each_get_a_new_disk_remember_an_own_relay` |
| [Moving the archive deleted what it lacked](moved-archive-loses-what-members-kept.md) | `members_keep_what_the_archive_lacks_while_it_moves` |
| [A crowd on a link that was 85% full of packets did not recover from a cut](nearly-full-link-never-recovers.md) | `a_crowd_gets_clear_of_a_cut_on_links_that_are_nearly_full_of_packets` |
| [A new archive never fetched the history before a gap](new-archive-lacks-history-before-a-gap.md) | `it_fetches_the_history_before_a_gap` |
| [Replacing the only member halted the feed while a listed relay was down](new-member-takes-over-in-doubt.md) | `the_only_member_is_replaced_while_a_listed_relay_is_down` |
| [New disks and members forgot what the archive lacks](new-members-forgot-what-the-archive-lacks.md) | `what_the_archive_lacks_outlasts_the_members_that_it_told_until_it_calls_or_is_removed` |
| [A member with a later log than the restored one stalled or panicked](newer-backup-breaks-member.md) | `a_member_that_returns_with_a_later_log_than_the_restored_one_joins_the_others` |
| [A restore undid a revocation that the 0.2.0 command had made](old-revocation-undone-by-restore.md) | `so_does_one_that_the_command_of_the_release_before_has_made` |
| [One damaged page at the only relay made a restore give up all trades before it](one-bad-summary-loses-all-since-backup.md) | `a_page_that_no_relay_has_is_made_anew_and_cuts_off_no_trades` |
| [One swapped disk halted the feed after a true vouch](one-disk-swap-halts-after-vouch.md) | `no_relay_halts_a_true_vouch_or_the_swap_of_one_disk_after_it` |
| [One wiped disk put two members in doubt](one-wiped-disk-puts-two-in-doubt.md) | `one_lost_disk_starts_no_generation_beside_a_sound_majority_that_has_no_leader` |
| [A recovery dropped the log's open page at a gap](open-page-dropped-at-a-gap.md) | `so_is_the_open_page_of_a_member_that_has_kept_its_disk` |
| [A restore did not ask an own relay that was added after `init`](own-relay-added-later-unheard.md) | `an_own_relay_that_no_node_file_names_is_heard` |
| [A stale relay that other relays fed deleted the trades that a restore needed](own-relays-move-stale-relay-on.md) | `a_stale_relay_that_another_feeds_deletes_nothing_until_the_feed_moves` |
| [A partly copied backup restored without a word](partial-backup-restores-silently.md) | `a_restore_from_part_of_a_backup_says_so` |
| [A passing read error made the archive call sound history gone](passing-read-error-hides-history.md) | `the_only_copy_of_a_file_is_read_again_after_a_passing_error` |
| [Subscribers behind a policer might never recover](policer-hides-its-losses.md) | `a_policer_cannot_hide_its_losses_from_the_survivors_of_a_dead_site` |
| [A power cut left a gap in a recording for good](power-cut-leaves-gap-in-recording.md) | `a_recording_has_no_gap_after_losing_what_was_not_synced` |
| [The archive took torn fetched files for whole after a power cut](power-cut-tears-fetched-files.md) | `a_fetched_file_that_a_power_cut_tore_is_missing_after_the_restart` |
| [`recover` and `members replace` dropped the trades from before a long outage](recover-drops-trades-before-an-outage.md) | `what_is_only_kept_for_an_outage_is_handed_out_and_fetched_again` |
| [After a recovery, a lost disk's key forged results](recovery-retires-no-key.md) |  |
| [A relay that had just started passed for an empty one, and could delete what a restore needed](relay-acts-before-its-first-view.md) | `a_stale_relay_that_another_feeds_deletes_nothing_until_the_feed_moves` |
| [A restore never heard a relay behind a web server](relay-behind-web-proxy-unheard.md) | `a_restored_exchange_gets_heads_and_files_from_a_relay_behind_a_web_server` |
| [After a restore, `relays add` signed removed relays back in](relays-add-after-restore-revives-removed.md) | `a_removal_holds_whether_the_file_or_the_members_have_missed_it` |
| [Repeating a replacement after a restore was refused](repeated-replacement-refused.md) | `the_successor_may_start_before_the_members_have_their_next_snapshot` |
| [A replaced member opened the key of a later recovery](replaced-member-opens-later-keys.md) | `a_replaced_member_gets_no_key_although_only_a_relay_knows_of_its_replacement` |
| [A replaced member that was left running took over a restored exchange](replaced-member-spoils-restore.md) | `a_replaced_leader_that_was_left_running_is_named` |
| [A restart in a recovery left `salvage` without the trades before a gap](restart-empties-salvage.md) | `the_trades_from_before_that_gap_are_salvaged_although_the_members_restart` |
| [A relay that restarted during the outage made a restore wait for ever](restarted-relay-hangs-restore.md) | `a_relay_that_restarts_during_the_outage_still_hands_over_its_open_page` |
| [A restore by root made a folder that the service could not write](restore-as-root.md) | `a_restore_by_root_leaves_the_files_to_the_nodes_user` |
| [Members that set their logs aside kept the last holder from starting](restore-beside-survivor-deadlocks.md) | `members_that_set_their_logs_aside_do_not_keep_the_holder_of_the_newest_from_starting` |
| [A restore beside a running member signed epochs twice](restore-beside-survivor-signs-twice.md) | `a_survivor_that_is_behind_signs_nothing_with_two_restored_members` |
| [A restore dropped the trades that a witness had kept for the archive](restore-drops-what-a-witness-kept.md) | `what_the_archive_lacks_is_wanted_after_a_jump_until_the_feed_has_moved` |
| [A restore after a long outage made the relays delete the only copy](restore-expires-relays-copy.md) | `nothing_is_signed_before_the_members_have_the_files_that_a_relay_holds` |
| [After a restore, a retried job signed its rows again](restore-forgets-stream-and-doubles.md) | `a_publisher_that_a_restore_has_lost_does_not_resume_at_row_1_when_it_is_added_again` |
| [A restore said nothing of a damaged or absent list of relays](restore-ignores-damaged-relay-list.md) | `a_restore_says_when_the_list_of_relays_is_damaged_or_absent` |
| [A restore kept the files of a lost history, and the exchange signed false sums](restore-keeps-files-of-lost-history.md) | `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` |
| [A second restore revived a history that was given up](restore-revives-given-up-history.md) | `a_history_that_was_given_up_is_not_taken_back_for_answering_first` |
| [A restore revived a replaced `archive.toml`](restore-revives-replaced-archive-file.md) | `the_operators_file_records_when_the_archive_got_new_credentials` |
| [A restore waited for members that had been replaced](restore-waits-for-replaced-members.md) | `it_does_not_need_those_members_if_only_the_operator_knows_of_their_successors` |
| [A restore while the relays were silent signed epochs twice](restore-while-relays-silent.md) | `a_silent_relay_is_waited_for_through_restarts_although_a_stale_one_answers` |
| [Restored members deleted what the archive lacked](restored-members-keep-nothing-for-archive.md) | `restored_members_keep_what_the_archive_may_lack` |
| [Members that were restored with their memory began no stint](restored-memory-begins-no-stint.md) | `a_member_whose_wall_clock_shows_that_it_has_missed_time_begins_a_stint` |
| [The operator's commands found no leader while a restored old member led](restored-old-member-leads-unseen.md) | `commands_find_a_leader_that_the_operators_file_lacks` |
| [After a restore, `keys rotate --retire` made a retired key count again](retire-after-restore-revives-key.md) | `serials_and_the_lowest_that_counts_rise_although_no_relay_remembers_them` |
| [A restore takes pages within a gap on the word of a key that was retired since the backup](retired-key-vouches-within-gap.md) | `but_not_if_their_key_was_retired_since` |
| [A given-up member returned, and filled a gap with trades of its lost history](returning-member-fills-gap-with-dead-trades.md) | `files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart` |
| [`keys rotate` after a restore dropped trades, or used a serial twice](rotate-after-restore-drops-trades.md) | `a_new_key_waits_for_the_relays_and_then_follows_the_lost_one` |
| [In Rust, a cursor of 0.1.0 still gave a `SELECT *` its whole window again](rust-cursor-file-settles-a-doubt.md) | `a_file_of_the_first_release_is_left_as_it_is_until_its_owner_says_what_came_before` |
| [Relays that shared a list of upstreams hid the archive from clients](shared-upstream-list-hides-the-archive.md) | `so_it_is_at_a_site_whose_relays_name_themselves_and_each_other` |
| [A query that waited for a silent archive never named it](silent-archive-is-never-named.md) | `the_application_is_told_if_it_is_silent` |
| [A checkpoint of 4 kB exhausted the memory of a recovering leader](small-checkpoint-exhausts-memory.md) | `a_checkpoint_gets_no_more_rows_or_bars_than_it_has_lanes` |
| [A stale relay ended the hearing of a restored exchange](stale-relay-ends-hearing.md) | `a_relay_that_only_a_newer_list_names_is_heard_although_all_on_the_old_one_have_answered` |
| [A restored exchange moved a stale relay on before it had that relay's files](stale-relay-fed-before-it-is-read.md) | `nothing_is_signed_before_the_members_have_the_files_that_a_relay_holds` |
| [What a stale relay held within a gap went only to `salvage`](stale-relays-files-only-salvaged.md) | `relays_that_stall_hold_up_no_other_that_hands_history_back` |
| [Behind nginx, `status` passed an ordinary relay as the archive](status-passes-ordinary-relay-as-archive.md) | `status_knows_an_ordinary_relay_from_the_archive_behind_a_web_server` |
| [A restart during a recovery let a dead relay cut the others off](step-back-forgotten.md) | `nor_does_it_if_the_members_restart_first` |
| [A second recovery uses a timeline's number again](timeline-number-used-twice.md) | `timeline_number_is_used_again` |
| [Members that were upgraded while the archive was down deleted what it lacked](upgrade-beside-a-dead-archive.md) | `it_keeps_its_trades_for_the_archive_that_init_has_named` |
| [A replaced member's `node.toml` opened the signing keys in later backups](vault-key-never-changes.md) | `the_file_of_a_replaced_member_opens_no_later_key_in_a_backup` |
| [A true `--vouch` after a damaged vote file ruined the log](vouch-after-damaged-vote-ruins-the-log.md) | `a_vouch_after_a_damaged_vote_goes_on_above_the_log` |
| [A restore never ended once most of the backup's members had been replaced](vouch-after-most-members-are-replaced.md) | `a_backup_is_restored_although_most_of_its_members_are_replaced` |
| [A witness deleted the trades that it had confirmed while the archive was down](witness-deletes-what-the-archive-lacks.md) | `a_relay_that_follows_a_witness_learns_from_it_that_the_archive_is_declined` |

## The exchange and its witnesses

| Bug | Test |
|---|---|
| [A relay stopped for good once every member that it knew was replaced](all-members-replaced.md) |  |
| [Any relay at a witness's address could answer for it](any-relay-answers-for-a-witness.md) | `no_other_relay_at_its_address_answers_for_a_witness` |
| [A killed witness could not replay to the epochs that it had confirmed](checkpoint-older-than-trades.md) | `a_killed_node_of_a_wide_and_quiet_market_replays_to_its_end_whatever_has_expired` |
| [With one member down, a clean stop during an election halted the feed](clean-stop-during-an-election.md) | `and_one_that_gets_any_other_entry_which_the_stopped_run_had` |
| [`keys rotate --retire` retired nothing if its output was closed](closed-output-skips-retire.md) | `a_rotation_retires_old_keys_even_if_nobody_reads_its_output` |
| [A cold start began its stint after epochs that only one member had closed](deposed-leaders-image-hides-a-branch.md) | `a_cold_start_marks_the_epochs_that_only_the_former_leader_had_closed` |
| [Behind the manual's firewall, a member never got its history back](documented-firewall-keeps-history-from-members.md) | `a_member_gets_history_back_although_it_cannot_reach_the_others_feeds` |
| [A clean restart halted the feed while the third member caught up with an earlier leader](earlier-leaders-entries-void-a-clean-stop.md) | `so_does_one_that_catches_up_with_an_earlier_leaders_committed_entries` |
| [An erased witness hid a rollback](erased-witness-hides-a-rollback.md) | `a_witness_with_a_new_folder_confirms_no_cold_start_until_the_operator_vouches` |
| [A far member with an empty disk never caught up](far-member-with-empty-disk-never-rejoins.md) | `a_far_member_with_an_empty_disk_catches_up` |
| [A rollback in a feed's first minute signed over trades](first-minute-needs-no-witness.md) | `a_feed_that_has_signed_needs_its_witnesses_in_its_first_minute` |
| [One flipped bit invented a witness](flipped-bit-invents-witness.md) | `no_flipped_bit_invents_an_entry` |
| [Members kept files of a history that was given up](foreign-files-outlive-a-leap.md) | `so_it_does_although_it_crashes_meanwhile` |
| [A witness with a full disk confirmed a page that it had not stored, and dropped one that it had](full-witness-confirms-unstored-page.md) | `it_claims_no_page_that_has_not_fitted_although_smaller_files_do` |
| [A member that was given up brought its history back](given-up-member-revives-its-history.md) | `nor_does_a_member_that_was_given_up_bring_it_back` |
| [A leader whose log file was on its hung disk did not hand over](hung-disk-with-log-stops-the-feed.md) | `servers_work_although_their_standard_error_is_stuck` |
| [A leader whose disk hung reported that it led in its successor's term](hung-leader-claims-its-successors-term.md) | `a_leader_whose_disk_hangs_does_not_claim_its_successors_term` |
| [After an interrupted replacement, a rotation stopped a sitting member](interrupted-replacement-dooms-a-member.md) | `a_replacement_that_never_took_effect_costs_no_member_its_key` |
| [A witness's jump stranded the trades that it had confirmed](jump-strands-confirmed-trades.md) | `a_restore_gets_the_trades_that_a_witness_had_confirmed_before_it_jumped` |
| [A leader on a slow line signed nothing and kept the lead](leader-with-a-slow-line-never-hands-over.md) | `a_leader_that_is_too_far_to_know_the_time_gives_way` |
| [A relay that was both listed and the operator's stayed a witness](listed-own-relay-stays-a-witness.md) | `removed_relay_stays_a_witness` |
| [Members that had lost their record of witnesses took a listed relay's word](lost-record-of-witnesses-fails-open.md) | `members_that_have_all_lost_their_record_learn_again_which_witnesses_are_established` |
| [Waiting runs took running ones' seats at a new leader](many-streams-leader-change.md) | `a_running_stream_gets_back_in_while_new_ones_wait_and_are_told_why` |
| [A member was not ready although the feed moved](member-unready-beside-a-moving-feed.md) | `records_that_a_cold_start_may_have_made_prove_no_run` |
| [Members took trades files with the heads of a given-up history](members-take-heads-of-given-up-history.md) |  |
| [With one member down, moving another to a new disk halted the feed](moved-disk-halts-beside-a-dead-member.md) | `a_member_gets_a_new_disk_after_a_clean_stop_while_another_is_down` |
| [A restart while the only member was replaced could halt the feed](new-only-member-restarts.md) | `the_only_members_successor_restarts_as_it_takes_over` |
| [Jobs of 0.3.0 stopped when the members were upgraded](old-pipes-stop-when-members-upgrade.md) | `the_commands_of_earlier_releases_do_not_repeat_their_unnamed_runs` |
| [With the usual limit on open files, about 1,000 streams killed the members](open-file-limit-kills-the-members.md) | `more_callers_than_a_node_may_open_files_do_not_stop_it` |
| [Commands took the operator's files from their owner, and replaced links](operator-files-lose-link-and-owner.md) | `the_operators_files_stay_where_their_links_lead` |
| [A long outage of the exchange ended connected subscribers' queries](outage-ends-hourly-queries.md) |  |
| [A returning member counted an outage towards its retention](outage-expires-returning-members-history.md) | `a_member_that_has_missed_an_outage_gets_the_trades_before_it_with_or_without_its_files` |
| [Of two overlapping replacements, the operator's files kept one](overlapping-replacements-lose-one.md) | `two_replacements_that_overlap_both_reach_the_files` |
| [A listed relay took gigabytes of an exchange node's memory with 16 kB](relay-inflates-exchange-memory.md) |  |
| [Relays that crashed as the exchange lost its disks lost their last epochs](relays-die-with-exchange.md) | `a_relay_that_is_killed_while_the_feed_moves_starts_where_it_was` |
| [A removed relay of the operator's kept its rank](removed-own-relay-keeps-its-rank.md) | `a_removed_relay_of_the_operators_is_a_stranger` |
| [One `query()` after another went round the relays, frozen ones too](repeated-query-rotates-relays.md) | `one_query_after_another_goes_to_the_relay_that_answered_the_last` |
| [`members replace` dropped the operator's own relays from `upstreams`, and accepted an old member that never was](replace-drops-own-upstreams.md) | `two_replacements_that_overlap_both_reach_the_files` |
| [A member that was silent for 10 s was removed before its files were copied](replace-removes-silent-member.md) | `a_dead_member_that_may_hold_the_only_copy_of_a_file_is_replaced_only_if_it_is_declared_lost` |
| [Replacing a dead member shortened the retention](replace-shortens-retention.md) | `the_successor_of_a_dead_member_keeps_as_much_as_that_did` |
| [Replaced credentials counted again after the members restarted](replaced-credentials-return.md) | `replaced_credentials_stay_replaced_after_a_restart` |
| [New credentials voided a running witness's word, and `status` showed it as ok](replaced-credentials-void-a-witness-unseen.md) | `replaced_credentials_lose_their_open_link` |
| [A replaced member made the present members set their logs aside](replaced-member-wipes-successors-log.md) | `a_starting_member_does_not_believe_the_one_that_it_replaced` |
| [A replaced node that two members refused logged 17 lines a second](replaced-node-floods-its-log.md) | `a_replaced_member_that_several_refuse_keeps_naming_one` |
| [`members` could mistake which numbers were replaced](replaced-number-is-used-again.md) | `a_new_node_gets_no_number_that_only_the_operators_file_has_as_replaced` |
| [A new member got the retention of `init`](replacement-forgets-retention.md) | `a_new_member_keeps_as_much_history_as_the_old_one` |
| [After a replacement, members no longer knew their home relays](replacement-loses-home-relays.md) | `members_tell_the_feed_who_they_are_after_a_replacement` |
| [A restart made an empty member forget an own relay](restart-forgets-told-own-relay.md) | `so_it_is_by_empty_members_beside_one_that_is_restored_and_after_they_restart_without_that` |
| [Members that restarted together waited ten seconds](restarted-members-wait-ten-seconds.md) | `a_boot_id_that_cannot_be_committed_holds_up_no_survey` |
| [A returning member set its sound log aside](returning-member-drops-its-log.md) | `the_feed_goes_on_when_a_member_returns_that_was_down_while_another_got_a_new_disk` |
| [A revocation stayed on one member](revocation-stays-on-one-member.md) | `a_relay_that_missed_a_revocation_gets_it_from_the_next_leader` |
| [`keys rotate` on a machine with a slow clock halted the feed](rotate-with-slow-clock-halts-feed.md) | `a_key_lasts_from_the_feeds_time_and_not_the_operators` |
| [Members with a short retention let a relay delete what another member still lacks](short-member-feeds-stale-relay.md) | `members_that_keep_less_wait_until_one_that_keeps_more_has_its_files` |
| [On slow disks, each campaign overtook the last](slow-disks-never-elect-a-leader.md) | `slow_disks_elect_a_leader_without_overtaking_each_vote` |
| [A survivor recorded a head that lost members had reported, and every node stopped for good](stale-reports-stop-every-node.md) |  |
| [`status` hid the members' missing files](status-hides-members-missing-files.md) | `status_names_a_member_that_lacks_history_and_a_replacement_that_was_given_up` |
| [`status` hid a replacement that was given up](status-misses-abandoned-replacement.md) | `status_names_a_member_that_lacks_history_and_a_replacement_that_was_given_up` |
| [Nothing showed that history was not being synced](status-misses-hung-history-disk.md) | `a_sync_of_history_that_never_returns_is_warned_of` |
| [`status --quick` failed for a relay behind a web server](status-misses-relay-behind-nginx.md) | `status_reaches_a_listed_relay_behind_nginx` |
| [`status` passed a relay whose TCP port was blocked](status-passes-relay-without-tcp.md) | `a_relay_that_takes_only_datagrams_is_warned_of` |
| [`status` rejected honest nodes just after a rotation](status-rejects-nodes-after-rotation.md) | `no_node_is_blamed_just_after_a_rotation` |
| [The step back dropped trades that the members had fetched](step-back-drops-fetched-trades.md) | `files_that_it_has_handed_over_stay_although_that_leaves_a_gap` |
| [A witness confirms epochs that it never stored](witness-confirms-expired-epochs.md) | `a_witness_confirms_nothing_from_before_its_retention` |

## Clients and recordings

| Bug | Test |
|---|---|
| [After a power cut, `watch --after --record` could not run again](after-cannot-resume-recording-after-power-cut.md) | `a_page_of_zeros_is_cut_off_only_where_it_may_never_have_been_synced` |
| [A failed `subscribe` stored each place under another query in Python](answered-interval-mixes-up-places-python.md) |  |
| [A failed `subscribe` shifted every later id in JavaScript](answered-interval-mixes-up-query-ids-js.md) |  |
| [A lost settlement price got no `rewritten`](answered-interval-untold-of-rewrite.md) | `an_interval_that_has_had_its_result_is_told_running_or_resumed` |
| [Behind nginx, a restart of `serve` ended a browser's stream for good](browser-stops-at-restart-behind-nginx.md) | `nginx_as_the_manual_sets_it_up_shows_a_cut_and_has_a_browser_try_again` |
| [A cut line in a compressed pipe was signed](compressed-pipe-torn-line.md) | `a_cut_line_that_was_packed_whole_is_held_back` |
| [After `copytruncate`, `watch` went on from an older copy](copytruncate-takes-an-older-copy.md) | `an_earlier_rotations_copy_is_not_taken_for_it_although_both_start_alike` |
| [On Python 3.10, Ctrl-C could lose a result](ctrl-c-loses-result-on-3-10.md) | `test_an_interrupt_at_any_jump_loses_no_result` |
| [A cursor forgot a key that was seen between results](cursor-forgets-retired-key.md) | `a_new_key_is_saved_although_no_result_shows_it` |
| [`--cursor` overruled the history in `--after`](cursor-overrules-history-of-after.md) | `a_reader_is_told_by_what_it_says_that_it_has_and_a_command_by_what_it_was_given` |
| [A cursor's sync for each result left live queries behind](cursor-sync-leaves-queries-behind.md) | `but_queries_share_a_sync_until_one_of_them_has_another_result` |
| [A receipt that was cut short verified](cut-receipt-verifies.md) |  |
| [The demo's market stopped when its page had killed most relays](demo-stops-when-most-relays-are-killed.md) |  |
| [An evicted subscription of `serve` ran on for a second](evicted-subscription-runs-on.md) | `a_subscription_that_nobody_reads_yields_its_seat_and_ends` |
| [A batch that was stored and then lost got no `rewritten`](exec-batch-lost-untold.md) | `a_result_that_was_in_hand_is_told_of_even_if_it_is_lost_while_earlier_ones_come_again` |
| [A prompt reader of `serve` on a far path stayed stale](far-reader-of-serve-stays-stale.md) | `a_far_reader_is_not_taken_for_a_slow_one` |
| [A kill made `watch` say `rewritten` of good results](file-read-back-loses-history.md) | `a_result_that_is_read_back_from_a_file_keeps_its_history` |
| [A file that was exported again gave an invented trade](file-rewritten-torn-trade.md) | `a_file_that_is_exported_again_during_its_run_gives_only_the_rows_that_were_checked` |
| [A finished query stayed `fresh` on `watch`'s screen](finished-query-stays-fresh-on-screen.md) | `a_terminal_calls_no_result_fresh_once_its_query_is_done` |
| [A cursor of 0.1.0 gave a `SELECT *` its whole window again](first-release-cursor-repeats-window.md) | `a_place_of_the_first_release_in_a_list_of_trades_needs_the_readers_word` |
| [Forked workers kept a killed subscriber's cursor locked](forked-worker-keeps-cursor-locked.md) | `test_a_forked_child_keeps_no_file_locked_for_a_parent_that_died` |
| [One failed write ruined a recording while results went on](full-disk-ruins-python-recording.md) | `test_a_recording_goes_on_where_a_write_failed` |
| [A full `serve` refused a reader of a query that it followed](full-serve-refuses-a-followed-query.md) | `a_full_server_takes_a_new_reader_of_a_query_that_it_follows` |
| [A place past 2^48 made a client spin](huge-place-hangs-client.md) | `a_time_in_the_place_of_an_epoch_is_refused` |
| [Ctrl-C in Python's `send` was reported as a bad number](interrupt-taken-for-bad-number.md) | `test_ctrl_c_while_a_number_is_read_is_not_taken_for_a_bad_row` |
| [After a kill, `watch --cursor` deleted another job's result, or skipped its own](job-after-kill-loses-result.md) | `nor_if_that_program_came_after_the_kill_and_has_gone` |
| [A `next()` that lost a race took its event with it](js-abandoned-next.md) |  |
| [A JavaScript error showed a URL's token](js-error-shows-token.md) |  |
| [A trap in JavaScript's `verify` ended every client](js-failed-verify-ends-clients.md) |  |
| [JavaScript resumed with a wrong `expired` after a bust](js-pending-cursor-wrong-expired.md) |  |
| [A query that no relay would serve was never told of a rewrite](late-cursor-untold-of-rewrite.md) | `a_query_that_no_relay_will_serve_is_told_before_it_ends` |
| [Any later `rewritten` let a recording of two histories pass](later-rewrite-excuses-mixed-recording.md) | `a_recording_goes_on_past_an_epoch_that_was_signed_twice_and_fails_only_if_it_hides_the_rollback` |
| [A later `subscribe` recorded an interval in vain](later-subscribe-records-interval-in-vain.md) |  |
| [Python's `latest()` knew only the relays of `feed.toml`](latest-misses-relay-list.md) | `test_latest_follows_the_operators_list_of_relays` |
| [Python's `latest()` accepted a retired key](latest-trusts-retired-key.md) | `test_a_key_that_was_seen_retired_stays_so_in_every_call_and_in_the_cursor` |
| [A new reader of `serve` never got past a relay that refused its query](new-reader-never-passes-refusing-relay.md) | `a_new_reader_gets_past_a_relay_that_refuses` |
| [A cursor of the first release lost its first window's trades](old-cursor-before-first-result-skips-trades.md) | `a_place_of_the_first_release_claims_no_earlier_result` |
| [`verify` refused an honest recording of 0.3.0 across two restarts](old-recording-across-two-restarts.md) | `an_old_recording_across_two_restarts_verifies` |
| [Open: one program can take every subscription of a `serve`](one-program-takes-every-subscription.md) | `known_issue_one_program_leaves_a_subscription_for_another_machine` |
| [One reader of a large window aborted `serve` for all](one-reader-exhausts-serves-memory.md) | `a_window_that_is_too_large_for_the_servers_memory_ends_only_its_own_reader` |
| [`watch --cursor` took another program's lines for its own](other-writer-makes-resume-skip.md) |  |
| [A relay could pad true proofs, and fill a recorder's disk](padding-fills-recording.md) | `stamps_that_the_signed_stint_does_not_follow_are_no_padding` |
| [The page called an `ON CHANGE` result fresh 30 s after every relay had died](page-calls-old-unchanged-result-fresh.md) |  |
| [The page called an old table fresh](page-shows-old-table-as-fresh.md) |  |
| [Open, but shorter: with every clock paused, old results can be fresh](paused-subscriber-clocks.md) | `a_pause_of_every_clock_goes_unnoticed_for_under_a_minute` |
| [`cursor({ query, epoch })` resumed with the whole window in `added`](pending-cursor-repeats-window-js.md) |  |
| [`cursor(pending)` skipped that result once its query was unsubscribed](pending-cursor-skips-after-unsubscribe-js.md) |  |
| [A pipe's random name was not printed](pipe-name-not-printed.md) | `a_run_whose_acks_pipe_is_full_ends_at_a_signal_and_says_how_to_go_on` |
| [`watch --cursor \| reader` skipped what was still in the pipe](pipe-reader-skips.md) | `a_slow_reader_that_dies_misses_no_result` |
| [Results that were piped into a cursor's output passed for its own](piped-results-pass-for-own.md) | `nor_if_they_came_through_a_pipe_after_the_kill` |
| [A hole in the output made `watch --cursor` repeat results](power-cut-hole-repeats-results.md) | `a_hole_is_cut_off_with_the_results_after_it` |
| [Python signed an odd lot as regular if its mark was a boolean](python-bool-kind-signed-regular.md) | `test_a_boolean_is_no_kind_and_no_ref` |
| [Open: a kill between a result and its cursor repeats that result](python-cursor-repeats-after-kill.md) |  |
| [Python's `flush()` did not return while another thread sent](python-flush-starves.md) | `test_flush_returns_while_another_thread_sends` |
| [Python's `query` and `latest()` judged a result before a slow sync](python-fresh-before-sync.md) | `test_a_single_result_is_judged_after_a_slow_disk_has_held_it_up` |
| [Rows in flight at a kill were acknowledged in neither run](python-resume-omits-acknowledgements.md) | `test_a_resumed_run_gets_the_acknowledgements_that_a_killed_one_missed` |
| [In Python's `subscribe`, an outage looked like no change](python-subscribe-hides-an-outage.md) | `test_an_outage_does_not_pass_for_no_change` |
| [Python's `Unchanged` was fresh at 6 s old](python-unchanged-falsely-fresh.md) | `test_an_unchanged_event_that_a_full_disk_held_up_is_not_fresh` |
| [`query` ignored signals and `--timeout` on a full pipe](query-ignores-signals-on-full-pipe.md) | `a_reader_that_does_not_read_holds_up_neither_a_signal_nor_the_timeout` |
| [A quiet query's recording lacked its last 10 s](quiet-recording-ends-early.md) | `a_quiet_querys_recording_reaches_the_time_at_which_it_stopped` |
| [A reader that acted only on fresh results got half of them 3 to 12 s old](reader-that-skips-old-results-gets-them-as-fresh.md) | `a_reader_that_was_slow_over_a_fresh_result_is_still_so_after_it_has_skipped_others` |
| [A receipt for a quiet past was refused because the market was busy](receipt-judged-by-present-market.md) |  |
| [A receipt that was made with a start proved nothing](receipt-with-a-start-proves-nothing.md) | `a_recording_that_would_lack_an_intervals_first_parts_is_refused` |
| [A resumed recording lacked its first results](recording-loses-first-results.md) | `nor_if_it_has_lost_even_a_querys_first_result` |
| [A recording to a file without a name was refused](recording-without-a-name-refused.md) | `a_recording_may_be_a_file_without_a_name` |
| [Refused pipes made the real stream impossible to resume](refused-pipes-push-out-the-real-stream.md) | `a_refused_pipe_leaves_no_stream` |
| [A restart of `watch` deleted another `watch`'s results](restart-deletes-other-watch-lines.md) | `another_watchs_results_stay_whatever_they_follow` |
| [A restart into the same pipe lost a result](restart-into-pipe-tears-a-result.md) | `a_run_does_not_lose_its_first_result_to_a_line_that_the_last_left_torn_in_a_pipe` |
| [A clean restart made a sound recording fail](restart-makes-recording-fail.md) | `a_run_with_only_an_unfinished_interval_leaves_the_other_runs_proven` |
| [A restarted relay caused a false `rewritten`](restarted-relay-forgets-branch.md) | `restarted_relay_shows_the_branch` |
| [Subscribing again left an old place that a later run went back to](resubscribe-leaves-old-place-python.md) | `test_subscribing_again_leaves_no_old_place` |
| [Results aged in a pipe or a socket, and still said `fresh`](results-age-in-a-pipe-or-socket.md) | `a_result_that_waits_for_room_in_a_pipe_is_judged_after_that` |
| [One flipped bit made a resume cut off synced proofs](resume-truncates-synced-recording.md) | `a_length_that_points_past_the_end_is_damage_and_no_torn_end` |
| [A resumed reader of `serve` lost ground and was not told](resumed-reader-loses-ground-untold.md) | `a_reader_that_resumes_behind_another_and_loses_ground_is_told_that_it_is_stale` |
| [A retired key forged a recording of `ALIGNED TO`](retired-key-forges-zoned-recording.md) | `a_retired_key_proves_nothing_behind_a_result_of_the_new_key` |
| [After a history was taken back, `rewritten` named too late an epoch](rewritten-names-too-late-an-epoch.md) | `one_who_followed_a_rollback_is_told_from_its_branch_when_the_other_history_is_taken_back` |
| [`serve` ended a download that it had cut as if it were whole](serve-ends-cut-stream-as-whole.md) | `a_slow_reader_for_whom_no_replay_is_free_sees_a_cut` |
| [`serve` did not tell a reader that its finished interval was lost](serve-finished-interval-untold-of-rewrite.md) | `a_result_of_a_lost_history_is_given_to_no_later_reader` |
| [`serve` marked old results fresh after a pause that its clients had noticed](serve-fresh-after-noticed-pause.md) | `no_old_result_is_fresh_after_a_pause_that_only_the_readers_subscription_has_noticed` |
| [A late reader of `serve` was not told of a symbol that had never traded](serve-late-reader-never-traded.md) | `every_reader_is_told_of_a_symbol_that_has_never_traded` |
| [Rust's `query` and `symbols` shifted a cursor's numbers](single-queries-shift-numbers.md) | `single_queries_use_up_no_number` |
| [A pipe's slow reader was never told](slow-pipe-reader-is-not-told.md) | `a_reader_that_leaves_results_in_the_pipe_is_told_that_it_has_fallen_behind` |
| [A slow reader got a burst of results as fresh, and a late one stayed stale](slow-reader-gets-a-burst-as-fresh.md) | `a_reader_that_takes_one_result_at_a_time_has_no_fresh_ones_queued_up` |
| [A recording of 8 MB made `verify` run out of memory](small-recording-exhausts-memory.md) | `only_so_many_steps_wait_for_their_result` |
| [`stale` came twice with no fresh result between](stale-comes-twice.md) | `stale_is_not_said_again_until_a_fresh_result_has_come` |
| [Open: a process that is stopped after its verdict still prints `fresh`](stop-between-verdict-and-print.md) |  |
| [`verify` refused a join in which `rewritten` had withdrawn every lost result](told-history-refused-when-joined.md) | `a_recording_goes_on_past_an_epoch_that_was_signed_twice_and_fails_only_if_it_hides_the_rollback` |
| [`verify` refused an honest recording for a rollback that it had been told of](told-rollback-spoils-later-results.md) | `a_rollback_that_was_told_does_not_count_against_results_that_missed_restarts` |
| [A torn result stopped `watch --cursor` for good in a file of another user](torn-output-of-other-owner.md) | `a_torn_result_is_cut_from_a_file_that_only_standard_output_can_write` |
| [A result that was cut short in a pipe swallowed its repeat](torn-result-in-shared-pipe.md) | `a_long_result_comes_whole_after_a_kill_into_the_pipe_that_was_getting_it` |
| [Partly open: a rollback of results that were recorded and never delivered spoilt a recording](undelivered-results-spoil-a-recording.md) | `results_that_still_wait_for_a_command_are_not_recorded` |
| [An id of a timeline that the feed never had made `serve` blame honest relays](unknown-timeline-blames-relays.md) | `an_id_of_a_timeline_that_the_feed_never_had_blames_no_relay` |
| [The advice for a stopped pipe signed every row twice](unstarted-pipe-advice-doubles.md) | `a_pipe_that_stops_before_its_first_row_is_offered_no_stream` |
| [`verify` of a folder exited with 1, as for a forgery](verify-folder-looks-forged.md) | `a_folder_is_wrong_input_and_no_forgery` |
| [`verify` proved a sum that was true in no history](verify-mixes-two-histories.md) | `the_parts_of_an_interval_count_only_if_they_are_shown_to_be_of_one_history` |
| [`verify` printed one receipt's price under another's query](verify-names-wrong-query.md) | `joined_receipts_show_each_result_under_its_own_query_and_none_may_lack_its_result` |
| [`verify` stopped at an epoch that was signed twice](verify-stops-at-epoch-signed-twice.md) | `a_recording_goes_on_past_an_epoch_that_was_signed_twice_and_fails_only_if_it_hides_the_rollback` |
| [A recording of several intervals failed if one had no result](withdrawn-interval-spoils-recording.md) |  |
| [Python deadlocked when a worker thread read a result](worker-thread-deadlocks-python.md) | `a_visitor_holds_no_lock_that_sliding_needs` |
| [Queries with a zone's name took a millisecond each to open](zoned-queries-start-slowly.md) | `beats_are_found_once_for_each_rhythm_and_never_taken_for_another_s` |
| [Reordered frames hid a change in a recording of `ALIGNED TO … ON CHANGE`](zoned-recording-hides-a-change.md) | `a_querys_results_only_move_forwards` |

## Relays, delivery and the feed

| Bug | Test |
|---|---|
| [A panic in one query's proof stopped the whole relay](a-panic-in-one-proof-stopped-the-relay.md) | `only_a_panic_in_a_proof_is_survived` |
| [Acknowledged trades had reached no relay](acknowledged-trades-reach-no-relay.md) |  |
| [On a far path, a query that was added later waited up to 70 s to start](added-query-waits-for-a-nonce.md) | `a_query_that_is_added_on_a_far_path_starts_at_once` |
| [An aligned board with a filter ended although the relay held its window](aligned-board-ended-within-retention.md) | `a_running_start_is_given_up_for_the_first_result_that_is_wanted` |
| [One subscriber's debt kept another out of a relay](anothers-debt-blocks-a-failover.md) | `a_debt_does_not_keep_out_the_same_subscription_from_another_address` |
| [A bad sector in `checkpoint` kept a relay from starting](bad-sector-in-checkpoint.md) | `a_checkpoint_with_a_bad_sector_counts_as_absent` |
| [A board of over 1,048,576 symbols had honest relays rejected](board-of-a-million-symbols-rejected.md) | `a_board_is_served_if_one_era_passes_a_frame` |
| [Broken trains kept a short shared queue full](broken-trains-keep-a-short-queue-full.md) | `a_tenth_are_cut_off_or_behind_a_narrow_link_and_the_others_do_not_notice` |
| [A catch-up made a subscriber slow to leave a dead relay](catch-up-slows-failover.md) | `a_relay_may_die_between_the_results_of_a_catch_up` |
| [A subscriber that kept changing a query stopped searching](changing-queries-starve-the-search.md) | `a_subscriber_that_keeps_changing_one_query_gets_another_back_after_its_stream_was_cut` |
| [A relay without credentials took checkpoints for ever](checkpoint-holds-up-its-epochs.md) | `checkpoints_and_epochs_do_not_wait_in_one_queue` |
| [Two damaged datagrams got an honest relay blamed](damaged-datagrams-blame-relay.md) | `damaged_datagrams_blame_no_relay` |
| [One damaged digit made a relay a stranger for good](damaged-issue-time-shuns-relay.md) | `a_damaged_time_is_forgotten` |
| [Open: an honest relay is `rejected` when a datagram and its repair are damaged and TCP is blocked](damaged-repair-blames-honest-relay.md) | `nor_if_the_repairs_are_damaged_too` |
| [Ending many queries stopped a relay's thread](dropping-queries-stalls-relay.md) | `queries_come_and_go_in_any_order_at_the_same_cost` |
| [Leases with no query grew a relay without bound](empty-leases-grow-without-bound.md) | `leases_with_no_query_count_against_the_limit_on_queries` |
| [Empty WebSocket messages kept a native subscriber from every other relay](empty-websocket-messages-starve-other-relays.md) | `one_poll_reads_only_a_little_of_a_flood_that_holds_no_bytes` |
| [A relay stayed ready with an expired certificate high in its chain](expired-upper-certificate-stays-ready.md) | `so_is_an_expired_certificate_above_the_issuers` |
| [A failover to relays without UDP took 8 to 30 s](failover-to-relay-without-udp.md) | `a_failover_soon_finds_a_relay_whose_firewall_drops_datagrams` |
| [Open in part: on a far path, a query went back and forth between a stream and trains](far-query-flaps-between-stream-and-trains.md) | `a_far_query_that_has_needed_a_stream_stays_fresh` |
| [Open: a far subscriber by stream keeps changing relays](far-stream-changes-relays.md) |  |
| [A far subscriber ignored three cookies in four](far-subscriber-ignores-cookies.md) | `subscribers_who_are_far_from_every_relay_soon_pass_a_dead_one` |
| [A far subscriber by TLS never left a removed relay](far-subscriber-never-leaves-relay.md) | `a_far_subscriber_by_stream_returns_to_its_preferred_relay` |
| [A relay that first showed a made-up stamp was never `rejected`](forger-is-never-rejected.md) | `a_forgery_is_rejected_although_a_stamp_came_before_it` |
| [A given-up upstream handed its dead history to an emptied relay](given-up-upstream-strands-new-relay.md) | `after_a_recovery_it_keeps_its_earlier_files_and_serves_none_of_the_lost_ones` |
| [Subscribers hung at a relay behind Caddy or Traefik](go-web-server-never-noticed.md) | `a_web_server_that_answers_only_after_a_whole_line_is_noticed_at_once` |
| [After a halt of the feed, a subscriber was told that a relay had had no room for 20 s](halt-is-reported-as-no-room.md) | `the_exchange_halts_for_twenty_seconds` |
| [Relays could see a head over 500 ms after its trades were acknowledged](head-leaves-after-acknowledgement.md) | `no_trade_is_acknowledged_before_its_head_has_left_for_the_relays` |
| [A relay that held nonces kept subscribers stale beside an honest one](held-nonces-keep-subscribers-stale.md) | `relays_that_hold_nonces_make_nobody_stale` |
| [Honest relays were rejected where an update was cut inside a span](honest-relays-rejected-on-cut-ladder.md) |  |
| [The folders of `init`, deployed again, signed the feed twice](init-folders-deployed-again.md) | `the_folders_of_init_sign_nothing_before_a_relay_answers_if_they_are_deployed_again` |
| [An interrupted `relays remove` could not be repeated](interrupted-removal-cannot-be-repeated.md) | `a_removal_holds_whether_the_file_or_the_members_have_missed_it` |
| [A joiner was slow to find a relay that had returned](joiner-slow-to-find-returned-relay.md) | `a_joiner_finds_the_one_relay_of_four_that_returns_within_a_round` |
| [No alert fired for a relay that lagged the feed, or was at its limit on files](late-or-full-relay-raises-no-alert.md) |  |
| [Late parts of a step kept a subscriber from the honest relay](late-parts-block-failover.md) | `a_late_home_is_left_although_it_sends_a_step_in_parts` |
| [Late datagrams from before a change of key had an honest relay rejected](late-trains-under-a-retired-key-blame-a-relay.md) | `nor_for_late_trains_under_a_key_that_has_since_been_retired` |
| [After a pause of the feed, a failover by stream took 6 to 10 s](late-word-slows-failover.md) | `a_pause_of_the_feed_is_no_reason_to_wait_for_silent_relays` |
| [A lying relay could tie a narrow `LIKE` to the cost of the whole board](liar-ties-prefix-to-board.md) | `a_narrow_prefix_is_cheap_again_after_a_relay_that_chose_the_board` |
| [A subscriber's only relay could end its query](lone-relay-ends-query.md) | `an_only_relay_can_refuse_a_new_query_but_not_end_a_live_one` |
| [A long relay list never reached subscribers by datagram](long-relay-list-never-sent.md) | `a_list_that_fits_no_train_comes_by_stream` |
| [An upstream could get an honest relay rejected with a lost history's cut](lost-cut-frames-honest-relay.md) | `a_relay_that_is_given_the_cut_of_a_lost_history_does_not_use_it` |
| [With three million symbols, no relay could start from a checkpoint](many-symbols-no-new-relay.md) |  |
| [After a stop, new queries left an honest relay that used a proof again](marker-spoils-reused-proofs.md) | `so_a_relay_uses_no_proof_again_from_within_a_stop` |
| [A rollback lost trades that a minority of the listed relays had confirmed](minority-of-relays-confirms.md) | `without_witnesses_a_trade_waits_for_half_of_the_listed_relays` |
| [A relay's MTU of 1,460 made subscribers hop and turn stale](narrow-interface-loses-trains.md) | `a_relay_whose_interface_is_narrow_sends_short_datagrams` |
| [Relays with new folders confirmed a rollback](new-folders-confirm-a-rollback.md) | `a_relay_with_a_new_folder_confirms_no_cold_start_and_a_recovery_goes_on_from_there` |
| [An undated feed file kept a removed relay in use](old-feed-file-keeps-removed-relay.md) | `a_relay_of_an_undated_file_is_left_once_it_is_off_the_list_and_stays_a_last_resort` |
| [An old signed list left a subscriber with only the liar, which ended its query](old-list-strands-subscriber.md) | `nor_does_a_list_that_is_newer_than_the_file_but_not_the_newest` |
| [A subscriber of 0.3.0 could mix two histories](old-subscriber-mixes-histories.md) | `once_history_may_have_branched_an_old_client_is_told_to_upgrade` |
| [An address with most leases was believed about others, or not about itself](one-address-holds-most-leases.md) | `a_rate_that_feigned_losses_have_cut_does_not_bind_a_few_others` |
| [Behind nginx, one user's bad line kept every new user out, untold](one-bad-line-shuts-proxied-relay.md) | `a_few_on_a_bad_line_keep_no_joiner_out` |
| [One message froze a subscriber for 40 s](one-bundle-freezes-subscriber.md) | `a_message_of_many_stamped_forgeries_is_not_read_to_its_end` |
| [One refused train made a relay send short datagrams until it restarted](one-refused-train-narrows-for-good.md) | `one_refused_train_does_not_make_an_interface_narrow_for_good` |
| [One subscriber within the limits filled a relay's memory](one-subscriber-filled-a-relays-memory.md) | `a_query_counts_by_its_memory_where_that_is_more_than_its_text` |
| [One connection shut an idle relay to every joiner](one-subscriber-shuts-out-joiners.md) | `queries_that_start_in_the_coming_epochs_are_no_backlog` |
| [One lease kept resumers out of an idle relay](one-subscriber-shuts-out-resumers.md) | `leases_that_claim_a_cut_keep_nobody_else_from_resuming` |
| [One piece of a log locked a subscriber out of older relays](piece-locks-out-older-relays.md) |  |
| [A lost `--prefer` relay was never asked again](preferred-relay-never-asked-again.md) | `an_unlisted_preferred_relay_is_asked_again_while_no_listed_one_answers` |
| [`prev_close` ended with `history_gone`, although the relay held its window](prev-close-ended-within-retention.md) | `a_previous_close_needs_no_history_from_the_window_before` |
| [`probe` rated a relay that served nobody new as always on time](probe-praises-relay-that-serves-nobody-new.md) | `a_relay_that_serves_nobody_new_is_blamed` |
| [A restart of the probe ended `RelayLies` after ten minutes](probe-restart-clears-relay-lies.md) |  |
| [A query aborted a relay that kept a lost history's files](query-aborts-relay-with-lost-files.md) |  |
| [A relay refuses for seconds after trouble (open)](refusals-after-trouble.md) | `joiners_whom_their_only_relay_refuses_by_datagram_are_soon_back` |
| [Subscribers whom a nearly full relay refused after a long cut stayed stale for up to 30 s](refused-after-a-long-cut-ask-slowly.md) | `those_whom_nearly_full_relays_refuse_after_a_long_cut_soon_ask_again` |
| [One address's refused queries kept every joiner waiting for 28 s](refused-queries-starve-joiners.md) | `a_newcomer_waits_for_one_job_of_each_other_address_and_of_each_neighbour` |
| [A subscriber never left a frozen relay while another of its queries was refused](refused-query-blocks-failover.md) | `nor_does_it_hide_a_query_that_fits_no_datagram` |
| [One refused query kept a subscriber at a draining relay](refused-query-pins-subscriber.md) | `a_refused_query_keeps_nobody_at_a_draining_relay` |
| [A relay that refused a query hid one that gets no datagrams](refuser-hides-relay-without-udp.md) | `a_relay_that_refuses_a_query_hides_none_whose_firewall_drops_datagrams` |
| [Where connections are rejected and datagrams pass, a search never slows (open)](rejected-connections-never-slow-a-search.md) | `a_search_slows_down_although_connections_are_rejected` |
| [Of two changes to the relay list, one undid the other](relay-changes-at-once-undo-removal.md) | `changes_of_the_relay_list_that_are_made_at_once_all_hold` |
| [After an outage, a relay replayed all of it](relay-crawls-after-outage.md) | `a_checkpoint_that_has_grown_old_while_the_feed_stood_still_is_not_replayed_from` |
| [A relay could hide a newer list of relays](relay-hides-a-newer-list.md) | `a_relay_cannot_hide_a_newer_list` |
| [A relay that was far behind jumped to another history](relay-jumps-without-comparing.md) | `after_a_rollback_it_keeps_its_history_although_its_last_epoch_has_expired_upstream` |
| [A relay whose disk had failed said that it was ready](relay-on-failed-disk-says-ready.md) |  |
| [A listed relay that gets no datagrams is found late (open)](relay-without-udp-found-late.md) | `a_failover_soon_finds_a_relay_whose_firewall_drops_datagrams` |
| [`relays add` took `tls://` off a listed relay](relays-add-drops-tls.md) | `adding_a_relay_again_by_its_bare_address_leaves_it_on_tls` |
| [Relays that answered and then withheld halved a search's pace](relays-answer-then-withhold.md) | `relays_that_answer_and_then_withhold_do_not_slow_the_search` |
| [Results that one subscriber asked for again kept out another at its address](repeats-keep-a-neighbour-out.md) | `results_that_one_asks_for_again_keep_no_other_at_its_address_out` |
| [Replaced credentials kept their open link](replaced-credentials-keep-their-link.md) | `replaced_credentials_lose_their_open_link` |
| [A replay across a change of clocks had an honest relay rejected](replay-across-clock-change-rejected.md) |  |
| [A relay never rejoined when its last epoch was missing upstream](retention-raised-strands-relay.md) |  |
| [Among late relays, a search could pass the only honest one](search-passes-the-honest-relay.md) | `one_relay_of_sixty_is_honest` |
| [Stale subscribers' searches kept a shared link full for good](searches-keep-a-shared-link-full.md) | `the_searches_of_those_behind_a_deep_queue_let_it_drain` |
| [A cut of 5 s stopped a relay from sending anything for over 15 minutes](short-cut-hangs-relay.md) | `a_relay_that_sends_nothing_is_not_ready` |
| [A query of every epoch kept a larger one's trains from being repaired](short-trains-spoil-a-long-ones-repair.md) | `steps_that_overflow_the_queue_stay_fresh_beside_a_query_of_every_epoch` |
| [Two relays of a site waited for each other's word on an expired file](siblings-wait-for-each-other.md) | `so_it_is_at_a_site_whose_relays_name_themselves_and_each_other` |
| [Silent name servers stopped the feed](silent-name-server-stops-the-feed.md) | `silent_name_servers_do_not_stop_the_feed` |
| [A relay on a slow line fetched checkpoints for ever](slow-checkpoint-never-catches-up.md) |  |
| [A relay could draw a first window out, and no other was asked](slow-first-window-holds-subscriber.md) | `a_first_window_that_is_drawn_out_is_fetched_elsewhere` |
| [A slow disk at the only follower stopped the feed](slow-follower-disk-stops-the-feed.md) | `trades_are_acknowledged_although_the_only_followers_writes_take_seconds` |
| [On a slow link, a first window beside a live query was fetched many times](slow-link-repeats-first-window.md) | `the_window_is_fetched_once` |
| [A relay that needed over 5 s for a first proof never replaced a frozen home](slow-relay-never-replaces-home.md) | `a_relay_that_takes_long_for_a_first_proof_replaces_a_frozen_home` |
| [A late duplicate datagram made an honest message fail verification](stale-fragment-joins-new-train.md) | `a_fragment_that_comes_twice_joins_no_later_train` |
| [A relay aborted a native subscriber by pings](standby-pings-exhaust-memory.md) | `pongs_that_the_peer_does_not_read_take_bounded_memory` |
| [Three bytes a second, or a mere lag, kept a subscriber from the honest relay](trickling-relay-holds-subscriber.md) | `a_late_home_is_left_although_steps_are_large` |
| [Behind a tunnel's MTU, a subscriber of several queries turned stale again and again](tunnel-leaves-several-queries-stale.md) | `a_tunnel_that_drops_whole_long_trains_holds_up_nobody_with_several_queries` |
| [A joiner took one dead and one busy relay for a crowd](two-silent-relays-pass-for-a-crowd.md) | `one_user_takes_all_that_it_may_and_others_still_join_and_resume` |
| [A relay that once reached itself never dialled that upstream again](upstream-abandoned-for-good.md) | `an_address_that_once_led_to_the_relay_itself_is_dialled_again` |
| [A relay that is listed by a URL could not be given up](url-relay-cannot-be-given-up.md) | `relay_with_a_path_is_given_up` |
| [Waiting streams stalled the feed](waiting-streams-stall-the-feed.md) |  |
| [An honest relay's board with a `side` condition never verified in a wide market](wide-side-board-never-verifies.md) | `a_board_of_a_wide_market_that_has_missed_a_step_gets_updates_that_verify` |

## Proofs and storage

| Bug | Test |
|---|---|
| [A new query took the place of an unchanged one with the same meaning](added-twin-steals-place.md) | `a_query_keeps_its_place_although_one_of_the_same_meaning_is_added_before_it` |
| [An answered `DURING` query made every restart fail](answered-interval-blocks-resume.md) | `an_interval_that_has_had_its_result_is_passed_over_and_keeps_its_number` |
| [A bare `--after` was never told of lost history](bare-after-misses-lost-history.md) | `a_place_that_names_no_history_is_told_of_any_loss_and_of_nothing_once_it_is_past_the_stop` |
| [A board of very many symbols could stall across the upgrade to format 2](board-across-upgrade.md) |  |
| [A board within the kept history was refused in a quiet market](board-needs-expired-base-table.md) |  |
| [A long board of many thinly traded symbols was refused](board-over-many-eras-refused.md) | `a_step_that_passes_a_frame_is_served_if_the_windows_overlap_by_as_much` |
| [A catch-up of a query with two bounds passed a frame, and ended the query](catch-up-passes-frame.md) |  |
| [A query of 14 kB a second was refused as needing 2.7 MB](cheap-queries-were-refused-for-bytes.md) | `idle_symbols_are_weighed_at_what_they_take_live` |
| [Daily bars ended at their second result](daily-board-ends-for-history.md) |  |
| [Damaged symbols were signed](damaged-symbol-signed.md) | `damaged_text_never_becomes_a_symbol_or_a_ref` |
| [A query that home once declined was not asked there again](declined-query-not-asked-again.md) | `a_declined_query_is_offered_to_home_again_before_its_result_is_due` |
| [Requests for proofs that were thrown away starved live updates](discarded-proofs-starve-live-updates.md) | `costly_requests_wait_behind_live_updates` |
| [Failed writes kept their room](disk-stays-full-after-burst.md) |  |
| [One edit in a file's first rows signed the whole file again](edited-file-doubles.md) | `an_edited_copy_of_an_unnamed_input_is_refused_wherever_the_edit_is` |
| [Readers of one long step each took a subscription](equal-queries-use-up-subscriptions.md) | `late_readers_of_a_long_step_share_it_or_start_at_the_present_if_its_trades_are_gone` |
| [With a retention, a second history was never noticed](expired-fork-unnoticed.md) | `a_second_history_halts_the_feed_after_its_epochs_have_expired` |
| [One flipped bit in a pack made expiry erase newer history](expiry-punches-out-newer-history.md) |  |
| [A false proof took 261 MB or 7 s, and can still take 2 s](false-proof-takes-time-and-memory.md) |  |
| [On a far path, `ON CHANGE` turned stale where a plain query did not](far-on-change-turns-stale.md) |  |
| [A file that was lost again during its fetch was never fetched](file-lost-again-is-never-fetched.md) | `after_a_recovery_it_keeps_its_earlier_files_and_serves_none_of_the_lost_ones` |
| [A filtered board was refused at a quarter of its budget](first-window-overestimated.md) |  |
| [A first window repeated every idle lane for each 32 KiB of a busy one](first-window-resends-every-lane.md) |  |
| [`--resume` repeated an extended file whose stream was forgotten](forgotten-extended-file-doubles.md) | `a_file_that_has_grown_since_a_forgotten_run_published_it_is_refused` |
| [A node with a full disk could not start, even with the setting that it advised](full-disk-blocks-restart.md) |  |
| [`--resume` dropped a new file with exactly an earlier one's rows](identical-file-dropped.md) | `two_exports_of_a_short_file_are_one_stream` |
| [Trades at the top of a file were dropped](leading-rows-dropped.md) | `no_trade_is_taken_for_a_title_or_a_heading` |
| [`--resume` took another file's stream for its own](lookalike-file-dropped.md) | `a_file_that_only_looks_like_an_earlier_one_is_not_taken_for_it` |
| [`never_traded` named a symbol that had traded](never-traded-names-traded-symbol.md) | `no_new_query_is_answered_from_a_history_that_has_been_given_up` |
| [A page that was damaged as it was written was never fetched again](new-page-damage-never-repaired.md) |  |
| [A new reader was ended because another followed the same query](new-reader-ended-for-anothers-rhythm.md) | `late_readers_of_a_long_step_share_it_or_start_at_the_present_if_its_trades_are_gone` |
| [During an upgrade, 0.2.0's `--resume` repeated a file](old-command-repeats-file.md) | `a_file_that_went_under_its_plain_name_is_not_repeated_in_its_empty_stream` |
| [Passing refusals added up, and ended a healthy query](old-refusals-end-a-healthy-query.md) | `refusals_of_different_times_do_not_add_up_to_an_end` |
| [`SELECT * … ON CHANGE` gave its window again when the clocks changed](on-change-repeats-trades-at-clock-change.md) | `a_window_that_begins_anew_after_results_that_were_held_back_repeats_its_trades` |
| [One address took every connection](one-address-takes-every-file.md) | `one_address_cannot_take_every_file` |
| [Five kinds of ordinary file were refused](ordinary-files-refused.md) |  |
| [A node disowned its own pages after a stint](own-pages-disowned-after-a-stint.md) | `a_replay_goes_on_past_a_stint_that_the_record_lacks` |
| [The page called a lost interval's result final](page-calls-lost-interval-final.md) |  |
| [The page called an unfinished interval final](page-calls-unfinished-interval-final.md) |  |
| [After an invalid query, the page kept the last one's values under the new text](page-keeps-value-under-invalid-query.md) |  |
| [The page misread `AS OF`, and a renamed symbol in `ORDER BY`](page-misreads-as-of-and-renamed-symbol.md) |  |
| [The page said "Stale: 0 s old" of a table that was 6 s old](page-says-stale-for-no-time.md) |  |
| [The page showed an answered `DURING` query as an outage, and ignored `never_traded`](page-shows-finished-interval-as-outage.md) |  |
| [The page showed an interval's last part as the answer for all of it](page-shows-last-part-as-whole.md) |  |
| [Small faults of the page](page-small-faults.md) |  |
| [A running `LIKE` with `last` ended when unrelated symbols were listed](prefix-ended-when-others-were-listed.md) | `a_running_query_that_is_refused_asks_as_a_new_one_before_it_ends` |
| [A `LIKE` was refused once 4,096 symbols had ever had its prefix](prefix-refused-past-4096-symbols.md) | `an_earlier_result_of_a_prefix_is_served_however_many_symbols_gain_it_later` |
| [A new query was answered from a history that had been given up](query-answers-from-lost-history.md) | `no_new_query_is_answered_from_a_history_that_has_been_given_up` |
| [`--max-query-bytes` did not hold a running query back](query-budget-was-never-enforced.md) | `a_new_lease_does_not_cancel_a_querys_debt` |
| [A query that started just after a rollback was answered from the lost history](query-just-after-rollback.md) | `nor_from_one_that_was_lost_a_moment_ago` |
| [`--resume` refuses a new file whose refs recur each day](recurring-refs-refuse-new-file.md) | `known_issue_two_days_of_a_still_market_are_not_alike_although_their_refs_recur` |
| [A growing file on standard input had its last line signed](redirected-file-torn-line.md) | `a_last_line_without_its_end_counts_only_once_its_writer_has_closed_the_file` |
| [A refused query slowed its neighbours' failover from 0.2 s to as much as 17 s](refused-query-slows-failover.md) | `a_stuck_query_slows_no_failover` |
| [Each restart left more copies of recent history](restarts-multiply-history.md) | `restarts_from_an_old_checkpoint_leave_one_copy_of_each_file` |
| [`--resume` after the upgrade repeated a file](resume-after-upgrade-republishes.md) | `streams_that_earlier_versions_named_are_resumed` |
| [`--resume` of an extended file signed its rows twice](resume-of-edited-file.md) | `a_file_that_was_extended_and_moved_is_continued_and_not_repeated` |
| [`--resume` repeated a file that was edited in its first rows](resume-of-file-edited-early.md) | `a_file_that_was_moved_and_edited_in_its_first_rows_is_not_repeated` |
| [With no note, `--resume` under other flags repeated a file](resume-with-other-flags.md) | `an_interrupted_file_that_is_read_with_other_flags_is_not_repeated_although_it_has_no_note` |
| [A query for history that nobody has got neither a result nor a refusal](retention-raised-query-hangs.md) |  |
| [`retention_s = 0` in `node.toml` erased every trade](retention-zero-erases-history.md) | `a_member_refuses_a_retention_of_zero` |
| [Rivals that kept fetching held up a wiped site's history](rivals-hold-up-history.md) |  |
| [The scrub read through the page cache](scrub-reads-page-cache.md) |  |
| [A node that could not open its history exited without the cause](start-on-a-full-disk-hides-the-cause.md) | `a_node_that_cannot_open_its_history_names_the_cause` |
| [A turnover near its symbol's last price was read as a trade](turnover-near-the-last-price-signed.md) | `a_total_with_an_unknown_label_is_known_by_its_numbers` |
| [Two equal queries swapped their places](twin-queries-swap-places.md) | `equal_queries_keep_their_own_places_whichever_is_removed_or_added_again` |
| [`--encoding` garbled a file that had the mark of UTF-8](utf8-mark-ignored-under-encoding.md) | `the_mark_of_utf_8_overrules_a_named_encoding` |
| [On a private address, a foreign page passed the guard and took every subscription](web-page-passes-the-guard.md) | `strangers_mistakes_and_requests_past_a_limit_are_refused` |
| [Two bugs of very wide boards no longer showed](wide-boards-were-listed-as-open.md) | `a_step_that_passes_a_frame_is_served_if_the_windows_overlap_by_as_much` |
| [Where TCP was blocked, a large first window never came](window-never-comes-without-tcp.md) |  |
| [A file stamped in the future skipped the wait](writer-clock-ahead-torn-line.md) | `a_last_line_without_its_end_counts_only_once_its_writer_has_closed_the_file` |
| [A growing file's last line was signed](writer-pauses-mid-line.md) | `a_last_line_without_its_end_counts_only_once_its_writer_has_closed_the_file` |

## Others

| Bug | Test |
|---|---|
| [The advice after a truncation skipped results](advice-after-truncation-skips-results.md) | `a_run_stops_when_its_file_is_truncated` |
| [An `--after` between two results skipped a bar or a bust](after-between-results.md) | `an_epoch_between_two_results_stands_for_the_earlier` |
| [`--after` saved a false size](after-saves-wrong-size.md) | `a_readers_word_keeps_the_size_of_the_same_result_and_invents_none` |
| [A change that had aged in a batch stayed stale for 10 s](aged-change-stays-stale.md) | `a_change_that_aged_in_a_batch_is_soon_followed_by_word_that_it_still_holds` |
| [Other streams erased a running one's acknowledgements](backfill-kills-live-stream.md) | `other_streams_do_not_erase_a_stream_s_acknowledgements` |
| [A quote after a backslash was moved within a ref](backslash-moves-quote-in-ref.md) | `a_quote_that_a_backslash_escapes_is_not_moved` |
| [A malformed address exited 1, so the units restarted it for ever](bad-address-restarts-for-ever.md) | `a_malformed_address_is_bad_input` |
| [A load balancer hid a rollback](balancer-hides-rollback.md) | `a_relay_that_shares_its_address_shows_its_head_unasked` |
| [Open: where TCP is blocked, one burst stops a list of trades](burst-stops-a-list-without-tcp.md) | `a_burst_stops_no_list_of_trades_where_no_connection_passes` |
| [The exactly-once recipe lost trades at a change of clocks](clock-change-skips-trades.md) | `trades_that_would_fall_between_windows_only_at_a_change_of_clocks_are_refused` |
| [`close` in one thread dropped the rows of a `send` in another](close-beside-send-drops-rows.md) | `test_a_send_between_the_last_flush_and_the_close_is_refused` |
| [`commit()` did nothing after an exception had left the loop](commit-ignored-after-exception.md) | `test_commit_counts_after_an_exception_has_left_the_loop` |
| [An `await` that was compiled for ES2016 looked like a race](compiled-await-looks-like-a-race.md) |  |
| [After a `copytruncate`, a true copy was refused, or read from too old a mark](copy-with-the-runs-result-not-recognised.md) | `a_copy_is_found_although_the_last_mark_is_from_before_the_first_result` |
| [A `copytruncate` just after a run's first result printed it twice](copytruncate-just-after-first-result.md) | `a_copy_is_found_although_the_last_mark_is_from_before_the_first_result` |
| [`copytruncate` lost results](copytruncate-loses-results.md) | `a_run_goes_on_from_the_copy_that_copytruncate_made` |
| [Behind nginx, any cut stream looked whole](cut-stream-looks-whole-behind-nginx.md) | `nginx_as_the_manual_sets_it_up_shows_a_cut_and_has_a_browser_try_again` |
| [A dead writer's cut line was signed](dead-writer-cut-line.md) | `a_line_that_stops_where_a_dead_writer_s_buffer_did_is_held_back` |
| [Rows of pyodbc and PySpark were read by position](driver-rows-read-by-position.md) | `test_rows_of_odbc_and_spark_are_read_by_name` |
| [Proxy variables were not read as curl reads them](empty-lowercase-proxy-goes-direct.md) | `proxy_variables_are_read_as_curl_reads_them` |
| [`sys.exit(0)` dropped the queued rows](exit-zero-drops-rows.md) | `test_a_forked_child_may_exit_within_its_parent_s_block` |
| [One address that feigned loss made everyone stale](feigned-loss-makes-others-stale.md) | `feigned_losses_leave_the_rate_to_the_others` |
| [`flush` returned for rows that never became trades](flush-confirms-swallowed-rows.md) |  |
| [Copies of all data folders signed epochs twice](folders-put-back-by-hand.md) | `copies_of_the_folders_that_are_put_back_by_hand_wait_for_the_relays_too` |
| [After a `copytruncate`, a log that follows the output was taken for the copy](following-log-taken-for-the-copy.md) | `a_log_that_follows_the_output_is_not_taken_for_its_copy` |
| [One forged racer was believed for ever](forged-racer-believed-for-ever.md) | `one_racer_is_not_believed_for_ever` |
| [The advice for a fork left out a step](fork-remedy-fails.md) |  |
| [A replay that gained on the present was called stale](gaining-replay-called-stale.md) | `a_replay_is_stale_only_once_it_has_stopped_gaining_on_the_present` |
| [Halts with a majority up, which stay](halts-with-a-majority-up.md) | `one_member_down_another_crashes` |
| [A `send` that raised `KeyboardInterrupt` had queued its rows](interrupted-send-queues-rows.md) | `test_a_send_that_ctrl_c_has_interrupted_cannot_be_doubled_by_a_retry` |
| [`itertuples()` drops integer refs that are a frame's index](itertuples-drops-integer-refs.md) | `test_integer_refs_in_an_index_outlast_itertuples` |
| [`--kinds` could not name a value that has a comma](kind-value-with-comma.md) | `a_flag_can_name_a_value_that_has_its_separators` |
| [One late answer turned a clean restart into a halt](late-answer-loses-a-clean-stop.md) | `a_late_answer_does_not_lose_the_position_of_a_clean_stop` |
| [After Ctrl-C, `latest()` gave the last call's result](latest-gives-old-result.md) | `test_latest_is_the_newest_although_ctrl_c_has_discarded_the_last` |
| [`latest()` gave an interval's first part, and `--from` was ignored](latest-gives-oldest-part.md) | `the_newest_result_of_an_interval_in_parts_is_the_last_that_has_ended` |
| [A live `DURING … EVERY` never turned stale](live-interval-never-stale.md) | `an_interval_turns_stale_unless_it_was_long_over_when_it_was_added` |
| [Open: a cut of four minutes marks a longer step stale](long-cut-marks-long-step-stale.md) | `known_issue_a_long_step_is_not_stale_after_four_minutes_without_a_nonce` |
| [A step of over four minutes was falsely marked stale](long-step-falsely-stale.md) | `a_step_that_outlasts_the_bound_turns_stale_only_when_its_result_is_overdue` |
| [A majority lost its logs, and no generation started](lowered-floor-skips-a-generation.md) | `a_clean_stop_counts_for_nothing_once_no_member_has_its_log` |
| [Three contradictions in the manual were settled by rewording](manual-contradicted-itself.md) | `test_a_kill_between_a_results_effect_and_the_cursor_repeats_nothing` |
| [With many threads a large update was refused for ever](many-threads-refuse-large-update.md) | `many_threads_have_room_for_an_update_above_one_threads_share` |
| [Mending an output could lose another program's lines](mending-output-moves-other-text.md) | `another_programs_text_is_never_moved` |
| [Named rows were read by position](named-rows-read-by-position.md) | `test_nothing_of_a_table_is_shifted_or_dropped_unseen` |
| [Some new names of streams were refused](new-name-refused.md) | `resuming_starts_a_stream_of_any_new_name` |
| [Node never failed over past a company whose name server was silent](node-never-fails-over-past-silent-names.md) |  |
| [With `> out 2>&1`, each `copytruncate` left a hole of zeros](note-of-a-truncation-leaves-a-hole.md) | `its_note_of_that_leaves_no_hole_in_a_file_that_has_standard_error_too` |
| [`Sub-total` was signed, and `110'165` as 110,165](other-totals-and-32nds-signed.md) | `a_total_is_refused_wherever_its_label_is_and_a_ticker_is_not` |
| [Runs beyond 64 failed with no fault](over-64-runs-fail-without-any-fault.md) | `other_streams_do_not_erase_a_stream_s_acknowledgements` |
| [`patience_s` never ended a run whose rows could not get through](patience-never-ends-on-one-way-line.md) | `patience_ends_a_stream_whose_leader_answers_and_gets_no_rows` |
| [A power cut repeated a burst of results](power-cut-repeats-a-burst.md) | `a_terminals_cursor_is_synced_before_each_result_however_fast_they_come` |
| [A power cut repeated results far older than a second](power-cut-repeats-old-results.md) | `the_last_results_before_a_lull_are_synced_during_it` |
| [Some proxy URLs that curl takes never connected](proxy-urls-that-curl-takes-fail.md) | `all_proxy_names_an_http_or_socks_proxy_unless_https_proxy_does` |
| [A quick rollback began no stint](quick-rollback-begins-no-stint.md) | `a_quick_cold_start_begins_a_stint_under_a_leader_that_has_kept_running` |
| [A reader of `SELECT *` that had fallen behind never caught up](reader-never-catches-up.md) | `a_reader_that_is_slow_over_its_replays_first_window_needs_no_second` |
| [`OPTIONS /readyz` passed in an outage](readyz-passes-options-check.md) | `a_query_gives_json_or_csv_and_nothing_once_results_are_stale` |
| [The manual's recipes brought a busted trade back](recipes-bring-busted-trade-back.md) | `test_the_script_does_not_bring_back_a_trade_that_was_deleted` |
| [A repeated correction brought a busted trade back](repeat-brings-back-busted-trade.md) | `a_file_that_arrives_during_a_search_never_gives_a_later_epoch` |
| [A result continued a torn error message](result-glued-to-torn-error.md) | `a_result_does_not_continue_a_torn_error_message` |
| [A resume or replay reported `stale` at once](resume-stale-before-first-bound.md) | `a_result_that_beats_the_first_nonce_is_stale_only_if_that_shows_it_old_or_takes_two_seconds` |
| [`--resume` skipped other rows of the same CRC-32](resume-with-equal-crc.md) | `rows_of_equal_length_and_crc_are_told_apart` |
| [A reader that resumed in an outage was never told `stale`](resumed-reader-never-told-stale.md) | `a_reader_that_resumes_after_old_results_in_an_outage_is_told_that_it_is_stale` |
| [A revoked certificate could hold 128 connections](revoked-certificate-holds-connections.md) | `a_revoked_certificate_holds_next_to_no_connections` |
| [Timeouts were fixed at the start](round-trips-rise-after-the-start.md) | `the_feed_goes_on_and_fails_over_after_the_round_trips_rise` |
| [Two runs that started together could both stop](runs-that-start-together-both-stop.md) | `a_second_start_leaves_the_first_time_to_send_its_rows` |
| [A second `close` returned for rows that were not acknowledged](second-close-returns.md) | `test_flush_does_not_confirm_other_rows_than_the_published_ones` |
| [A deliberate second correction was dropped with exit 0](second-identical-correction-dropped.md) | `a_correction_that_was_undone_is_neither_dropped_nor_made_again_unasked` |
| [A dict's `Side` was dropped](side-key-ignored.md) |  |
| [Some faults delay a signature for over 500 ms after the trade's stamp, which stays](signed-over-500-ms-after-the-stamp.md) |  |
| [A slow handshake blocked a failover](slow-handshake-blocks-failover.md) | `a_slow_handshake_is_waited_for_when_home_freezes` |
| [An application that lags gets no `stale` event](slow-reader-never-told-stale.md) |  |
| [A snapshot never crossed a narrow line](snapshot-never-crosses-a-narrow-line.md) | `a_snapshot_crosses_a_line_on_which_it_takes_seconds` |
| [A reader that follows the standard lost its id, and skipped results](standard-reader-loses-its-id.md) | `a_resumed_stream_opens_with_its_readers_id` |
| [`--resume` doubled the rows that a stopped run had in flight](stopped-run-in-flight-doubles.md) | `the_rows_that_a_stopped_run_had_on_their_way_do_not_follow_the_next_export_of_its_path` |
| [A stream was refused for another whose name began alike](stream-names-collide.md) | `resuming_a_family_s_name_does_not_repeat_one_of_its_streams` |
| [The ticker `SUM` was refused](ticker-sum-refused.md) | `a_total_is_refused_wherever_its_label_is_and_a_ticker_is_not` |
| [A torn plain line passed for a whole result](torn-result-passes-for-whole.md) | `a_torn_result_is_printed_again_although_other_text_has_ended_its_line` |
| [After the machine paused, trades were stamped up to 4.5 s early](trades-backdated-after-a-pause.md) | `nor_after_a_pause_that_only_the_wall_clocks_count` |
| [Trades were stamped before they were sent](trades-backdated-after-round-trips-rise.md) | `nor_after_the_round_trips_rise` |
| [A folder that was copied in two passes was called damaged](two-pass-copy-looks-damaged.md) | `a_gap_or_a_cut_that_the_snapshot_covers_does_not` |
| [Two replacements at once retired a new node for good](two-replacements-burn-a-node.md) | `two_replacements_at_once_can_both_be_finished` |
| [An unreadable record of outages kept a node from starting](unreadable-outages-stop-a-start.md) | `if_the_record_of_outages_is_damaged_or_unreadable_the_files_stand_in_for_it` |
| [A zeroed block dropped rows and invented a trade](zeroed-block-splices-rows.md) | `zeros_in_the_place_of_rows_are_refused_wherever_they_start` |
