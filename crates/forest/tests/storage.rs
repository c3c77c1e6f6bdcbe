//! Restarts, checkpoints, damaged disks and history from other nodes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::evidence::{Evidence, MAX_FRAME_BYTES, split_frame};
use tickproof_core::proof::node::Node;
use tickproof_core::*;
use tickproof_forest::*;

const QUERIES: [&str; 4] = [
    "SELECT * FROM trades WHERE qty > 3 WINDOW 15s EVERY 1s",
    "SELECT high, vwap FROM trades WHERE symbol IN ('S0', 'S3', 'none') WINDOW 15s",
    "SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 15s EVERY 500ms",
    "SELECT symbol, low FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 15s EVERY 700ms",
];
const EPOCHS: u64 = 8 * PAGE_EPOCHS + 5;

struct Origin {
    dir: TempDir,
    feed: Feed,
    forest: Forest,
}

fn signer(feed: &Feed) -> Signer {
    let delegation = RootKey::new(&[1; 32]).delegate(feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    Signer::new(&[3; 32], delegation).unwrap()
}

fn origin() -> Origin {
    origin_of(|random| random.random::<u8>().leading_zeros())
}

fn origin_of(symbol: fn(&mut StdRng) -> u32) -> Origin {
    let root_key = RootKey::new(&[1; 32]).public();
    let feed = Feed { id: Digest([2; 32]), root_key, genesis_ns: 0, epoch_ns: 100_000_000 };
    let signer = signer(&feed);
    let dir = TempDir::new().unwrap();
    let mut forest = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
    let (mut random, mut seq) = (StdRng::seed_from_u64(1), 1);
    for epoch in (0..EPOCHS).map(Epoch) {
        let mut batch = Batch::new(Seq(seq));
        for offset in 0..random.random_range(0..400) {
            let symbol = format!("S{}", symbol(&mut random));
            let (price, qty) =
                (Price(random.random_range(-3..9)), Qty(random.random_range(0..6) * 1_000_000_000));
            let trade = Submission {
                symbol: &symbol,
                price,
                qty,
                side: Side::ALL[offset as usize % 3],
                reference: "r",
            };
            batch.push(feed.start_ns(epoch) + offset, &trade);
            seq += 1;
        }
        let mut body = batch.index(&feed, epoch);
        if epoch.0 % 50 == 40 {
            body = body.beginning_stint(epoch.next());
        }
        forest.extend(body, Vec::new(), &signer).unwrap();
    }
    assert_eq!(forest.flush().unwrap(), Epoch(8 * PAGE_EPOCHS));
    Origin { dir, feed, forest }
}

fn catch_up(forest: &mut Forest, origin: &View) {
    let mut keyring = Keyring::new(*origin.feed(), 0);
    for epoch in forest.view().end().0..origin.end().0 {
        forest.follow(origin.epoch(Epoch(epoch)).unwrap(), &mut keyring).unwrap();
    }
}

/// Every verified result of every query from epoch 160 on.
fn answers(view: &View) -> Result<Vec<Answer>, Unproven> {
    let head = view.latest().unwrap().check(&mut Keyring::new(*view.feed(), 0)).unwrap();
    let mut answers = Vec::new();
    for query in QUERIES {
        let mut subscription = Subscription::new(view.feed(), &query.parse().unwrap(), Epoch(160)).unwrap();
        let mut stream = Stream::new(subscription.plan().clone(), subscription.cursor()).unwrap();
        let mut out = Vec::new();
        while Prover::default().advance(view, &mut stream, 0, &mut out)? {
            let frame = split_frame(&out, MAX_FRAME_BYTES).unwrap().unwrap().0;
            let Ok(Evidence::Update(update)) = Evidence::decode(frame) else { panic!("not an update") };
            answers.extend(subscription.apply(&head, &update).unwrap());
            out.clear();
        }
    }
    assert!(answers.len() > 100);
    Ok(answers)
}

fn fill(view: &View, origin: &Archive) {
    for id in view.archive().missing(view) {
        view.archive().import(view, id, &origin.export(id).unwrap()).unwrap();
    }
}

/// Flips a bit of a history file, or with `None` of the checkpoint.
fn flip(dir: &Path, feed: Feed, id: Option<FileId>, fraction: f64) {
    let place =
        |id| Forest::open(dir, feed, Retention::FOR_EVER).unwrap().unwrap().archive().place(id).unwrap();
    let checkpoint = dir.join("checkpoint");
    let (path, range) = id.map_or((checkpoint.clone(), 0..checkpoint.metadata().unwrap().len()), place);
    let mut bytes = fs::read(&path).unwrap();
    let at = range.start as usize + ((range.end - range.start - 1) as f64 * fraction) as usize;
    bytes[at] ^= 4;
    fs::write(path, bytes).unwrap();
}

#[test]
fn following_a_view_twice_gives_the_signed_head_both_times() {
    // Enough symbols for several threads to finish a page.
    let origin = origin_of(|random| random.random_range(0..700));
    let (dir, signed) = (TempDir::new().unwrap(), origin.forest.view());
    let mut forest = Forest::create(&dir, origin.feed, Retention::FOR_EVER).unwrap();
    let keyring = &mut Keyring::new(origin.feed, 0);
    for epoch in 0..EPOCHS {
        let next = signed.epoch(Epoch(epoch)).unwrap();
        if epoch % 5 == 0 {
            forest.view().follow(next.clone(), keyring).unwrap();
        }
        forest.follow(next, keyring).unwrap();
    }
    forest.flush().unwrap();
    assert_eq!(answers(&forest.view()).unwrap(), answers(&signed).unwrap());
}

#[test]
fn a_reopened_forest_resumes_at_its_last_page_and_answers_the_same() {
    let Origin { dir, feed, forest } = origin();
    let view = forest.view();
    drop(forest);
    let mut reopened = Forest::open(&dir, feed, Retention::FOR_EVER).unwrap().unwrap();
    assert_eq!(reopened.view().end(), Epoch(8 * PAGE_EPOCHS));
    catch_up(&mut reopened, &view);
    assert_eq!(answers(&reopened.view()).unwrap(), answers(&view).unwrap());
}

#[test]
fn a_new_node_starts_from_a_checkpoint_and_fills_in_behind() {
    let (Origin { feed, forest, dir: _dir }, dir) = (origin(), TempDir::new().unwrap());
    let checkpoint = Checkpoint::from_bytes(&forest.view().checkpoint().unwrap().to_bytes()).unwrap();
    let mut new =
        Forest::restore(&dir, Retention::FOR_EVER, &checkpoint, &mut Keyring::new(feed, 0)).unwrap();
    catch_up(&mut new, &forest.view());
    assert!(matches!(answers(&new.view()), Err(Unproven::History(Unavailable::Missing(_)))));
    fill(&new.view(), forest.archive());
    assert_eq!(answers(&new.view()).unwrap(), answers(&forest.view()).unwrap());
}

#[test]
fn no_changed_checkpoint_or_file_is_taken() {
    let (Origin { feed, forest, dir: _dir }, dir) = (origin(), TempDir::new().unwrap());
    let changed = |bytes: Vec<u8>, stride: usize| {
        (0..bytes.len())
            .step_by(stride)
            .map(move |at| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat())
    };
    let mut new = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
    let (checkpoint, mut keyring) = (forest.view().checkpoint().unwrap(), Keyring::new(feed, 0));
    for checkpoint in
        changed(checkpoint.to_bytes(), 1).filter_map(|bytes| Checkpoint::from_bytes(&bytes).ok())
    {
        assert!(new.jump(&checkpoint, &mut keyring).is_err());
    }
    let view = new.jump(&checkpoint, &mut keyring).unwrap();
    for id in view.archive().missing(&view).into_iter().take(4) {
        let (genuine, other) = (
            forest.archive().export(id).unwrap(),
            forest.archive().export(FileId { page: 0, ..id }).unwrap(),
        );
        for bytes in changed(genuine.clone(), 251).chain([other, Vec::new()]) {
            assert!(matches!(view.archive().import(&view, id, &bytes), Err(ForestError::Rejected(_))));
        }
        view.archive().import(&view, id, &genuine).unwrap();
    }
}

/// A node that lacks only the trades of the origin's last page.
fn lacking_trades(origin: &View, dir: &TempDir) -> (std::sync::Arc<View>, FileId) {
    let (keyring, page) = (&mut Keyring::new(*origin.feed(), 0), FileId { kind: Kind::Page, page: 7 });
    let view =
        Forest::restore(dir, Retention::FOR_EVER, &origin.checkpoint().unwrap(), keyring).unwrap().view();
    view.archive().import(&view, page, &origin.archive().export(page).unwrap()).unwrap();
    (view, FileId { kind: Kind::Trades, ..page })
}

#[test]
fn an_epoch_has_one_encoding_and_no_list_of_nonce_roots_is_stored() {
    let (origin, dir) = (origin(), TempDir::new().unwrap());
    let (source, mut file) = (origin.forest.view(), vec![0; 256]);
    let (view, id) = lacking_trades(&source, &dir);
    for index in 0..32 {
        let epoch = source.epoch(Epoch(7 * PAGE_EPOCHS + index as u64)).unwrap();
        let list_at =
            [epoch.delegation.to_bytes(), epoch.head.to_bytes(), epoch.details.to_bytes()].concat().len();
        let mut listed = SignedEpoch { cut: None, ..(*epoch).clone() }.to_bytes();
        listed.splice(list_at..=list_at, vec![epoch.details.nonces].to_bytes());
        assert!(SignedEpoch::from_bytes(&listed).is_err());
        // A file has no byte for a cut.
        file.extend(&listed[..listed.len() - 1]);
        let edges =
            [file.len() - epoch.body.bytes().len(), file.len()].map(|edge| (edge as u32).to_le_bytes());
        file[8 * index..][..8].copy_from_slice(edges.as_flattened());
    }
    view.archive().import(&view, id, &file).unwrap();
    assert_eq!(view.archive().export(id), source.archive().export(id));
}

#[test]
fn signed_trades_of_another_history_are_refused() {
    let (origin, fork, dir) =
        (origin(), origin_of(|random| random.random_range(0..3)), TempDir::new().unwrap());
    let (view, id) = lacking_trades(&origin.forest.view(), &dir);
    let taken = view.archive().import(&view, id, &fork.forest.archive().export(id).unwrap());
    assert!(matches!(taken, Err(ForestError::Rejected(Rejection::WrongRoot))));
}

#[test]
fn equal_trades_of_another_page_are_refused() {
    let (Origin { feed, forest, dir: _dir }, dirs) = (origin(), [(); 2].map(|()| TempDir::new().unwrap()));
    let signer = Signer::new(&[3; 32], forest.view().latest().unwrap().delegation).unwrap();
    let mut idle = Forest::create(&dirs[0], feed, Retention::FOR_EVER).unwrap();
    (0..EPOCHS).for_each(|_| _ = idle.extend(Body::default(), Vec::new(), &signer).unwrap());
    idle.flush().unwrap();
    let (view, id) = lacking_trades(&idle.view(), &dirs[1]);
    let taken = view.archive().import(&view, id, &idle.archive().export(FileId { page: 6, ..id }).unwrap());
    assert!(matches!(taken, Err(ForestError::Rejected(Rejection::WrongRoot))));
}

#[test]
fn damage_is_never_served_and_is_healed_from_another_node() {
    let (good, Origin { dir, feed, forest }) = (origin(), origin());
    let expected = answers(&good.forest.view()).unwrap();
    drop(forest);
    for (kind, fraction) in
        [Kind::Page, Kind::Trades].into_iter().flat_map(|kind| [0.0, 0.3, 0.9, 1.0].map(|at| (kind, at)))
    {
        let id = FileId { kind, page: 4 };
        flip(dir.path(), feed, Some(id), fraction);
        let mut forest = Forest::open(&dir, feed, Retention::FOR_EVER).unwrap().unwrap();
        catch_up(&mut forest, &good.forest.view());
        let view = forest.view();
        assert!(
            answers(&view)
                .map_or_else(|error| error == Unavailable::Missing(id).into(), |answers| answers == expected)
        );
        assert_eq!(view.archive().export(id), Err(Unavailable::Missing(id)));
        assert_eq!(view.archive().missing(&view), [id]);
        fill(&view, good.forest.archive());
        assert_eq!(answers(&view).unwrap(), expected);
    }
    flip(dir.path(), feed, None, 0.5);
    assert!(Forest::open(&dir, feed, Retention::FOR_EVER).unwrap().is_none());
}

#[test]
fn a_page_that_a_power_cut_tore_does_not_count_as_held() {
    let (good, Origin { dir, feed, forest }) = (origin(), origin());
    drop(forest);
    // The cut came before any page was synced, and afterwards the node jumps over them.
    let torn = FileId { kind: Kind::Trades, page: 5 };
    flip(dir.path(), feed, Some(torn), 0.5);
    fs::remove_file(dir.path().join("checkpoint")).unwrap();
    let mut forest = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
    let view = forest.jump(&good.forest.view().checkpoint().unwrap(), &mut Keyring::new(feed, 0)).unwrap();
    assert_eq!(view.archive().missing(&view), [torn]);
}

#[test]
fn trades_expire_before_summaries() {
    let (Origin { feed, forest, dir: _dir }, dir) = (origin(), TempDir::new().unwrap());
    let retention = Retention { trades_epochs: 2 * PAGE_EPOCHS, pages_epochs: 5 * PAGE_EPOCHS };
    let mut short = Forest::create(&dir, feed, retention).unwrap();
    catch_up(&mut short, &forest.view());
    short.flush().unwrap();
    let kept =
        |kind| (0..8).filter(|page| short.archive().export(FileId { kind, page: *page }).is_ok()).count();
    assert_eq!((kept(Kind::Trades), kept(Kind::Page), short.archive().files().count()), (2, 5, 7));
    let reopened = Forest::open(&dir, feed, Retention::FOR_EVER).unwrap().unwrap();
    assert_eq!(reopened.archive().files().count(), 7, "they are gone from the disk");
    let (path, _) = forest.archive().place(FileId { kind: Kind::Trades, page: 0 }).unwrap();
    let [whole, rest] =
        [path.clone(), dir.path().join(path.file_name().unwrap())].map(|it| it.metadata().unwrap());
    assert!(2 * rest.blocks() < whole.blocks(), "and so is their room");
    assert_eq!(answers(&short.view()), Err(Unavailable::Expired.into()));
    assert_eq!(short.archive().missing(&short.view()), []);
}

#[test]
fn a_failed_write_is_reported() {
    let (Origin { feed, forest, dir: _dir }, dir) = (origin(), TempDir::new().unwrap());
    let mut failing = Forest::create(&dir, feed, Retention::FOR_EVER).unwrap();
    drop(dir);
    catch_up(&mut failing, &forest.view());
    assert!(failing.flush().is_err());
}

/// Adds empty epochs up to the end of `pages` pages.
fn idle_until(forest: &mut Forest, pages: u64) {
    let (feed, root) = (*forest.archive().feed(), RootKey::new(&[1; 32]));
    let delegation = root.delegate(&feed, 1, PublicKey::of(&[3; 32]), Epoch(0), Epoch::MAX);
    let signer = Signer::new(&[3; 32], delegation).unwrap();
    while forest.view().end().0 < pages * PAGE_EPOCHS {
        forest.extend(Body::default(), Vec::new(), &signer).unwrap();
    }
    forest.flush().unwrap();
}

#[test]
fn many_pages_and_a_restart_make_few_files_which_expire_whole() {
    let Origin { dir, feed, mut forest } = origin();
    idle_until(&mut forest, 1030);
    drop(forest);
    let mut forest = Forest::open(&dir, feed, Retention::FOR_EVER).unwrap().unwrap();
    idle_until(&mut forest, 1040);
    // Of each kind: the first pack, and each run's second. And the checkpoint and the lineage.
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 8);
    let (view, archive) = (forest.view(), forest.archive().clone());
    assert_eq!((archive.files().count(), archive.missing(&view)), (2080, vec![]));
    assert!(archive.files().all(|id| archive.export(id).is_ok()));

    archive.set_retention(Retention { trades_epochs: 5 * PAGE_EPOCHS, pages_epochs: 100 * PAGE_EPOCHS });
    idle_until(&mut forest, 1041);
    // The tables of the oldest page within the retention are rebuilt from the 36 before it.
    assert_eq!((archive.files().count(), fs::read_dir(&dir).unwrap().count()), (105 + 36, 7));
    assert_eq!(archive.missing(&forest.view()), []);
}

