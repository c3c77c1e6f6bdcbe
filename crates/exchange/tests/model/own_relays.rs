//! Waiting for an own relay that only a backup names (`own_relays.rs`), which `doubt` takes every member to know of.
//!
//! That relay alone holds the newest epoch, and answers when it likes. A majority has lost its disks, and nobody gets a
//! floor before member 0, which starts empty, is restored from that backup. Any member may restart at any time, and any
//! call may take for ever, so a member may get its floor without hearing every other. It may be vouched for once it has
//! learnt of the relay.

use rustc_hash::FxHashSet;

const TWO_WAYS: &str = "the epoch that the relay holds is signed again";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    /// What the members name is not stored.
    InMemory,
    /// A member waits for the relays that it is told of, and not to be told.
    NoWait,
    /// The first answer is enough.
    OneTeller,
    /// A member that is restored has its own backup's word, which may be an earlier one's.
    RestoredGoFirst,
    /// An answer from before its floor counts.
    BeforeTheFloor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_restored: bool,
    is_marked: bool,
    is_vouched: bool,
    has_floor: bool,
    /// Whether its log has the relay's epoch.
    has_epoch: bool,
    /// Whether it knows of the relay: on its disk, in this run, and in any so far.
    stored: bool,
    knows: bool,
    has_known: bool,
    /// A bit for each member that has named its own relays in this run.
    tellers: u8,
}

/// What `nodes[i]` can become.
fn work<const N: usize>(rule: Rule, nodes: [Node; N], i: usize) -> Vec<Node> {
    let (node, others) = (nodes[i], (0..N).filter(|j| *j != i));
    if !node.is_marked {
        // It reads the file only when it starts in doubt.
        return vec![Node { knows: false, ..node }];
    }
    let restarted = Node { knows: node.stored, tellers: 0, is_vouched: false, has_floor: false, ..node };
    let mut next = vec![restarted, Node { is_vouched: node.has_known, ..restarted }];
    if nodes[0].is_restored {
        next.push(Node { has_floor: true, ..node });
    } else if i == 0 {
        next.push(Node { is_restored: true, stored: true, knows: true, has_known: true, ..restarted });
    }
    next.extend(others.clone().map(|j| {
        let teller = u8::from(node.has_floor || rule == Rule::BeforeTheFloor) << j;
        let knows = node.knows || nodes[j].knows;
        let stored = node.stored || (knows && rule != Rule::InMemory);
        Node { stored, knows, has_known: node.has_known || knows, tellers: node.tellers | teller, ..node }
    }));
    let is_told = match rule {
        Rule::NoWait => true,
        Rule::OneTeller => node.tellers != 0,
        Rule::RestoredGoFirst if node.is_restored => true,
        _ => others.clone().all(|j| node.tellers >> j & 1 == 1 || !nodes[j].is_marked),
    };
    let sound = nodes.iter().filter(|it| !it.is_marked).count();
    let has_heard = (is_told || node.is_vouched) && (node.has_epoch || !node.knows);
    if node.has_floor && (sound > N / 2 || has_heard) {
        next.push(Node { is_marked: false, is_vouched: false, tellers: 0, ..node });
    }
    next
}

/// From every mix of members. Gives the number of states, or the broken promise.
fn explore<const N: usize>(rule: Rule) -> Result<usize, &'static str> {
    let (survivor, empty) = (Node::default(), Node { is_marked: true, ..Node::default() });
    let earlier = Node { is_restored: true, ..empty };
    let naming = Node { stored: true, knows: true, has_known: true, ..earlier };
    let kinds = [survivor, empty, earlier, naming];
    let mix = |number: usize| {
        std::array::from_fn(|i| if i == 0 { empty } else { kinds[number >> (2 * i - 2) & 3] })
    };
    let mut unexplored: Vec<[Node; N]> = (0..1 << (2 * N - 2)).map(mix).collect();
    unexplored.retain(|nodes| nodes.iter().filter(|node| node.is_marked).count() > N / 2);
    let (mut seen, mut has_signed) = (FxHashSet::default(), false);
    while let Some(nodes) = unexplored.pop() {
        if !seen.insert(nodes) {
            continue;
        }
        for i in 0..N {
            let with = |node| std::array::from_fn(|j| if j == i { node } else { nodes[j] });
            unexplored.extend(work(rule, nodes, i).into_iter().map(with));
        }
        let sets = (0..1u32 << N).filter(|set| set.count_ones() as usize == N / 2 + 1);
        for majority in sets.map(|set| Vec::from_iter((0..N).filter(|i| set >> i & 1 == 1))) {
            let has_epoch = majority.iter().any(|i| nodes[*i].has_epoch);
            // Its leader passes the epoch on, or takes it back if it knows of the relay.
            if has_epoch || majority.iter().any(|i| nodes[*i].knows) {
                let mut taken = nodes;
                majority.iter().for_each(|i| taken[*i].has_epoch = true);
                unexplored.push(taken);
            }
            if majority.iter().all(|i| !nodes[*i].is_marked) {
                has_signed = has_epoch.then_some(true).ok_or(TWO_WAYS)?;
            }
        }
    }
    assert!(has_signed, "the model never signs");
    println!("{rule:?}, {N} nodes: {} states", seen.len());
    Ok(seen.len())
}

#[test]
fn an_own_relay_that_one_restored_member_knows_of_is_heard_through_any_restarts() {
    explore::<3>(Rule::AsBuilt).unwrap();
    for rule in [Rule::InMemory, Rule::NoWait, Rule::OneTeller, Rule::RestoredGoFirst, Rule::BeforeTheFloor] {
        assert_eq!(explore::<3>(rule), Err(TWO_WAYS), "{rule:?}");
    }
}
