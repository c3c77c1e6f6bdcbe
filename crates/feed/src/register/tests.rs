use std::fs::{self, File};
use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tempfile::TempDir;
use tickproof_core::{Digest, Epoch, Feed, FeedFile, PublicKey, RootKey, Signer, Timeline};
use tickproof_disk::Disk;

use super::*;
use crate::{Config, Credentials, Follower, Holder, wire};

const ROOT: [u8; 32] = [1; 32];

fn feed() -> Feed {
    Feed { id: Digest([2; 32]), root_key: RootKey::new(&ROOT).public(), genesis_ns: 0, epoch_ns: 100_000_000 }
}

fn signer(root: [u8; 32], serial: u32) -> Signer {
    let delegation =
        RootKey::new(&root).delegate(&feed(), serial, PublicKey::of(&[3; 32]), Epoch(0), Epoch(9));
    Signer::new(&[3; 32], delegation).unwrap()
}

fn raise(serial: u32, number: u64) -> SignedOffer {
    SignedOffer::new(&feed(), &signer(ROOT, serial), (number, 0), None)
}

fn mark(serial: u32, number: u64, index: u64, replaces: Option<Mark>) -> SignedOffer {
    let change = Change { index, hash: Digest([index as u8; 32]), replaces };
    SignedOffer::new(&feed(), &signer(ROOT, serial), (number, 0), Some(change))
}

#[derive(Default)]
struct Failing(AtomicBool);

impl Disk for Failing {
    fn sync(&self, _: &Path, file: &File) -> io::Result<()> {
        if self.0.load(Ordering::SeqCst) { Err(io::Error::from_raw_os_error(5)) } else { file.sync_data() }
    }
}

/// A relay whose upstream never answers.
struct Witness {
    link: Link,
    address: String,
    disk: Arc<Failing>,
    _running: (Follower, TcpListener),
}

impl Witness {
    fn start(dir: &TempDir) -> Self {
        Self::holding(dir, |address| {
            Credentials::issue(&feed(), &RootKey::new(&ROOT), address, Holder::Operator, 1)
        })
    }

    fn holding(dir: &TempDir, credentials: impl FnOnce(&str) -> Credentials) -> Self {
        let [upstream, listener] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [followed, address] = [&upstream, &listener].map(|it| it.local_addr().unwrap().to_string());
        let (disk, config) = (
            Arc::new(Failing::default()),
            Config::new(FeedFile::new(feed(), vec![followed], vec![]), dir.path()),
        );
        let config = Config { credentials: Some(credentials(&address)), disk: disk.clone(), ..config };
        let follower = Follower::start(config, |_| {}).unwrap();
        follower.listen(listener).unwrap();
        Self { link: Link::new(&feed(), &address), address, disk, _running: (follower, upstream) }
    }

    async fn offer(&mut self, offer: SignedOffer) -> Shown {
        self.link.call(Some(&offer)).await.unwrap()
    }
}

async fn read(dir: &TempDir) -> Shown {
    Witness::start(dir).link.call(None).await.unwrap()
}

#[tokio::test]
async fn a_register_refuses_lower_terms_other_histories_retired_keys_and_closed_timelines() {
    let dir = TempDir::new().unwrap();
    let mut witness = Witness::start(&dir);
    let first = witness.offer(mark(1, 5, 10, None)).await;
    assert_eq!(first.mark.map(|it| (it.term.number, it.index)), Some((5, 10)));
    assert_eq!(witness.offer(mark(1, 4, 11, first.mark)).await, first);
    assert_eq!(witness.offer(mark(1, 5, 11, None)).await, first);

    let rotated = witness.offer(mark(2, 5, 11, first.mark)).await;
    assert_eq!(rotated.mark.unwrap().index, 11);
    assert_eq!(witness.offer(raise(1, 6)).await, rotated);

    let closed = witness.offer(SignedOffer::closing(&feed(), &RootKey::new(&ROOT), Timeline(0))).await;
    assert!(closed.mark == rotated.mark && closed.term.unwrap().ends(Timeline(0)));
    assert_eq!(witness.offer(mark(2, 1 << 60, 12, closed.mark)).await, closed);
    let branched = witness.offer(mark(1024, 1, 3, closed.mark)).await;
    assert_eq!(branched.mark.map(|it| (it.term.timeline, it.index)), Some((Timeline(1), 3)));
    drop(witness);
    assert_eq!(read(&dir).await, branched);
}