#[test]
fn a_body_that_is_prepared_changes_nothing_whether_or_not_the_head_names_it() {
    let (origin, dir) = (origin(), TempDir::new().unwrap());
    let (view, keyring) = (origin.forest.view(), &mut Keyring::new(origin.feed, 0));
    let mut forest = Forest::create(&dir, origin.feed, Retention::FOR_EVER).unwrap();
    for epoch in (0..EPOCHS).map(Epoch) {
        let (signed, before) = (view.epoch(epoch).unwrap(), forest.view().head());
        let body = match epoch.0 % 3 {
            0 => signed.body.clone(),
            1 => view.epoch(Epoch(0)).unwrap().body.clone(),
            _ => vec![9; 9].into(),
        };
        forest.prepare(&SignedBody::new(&origin.feed, epoch, body, &signer(&origin.feed)));
        assert_eq!(forest.view().head(), before);
        // The genuine body's work must not vouch for another.
        if epoch.0 % 6 == 0 {
            let swapped = SignedEpoch { body: vec![9; 9].into(), ..SignedEpoch::clone(&signed) };
            assert!(forest.follow(swapped.into(), keyring).is_err());
        }
        forest.follow(signed, keyring).unwrap();
    }
    assert_eq!(forest.view().checkpoint().unwrap().to_bytes(), view.checkpoint().unwrap().to_bytes());
}

