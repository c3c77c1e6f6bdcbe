//! A folder meets another history than its own.

use std::fs;
use std::sync::Arc;

use tempfile::TempDir;
use tickproof_core::*;
use tickproof_forest::*;

const PAGES: u64 = 8;
/// The page in which the histories part.
const BRANCH: u64 = 3;

fn feed() -> Feed {
    Feed {
        id: Digest([2; 32]),
        root_key: RootKey::new(&[1; 32]).public(),
        genesis_ns: 0,
        epoch_ns: 100_000_000,
    }
}

/// How a history goes on from the branch.
#[derive(Clone, Copy, Default)]
struct Sequel {
    begins_stint: bool,
    /// Whether the branch's epoch has a trade. No later one does.
    trades: bool,
    has_nonce: bool,
}

const LOST: Sequel = Sequel { begins_stint: false, trades: true, has_nonce: false };
const RECOVERED: Sequel = Sequel { begins_stint: true, trades: false, has_nonce: false };

fn signer() -> Signer {
    let grant = RootKey::new(&[1; 32]).delegate(&feed(), 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    Signer::new(&[3; 32], grant).unwrap()
}

fn history(sequel: Sequel) -> (Forest, TempDir) {
    let (signer, dir) = (signer(), TempDir::new().unwrap());
    let (mut forest, branch) =
        (Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap(), Epoch(BRANCH * PAGE_EPOCHS + 5));
    for epoch in (0..PAGES * PAGE_EPOCHS).map(Epoch) {
        let mut batch = Batch::new(Seq(1 + epoch.0));
        if epoch < branch || epoch == branch && sequel.trades {
            let trade =
                Submission { symbol: "A", price: Price(5), qty: Qty(1), side: Side::Buy, reference: "" };
            batch.push(feed().start_ns(epoch), &trade);
        }
        let mut body = batch.index(&feed(), epoch);
        if epoch == branch && sequel.begins_stint {
            body = body.beginning_stint(epoch.next());
        }
        let nonces = Vec::from_iter((epoch == branch && sequel.has_nonce).then_some(Digest([7; 32])));
        forest.extend(body, nonces, &signer).unwrap();
    }
    forest.flush().unwrap();
    (forest, dir)
}

fn restore(dir: &TempDir, of: &Forest) -> Forest {
    let checkpoint = of.view().checkpoint().unwrap();
    Forest::restore(dir, Retention::FOR_EVER, &checkpoint, &mut Keyring::new(feed(), 0)).unwrap()
}

fn both(page: u64) -> [FileId; 2] {
    [Kind::Page, Kind::Trades].map(|kind| FileId { kind, page })
}

fn missing(forest: &Forest) -> Vec<FileId> {
    forest.archive().missing(&forest.view())
}

fn import(into: &Forest, id: FileId, from: &Forest) -> Result<(), ForestError> {
    into.archive().import(&into.view(), id, &from.archive().export(id).unwrap())
}

#[test]
fn files_from_the_branch_on_are_missing_after_a_jump_or_a_restore_and_after_a_restart() {
    let (present, _dir) = history(RECOVERED);
    for (jumps, has_record) in [(true, true), (false, true), (false, false)] {
        let (mut forest, dir) = history(LOST);
        if jumps {
            forest.jump(&present.view().checkpoint().unwrap(), &mut Keyring::new(feed(), 0)).unwrap();
        } else {
            drop(forest);
            (!has_record).then(|| fs::remove_file(dir.path().join("lineage")));
            forest = restore(&dir, &present);
        }
        assert_eq!(missing(&forest), Vec::from_iter((BRANCH..PAGES).rev().flat_map(both)));
        assert!(forest.view().epoch(Epoch(BRANCH * PAGE_EPOCHS)).is_err());
        both(PAGES - 1).into_iter().for_each(|id| import(&forest, id, &present).unwrap());
        forest.archive().sync_imported().unwrap();
        drop(forest);
        assert_eq!(
            missing(&restore(&dir, &present)),
            Vec::from_iter((BRANCH..PAGES - 1).rev().flat_map(both))
        );
    }
}

/// Gives a folder the record that it had before any stint.
fn outdate_record(dir: &TempDir) {
    let (_, earlier) = history(LOST);
    fs::copy(earlier.path().join("lineage"), dir.path().join("lineage")).unwrap();
}

#[test]
fn a_replay_goes_on_past_a_stint_that_the_record_lacks() {
    let (_, dir) = history(RECOVERED);
    outdate_record(&dir);
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    // Each reads only as far as a crash can leave files after a checkpoint.
    (0..PAGES).for_each(|_| forest.replay(Default::default()).unwrap());
    assert_eq!(forest.view().end(), Epoch(PAGES * PAGE_EPOCHS));
    assert!(!forest.archive().has_met_foreign());
}

#[test]
fn a_start_keeps_the_files_that_its_head_proves_past_a_stint_that_the_record_lacks() {
    let ((present, _dir), (_, dir)) = (history(RECOVERED), history(RECOVERED));
    outdate_record(&dir);
    let forest = restore(&dir, &present);
    assert_eq!(missing(&forest), []);
    assert!(!forest.archive().has_met_foreign());
}

#[test]
fn a_forest_that_builds_another_stint_sets_aside_the_later_files() {
    let ((present, _dir), (_, dir)) = (history(RECOVERED), history(LOST));
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    for epoch in (0..(BRANCH + 1) * PAGE_EPOCHS).map(Epoch) {
        forest.follow(present.view().epoch(epoch).unwrap(), &mut Keyring::new(feed(), 0)).unwrap();
    }
    assert!(!(BRANCH + 1..PAGES).flat_map(both).any(|id| forest.archive().has(id)));
}

#[test]
fn hashes_find_the_files_of_a_history_that_parted_with_no_stint() {
    let ((present, _dir), (_, dir)) = (history(Sequel::default()), history(LOST));
    // It restarts after every file.
    while let forest = restore(&dir, &present)
        && let Some(id) = missing(&forest).first()
    {
        import(&forest, *id, &present).unwrap();
        forest.archive().sync_imported().unwrap();
    }
    let forest = restore(&dir, &present);
    assert!((0..PAGES).flat_map(both).all(|id| forest.archive().export(id) == present.archive().export(id)));
}

/// A node that has every page of `present`, and no trades.
fn lacking_trades(present: &Forest, dir: &TempDir) -> Forest {
    let forest = restore(dir, present);
    (0..PAGES).rev().for_each(|page| import(&forest, both(page)[0], present).unwrap());
    forest
}

#[test]
fn an_empty_page_under_the_heads_of_a_history_with_other_trades_is_refused() {
    let ((present, _dir), (lost, _lost_dir), dir) =
        (history(RECOVERED), history(LOST), TempDir::new().unwrap());
    let forest = lacking_trades(&present, &dir);
    for id in (BRANCH + 1..PAGES).map(|page| both(page)[1]) {
        assert!(matches!(import(&forest, id, &lost), Err(ForestError::Rejected(_))), "{id}");
        import(&forest, id, &present).unwrap();
    }
}

#[test]
fn the_same_trades_under_other_heads_go_once_the_next_heads_come() {
    let other = Sequel { has_nonce: true, ..RECOVERED };
    let ((present, _dir), (lost, _lost_dir), dir) =
        (history(RECOVERED), history(other), TempDir::new().unwrap());
    let (forest, [before, last]) = (lacking_trades(&present, &dir), [2, 1].map(|back| both(PAGES - back)[1]));
    assert!(import(&forest, last, &lost).is_err());
    import(&forest, before, &lost).unwrap();
    import(&forest, last, &present).unwrap();
    assert!(missing(&forest).contains(&before) && import(&forest, before, &lost).is_err());
}

#[test]
fn a_lost_page_hides_earlier_ones_from_the_newest_head_and_not_from_the_one_before_it() {
    let (forest, _dir) = history(RECOVERED);
    let prove = |view: &View| {
        let query = "SELECT * FROM trades WINDOW 1s".parse().unwrap();
        let subscription = Subscription::new(&feed(), &query, Epoch(20)).unwrap();
        let mut stream =
            Stream::new(subscription.plan().clone(), subscription.cursor()).unwrap().until(Epoch(21));
        Prover::default().advance(view, &mut stream, 0, &mut Vec::new())
    };
    let (view, signer) = (forest.view(), signer());
    assert_eq!((prove(&view), view.vouches(&signer, &[])), (Ok(true), Some(Vec::new())));
    both(BRANCH).into_iter().for_each(|id| forest.archive().set_aside(id));
    assert!(prove(&view).is_err());
    let vouch = view.vouches(&signer, &[]).unwrap()[0];
    assert_eq!(prove(&forest.archive().replay_to(&view, &vouch.head).unwrap().under(vouch, &view)), Ok(true));
}

#[test]
fn a_brink_outlasts_a_restart_and_a_damaged_one_counts_as_absent() {
    let (forest, dir) = history(RECOVERED);
    let (mut brink, keyring) =
        (forest.view().at(None, &mut Keyring::new(feed(), 0)).unwrap(), &mut Keyring::new(feed(), 0));
    for epoch in (0..PAGE_EPOCHS + 5).map(Epoch) {
        brink = brink.follow(forest.view().epoch(epoch).unwrap(), keyring).unwrap();
    }
    forest.archive().keep_brink(&brink).unwrap();
    drop(forest);
    let (last, open) =
        (Epoch(PAGE_EPOCHS + 4), || Forest::open(&dir, feed(), Retention::FOR_EVER).unwrap().unwrap().view());
    let view = open();
    assert_eq!(view.archive().brinks(&view), [brink.latest().unwrap().head.head]);
    let mut contents = view.archive().export_brink(last).unwrap();
    assert_eq!(view.at_brink(&contents).unwrap().head(), brink.head());
    *contents.last_mut().unwrap() ^= 1;
    assert!(view.at_brink(&contents).is_err());
    fs::write(dir.path().join(format!("{:012}.brink", last.0)), "rot").unwrap();
    let view = open();
    assert_eq!(view.archive().brinks(&view), []);
}

/// A member that has deleted all but its newest pages.
fn forgetful(sequel: Sequel) -> (Arc<View>, TempDir) {
    let (forest, dir) = history(sequel);
    drop(forest);
    Archive::bind(&(&dir).into()).unwrap();
    let open =
        || Forest::open(&dir, feed(), Retention { trades_epochs: 1, pages_epochs: 1 }).unwrap().unwrap();
    let forest = open();
    forest.archive().keep(&forest.view(), Kept { page: PAGES, owed: PAGES });
    drop(forest);
    (open().view(), dir)
}

#[test]
fn a_member_vouches_for_the_heads_that_it_has_deleted_and_for_no_others() {
    let [ours, lost] = [RECOVERED, LOST].map(|sequel| {
        let (forest, _dir) = history(sequel);
        let last = |page| forest.view().epoch(Epoch(page * PAGE_EPOCHS - 1)).unwrap().head.head;
        Vec::from_iter((1..=PAGES).map(last))
    });
    let vouched = |view: &View, brought: &[Head]| {
        Vec::from_iter(view.vouches(&signer(), brought).unwrap().iter().map(|vouch| vouch.head))
    };
    let (member, dir) = forgetful(RECOVERED);
    assert!(member.epoch(ours[BRANCH as usize].epoch).is_err());
    assert_eq!(vouched(&member, &ours), ours);
    let forged = Vec::from_iter(ours.iter().map(|head| Head { directory: Digest([1; 32]), ..*head }));
    assert_eq!(vouched(&member, &forged), []);

    // Another member's fingerprints mend a damaged file, and those of a history that was given up do no harm.
    let (sound, (other, _other_dir)) = (member.archive().export_old_heads(0), forgetful(LOST));
    fs::write(dir.path().join(format!("{:012}.heads", 0)), "rot").unwrap();
    assert!(!vouched(&member, &ours).contains(&ours[0]));
    for contents in [sound, other.archive().export_old_heads(0)] {
        member.archive().merge_old_heads(0, &contents).unwrap();
    }
    assert_eq!(vouched(&member, &ours), ours);
    assert_eq!(vouched(&member, &lost), ours[..BRANCH as usize]);
}

#[test]
fn a_member_learns_just_the_deleted_heads_that_hashes_link_to_its_own() {
    let [(ours, _dir), (lost, _lost_dir)] = [RECOVERED, LOST].map(history);
    let lasts = |of: &Forest| {
        Vec::from_iter(
            (1..=PAGES).map(|end| of.view().epoch(Epoch(end * PAGE_EPOCHS - 1)).unwrap().head.head),
        )
    };
    let heads = |of: &Forest, pages| of.archive().export_heads(pages);
    let mut changed = heads(&ours, 0..PAGES);
    // In the hash by which the last epoch of page 3 names the one before.
    let at = heads(&ours, 0..4).len() - 4 * 32 - 1;
    changed[at] ^= 1;
    for (shown, first_learnt) in [
        (heads(&ours, 0..PAGES), 0),
        ([heads(&ours, 0..2), heads(&ours, 3..PAGES)].concat(), 3),
        ([heads(&lost, 0..5), heads(&ours, 5..PAGES)].concat(), 5),
        (changed, 3),
    ] {
        let (member, dir) = forgetful(RECOVERED);
        fs::remove_file(dir.path().join(format!("{:012}.heads", 0))).unwrap();
        let end = member.archive().oldest(Kind::Trades);
        assert_eq!(member.pages_without_old_heads(end), Some(0..end));
        assert_eq!(member.learn_old_heads(&heads(&lost, 0..PAGES), end).unwrap(), 0);
        assert_eq!(member.learn_old_heads(&shown, end).unwrap(), end - first_learnt);
        let vouched = member.vouches(&signer(), &[lasts(&ours), lasts(&lost)].concat()).unwrap();
        assert!(vouched.iter().map(|it| it.head).eq(lasts(&ours).into_iter().skip(first_learnt as usize)));
    }
}

#[test]
fn it_replays_to_a_head_between_two_gaps_in_one_pack() {
    let ((origin, _origin_dir), dir) = (history(RECOVERED), TempDir::new().unwrap());
    let mut forest = Forest::create(&dir, feed(), Retention::FOR_EVER).unwrap();
    forest.archive().keep_milestones();
    let keyring = &mut Keyring::new(feed(), 0);
    for page in 0..PAGES {
        for epoch in (page * PAGE_EPOCHS..(page + 1) * PAGE_EPOCHS).map(Epoch) {
            forest.follow(origin.view().epoch(epoch).unwrap(), keyring).unwrap();
        }
        forest.flush().unwrap();
        if page == 2 {
            both(page).into_iter().for_each(|id| forest.archive().set_aside(id));
        }
    }
    let head = origin.view().epoch(Epoch(6 * PAGE_EPOCHS - 1)).unwrap().head.head;
    assert!(forest.archive().replay_to(&forest.view(), &head).is_some());
}