#[tokio::test]
async fn each_end_refuses_what_the_other_has_no_right_to_say() {
    let (dir, root) = (TempDir::new().unwrap(), RootKey::new(&ROOT));
    let mut witness = Witness::start(&dir);
    let stranger = SignedOffer::new(&feed(), &signer([9; 32], 1), (7, 0), None);
    for forged in [stranger, SignedOffer::closing(&feed(), &RootKey::new(&[9; 32]), Timeline(0))] {
        assert!(matches!(witness.link.call(Some(&forged)).await, Err(LinkError::Refused(Refusal::Forged))));
    }
    assert_eq!(witness.link.call(None).await.unwrap().term, None);
    let other = Link::new(&Feed { id: Digest::default(), ..feed() }, &witness.address).call(None).await;
    assert!(matches!(other, Err(LinkError::Refused(Refusal::OtherFeed))));
    drop(witness);

    let mut company = Witness::holding(&dir, |at| Credentials::issue(&feed(), &root, at, Holder::Company, 1));
    assert!(matches!(company.link.call(None).await, Err(LinkError::Refused(Refusal::NoWitness))));
    drop(company);
    let mut another =
        Witness::holding(&dir, |_| Credentials::issue(&feed(), &root, "a:1", Holder::Operator, 1));
    assert!(matches!(another.link.call(None).await, Err(LinkError::Impostor)));
}

#[tokio::test]
async fn a_witness_cannot_show_a_term_that_the_exchange_never_signed() {
    let dir = TempDir::new().unwrap();
    let place = file::Place {
        path: dir.path().join("register"),
        disk: Arc::new(Failing::default()),
        feed_id: feed().id,
    };
    let term = Some(SignedOffer::new(&feed(), &signer([9; 32], 1), (7, 0), None));
    file::Stored::open(&place).unwrap().store(&place, Register { identity: 1, term, mark: None }).unwrap();
    assert!(matches!(Witness::start(&dir).link.call(Some(&raise(1, 5))).await, Err(LinkError::Forged)));
}

#[tokio::test]
async fn a_stranger_that_repeats_an_offer_gets_one_answer_and_a_leader_that_does_goes_on() {
    let dir = TempDir::new().unwrap();
    let mut witness = Witness::start(&dir);
    let shown = witness.offer(raise(1, 5)).await;
    let (offer, challenge) = (Some(raise(1, 5)), Digest::default());
    let call = wire::frame(&link::Call { version: link::VERSION, feed_id: feed().id, challenge, offer });
    let mut stranger = tokio::net::TcpStream::connect(&witness.address).await.unwrap();
    let mut is_answered = async |call: &[u8]| {
        wire::write_frame(&mut stranger, call).await.is_ok()
            && wire::read_frame(&mut stranger, wire::MAX_REQUEST_BYTES).await.is_ok()
    };
    assert!(is_answered(&[&PREAMBLE[..], &call].concat()).await && !is_answered(&call).await);

    witness.link = Link::new(&feed(), &witness.address);
    assert_eq!(witness.offer(raise(1, 5)).await, shown);
    assert!(witness.offer(mark(1, 5, 10, None)).await.mark.is_some());
}

#[tokio::test]
async fn a_mark_is_shown_only_once_it_is_synced() {
    let dir = TempDir::new().unwrap();
    let mut witness = Witness::start(&dir);
    let before = witness.offer(raise(1, 5)).await;
    witness.disk.0.store(true, Ordering::SeqCst);
    for _ in 0..2 {
        let refused = witness.link.call(Some(&mark(1, 5, 10, None))).await;
        assert!(matches!(refused, Err(LinkError::Refused(Refusal::Disk))));
    }
    assert_eq!(witness.link.call(None).await.unwrap(), before);
    witness.disk.0.store(false, Ordering::SeqCst);
    assert_eq!(witness.offer(mark(1, 5, 10, None)).await.mark.unwrap().index, 10);
}

#[tokio::test]
async fn one_damaged_block_loses_nothing_a_torn_write_only_itself_and_an_erased_register_its_identity() {
    let dir = TempDir::new().unwrap();
    let (mut witness, path) = (Witness::start(&dir), dir.path().join("register"));
    let earlier = witness.offer(mark(1, 5, 10, None)).await;
    let later = witness.offer(mark(1, 5, 11, earlier.mark)).await;
    drop(witness);
    let sound = fs::read(&path).unwrap();
    for (blocks, expected) in [(0..1, later), (1..2, later), (2..4, later), (0..2, earlier)] {
        let mut bytes = sound.clone();
        blocks.for_each(|block| bytes[block * 4096 + 50] ^= 1);
        fs::write(&path, bytes).unwrap();
        assert_eq!(read(&dir).await, expected);
    }
    fs::write(&path, vec![0; sound.len()]).unwrap();
    let erased = read(&dir).await;
    assert!(erased.identity != later.identity && erased.term.is_none() && erased.mark.is_none());
    assert_eq!(read(&dir).await, erased);
}