#[test]
fn a_body_whose_summary_belies_its_trades_stops_no_relay() {
    let (origin, dir) = (origin(), TempDir::new().unwrap());
    let (view, keyring) = (origin.forest.view(), &mut Keyring::new(origin.feed, 0));
    let mut forest = Forest::create(&dir, origin.feed, Retention::FOR_EVER).unwrap();
    let leaves: [&[u8]; 3] =
        [&[0, 0, 3], &[0, 0], &[0, 0, 0x80, 0xfe, 0xff, 0xff, 0xff, 0xff, 0x7f, 1, 0, 0]];
    for epoch in (0..3 * PAGE_EPOCHS).map(Epoch) {
        let signed = view.epoch(epoch).unwrap();
        if let Ok(sum) = Node::read(&mut Reader::new(signed.body.bytes())) {
            let under_sum = |digest: Digest, child: &[u8], out: &mut Vec<u8>| {
                sum.put(out);
                digest.encode(out);
                out.put_blob(child);
            };
            let leaf = Node { tag: Tag::Trades, label: leaves[epoch.0 as usize % 3] };
            let (symbol, [mut trades, mut segment, mut body]) =
                (Node { tag: Tag::Symbol, label: b"S0" }, <[Vec<u8>; 3]>::default());
            leaf.put(&mut trades);
            symbol.put(&mut segment);
            under_sum(leaf.digest(&[]), &trades, &mut segment);
            under_sum(symbol.digest(&[sum.digest(&[leaf.digest(&[])])]), &segment, &mut body);
            forest.prepare(&SignedBody::new(&origin.feed, epoch, body.into(), &signer(&origin.feed)));
        }
        forest.follow(signed, keyring).unwrap();
    }
}

#[test]
fn only_the_files_at_a_gaps_edge_are_taken_on_a_members_word() {
    let (origin, fork, dir) =
        (origin(), origin_of(|random| random.random_range(0..3)), TempDir::new().unwrap());
    let (view, _) = lacking_trades(&origin.forest.view(), &dir);
    let (archive, page) = (view.archive(), |page| FileId { kind: Kind::Page, page });
    let [genuine, forked] = [&origin, &fork].map(|it| move |id| it.forest.archive().export(id).unwrap());
    let is_rejected = |id, bytes: Vec<u8>| {
        matches!(archive.import_from_member(&view, id, &bytes), Err(ForestError::Rejected(_)))
    };
    // Nobody has the files of page 5, nor any of page 6 but its trades.
    let edge = [page(4), FileId { kind: Kind::Trades, page: 6 }];
    for id in edge {
        assert!(matches!(archive.import(&view, id, &genuine(id)), Err(ForestError::Unavailable(_))));
        assert!(is_rejected(id, genuine(FileId { page: 3, ..id })), "another page's file");
        archive.import_from_member(&view, id, &genuine(id)).unwrap();
    }
    assert_eq!(archive.stranded(&view), [edge[1], edge[0]]);
    for id in archive.missing(&view).into_iter().filter(|id| id.page <= 4) {
        assert!(is_rejected(id, forked(id)), "{id} of another history");
        archive.import(&view, id, &genuine(id)).unwrap();
    }
    assert!(archive.missing(&view).iter().all(|id| id.page > 4));
}

#[test]
fn trades_without_their_page_are_taken_only_on_the_next_head() {
    let (origin, fork, dir) =
        (origin(), origin_of(|random| random.random_range(0..3)), TempDir::new().unwrap());
    let (view, _) = lacking_trades(&origin.forest.view(), &dir);
    let trades = |of: &Origin, page| of.forest.archive().export(FileId { kind: Kind::Trades, page }).unwrap();
    let import = |page, bytes: Vec<u8>| view.archive().import_linked(&view, page, &bytes[..]);
    let is_rejected =
        |page, bytes| matches!(import(page, bytes), Err(ForestError::Rejected(Rejection::WrongRoot)));
    // Another history under the same key would keep the true trades out.
    for of in [&fork, &origin] {
        assert!(matches!(import(4, trades(of, 4)), Err(ForestError::Unavailable(_))));
    }
    view.archive()
        .import_from_member(&view, FileId { kind: Kind::Trades, page: 4 }, &trades(&origin, 4))
        .unwrap();
    assert!(is_rejected(3, trades(&origin, 2)) && is_rejected(3, trades(&fork, 3)));
    import(3, trades(&origin, 3)).unwrap();
    let held = view.archive().export(FileId { kind: Kind::Trades, page: 3 });
    assert!(held.unwrap() == trades(&origin, 3));
}

#[test]
fn no_bit_of_an_expiring_files_slot_makes_expiry_touch_another_file() {
    let origin = origin();
    let (path, _) = origin.forest.archive().place(FileId { kind: Kind::Trades, page: 0 }).unwrap();
    let Origin { dir, feed, forest } = origin;
    drop(forest);
    let (sound, retention) =
        (fs::read(&path).unwrap(), Retention { trades_epochs: 7 * PAGE_EPOCHS, ..Retention::FOR_EVER });
    // The offset's, and then the length's.
    for bit in (0..20).chain(64..84) {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, bytes).unwrap();
        let archive = Forest::open(&dir, feed, retention).unwrap().unwrap().archive().clone();
        assert!((1..8).all(|page| archive.export(FileId { kind: Kind::Trades, page }).is_ok()), "bit {bit}");
    }
}

#[test]
fn with_milestones_a_damaged_checkpoint_costs_no_page() {
    let Origin { dir, feed, mut forest } = origin();
    forest.archive().keep_milestones();
    [1030, 1040].into_iter().for_each(|pages| idle_until(&mut forest, pages));
    drop(forest);
    flip(dir.path(), feed, None, 0.5);
    let mut forest = Forest::open(&dir, feed, Retention::FOR_EVER).unwrap().unwrap();
    forest.replay(Default::default()).unwrap();
    assert_eq!(forest.view().end(), Epoch(1040 * PAGE_EPOCHS));
}

/// A copy of a forest's folder once its pages are synced. A flush would store the checkpoint too.
fn after_a_kill(forest: &Forest, dir: &TempDir) -> TempDir {
    forest.flusher().sync_until(forest.view().end());
    let left = TempDir::new().unwrap();
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), left.path().join(entry.file_name())).unwrap();
    }
    left
}

#[test]
fn a_busy_market_stores_every_third_checkpoint_unless_the_trades_since_could_expire() {
    let feed = origin().feed;
    // The pages that are kept, and those from one stored checkpoint to the next.
    for (kept, spacing) in [(1, 1), (3, 2), (5, 3), (1000, 3)] {
        let retention = Retention { trades_epochs: kept * PAGE_EPOCHS, pages_epochs: kept * PAGE_EPOCHS };
        let (dir, signer) = (TempDir::new().unwrap(), signer(&feed));
        let mut forest = Forest::create(&dir, feed, retention).unwrap();
        for pages in 1..=7 {
            // The first page lists twice as many symbols as trade in the others.
            let (first, symbols) = if pages == 1 { (1, 3000) } else { (1500 * pages + 1, 1500) };
            let (epoch, mut batch) = (forest.view().end(), Batch::new(Seq(first)));
            for symbol in (0..symbols).map(|number| format!("S{number}")) {
                let (price, qty) = (Price(pages as i64), Qty(1));
                let trade = Submission { symbol: &symbol, price, qty, side: Side::Buy, reference: "" };
                batch.push(feed.start_ns(epoch), &trade);
            }
            forest.extend(batch.index(&feed, epoch), Vec::new(), &signer).unwrap();
            while forest.view().end().0 < pages * PAGE_EPOCHS {
                forest.extend(Body::default(), Vec::new(), &signer).unwrap();
            }
            let left = after_a_kill(&forest, &dir);
            let restarted = Forest::open(&left, feed, retention).unwrap();
            let stored = restarted.as_ref().map_or(0, |it| it.view().end().0 / PAGE_EPOCHS);
            assert_eq!(stored, pages - pages % spacing, "{kept} pages are kept");
            let mut restarted = restarted.unwrap_or_else(|| Forest::create(&left, feed, retention).unwrap());
            restarted.replay(Default::default()).unwrap();
            assert_eq!(restarted.view().head(), forest.view().head());
        }
    }
}

/// Its checkpoint is so large that it is worth storing only every 15 pages.
#[test]
fn a_killed_node_of_a_wide_and_quiet_market_replays_to_its_end_whatever_has_expired() {
    let (feed, dir) = (origin().feed, TempDir::new().unwrap());
    let retention = Retention { trades_epochs: 4 * PAGE_EPOCHS, pages_epochs: 4 * PAGE_EPOCHS };
    let (mut forest, signer) = (Forest::create(&dir, feed, retention).unwrap(), signer(&feed));
    let mut batch = Batch::new(Seq(1));
    for symbol in (0..20_000).map(|number| format!("S{number}")) {
        let trade =
            Submission { symbol: &symbol, price: Price(5), qty: Qty(1), side: Side::Buy, reference: "" };
        batch.push(feed.start_ns(Epoch(0)), &trade);
    }
    forest.extend(batch.index(&feed, Epoch(0)), Vec::new(), &signer).unwrap();
    idle_until(&mut forest, 1);
    for pages in 2..10 {
        while forest.view().end().0 < pages * PAGE_EPOCHS {
            forest.extend(Body::default(), Vec::new(), &signer).unwrap();
        }
        let left = after_a_kill(&forest, &dir);
        let mut restarted = Forest::open(&left, feed, retention).unwrap().unwrap();
        restarted.replay(Default::default()).unwrap();
        assert_eq!(restarted.view().end(), forest.view().end());
    }
}
