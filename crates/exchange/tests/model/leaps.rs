//! When a node in doubt starts a new generation (`consensus/generation.rs`).
//!
//! One entry is committed on a majority. Disks are then lost, and come back empty or from an earlier backup. A survey hears
//! everyone in one step, and `floor` shows that its floor holds while a minority has lost something. The entry's place may be
//! used again only in a new generation. The model leaves out that a floor can be lowered, and starts from cold, which
//! `register` has.

use rustc_hash::FxHashSet;

const REUSED: &str = "the entry's place is used again in its generation";
const NEEDLESS: &str = "a generation starts although a majority has kept its disks";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    AlwaysLeap,
    /// Others need only be whole, as restored ones are too.
    WholeIsSound,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    has_entry: bool,
    is_whole: bool,
    is_in_doubt: bool,
    /// Whether its floor has the entry, once it has one.
    floor: Option<bool>,
    has_leapt: bool,
}

fn explore<const N: usize>(rule: Rule, losses: usize) -> Result<(), &'static str> {
    let whole = |has_entry| Node { has_entry, is_whole: true, floor: Some(false), ..Node::default() };
    let first: [Node; N] = std::array::from_fn(|i| whole(i <= N / 2));
    let (mut seen, mut unexplored) = (FxHashSet::default(), vec![(first, 0)]);
    while let Some((mut nodes, lost)) = unexplored.pop() {
        nodes.sort_unstable();
        if !seen.insert((nodes, lost)) {
            continue;
        }
        let count = |test: &dyn Fn(&Node) -> bool| nodes.iter().filter(|node| test(node)).count();
        if count(&|node| node.floor == Some(false) && !node.has_entry && !node.has_leapt) > N / 2 {
            return Err(REUSED);
        } else if lost <= N / 2 && count(&|node| node.has_leapt) > 0 {
            return Err(NEEDLESS);
        }
        for (i, node) in nodes.into_iter().enumerate() {
            let mut next = |node, lost| {
                let mut nodes = nodes;
                nodes[i] = node;
                unexplored.push((nodes, lost));
            };
            for is_whole in [false, true].into_iter().filter(|_| lost < losses) {
                next(Node { is_whole, is_in_doubt: true, ..Node::default() }, lost + 1);
            }
            if node.floor.is_none() && count(&|node| !node.is_whole) <= N / 2 {
                let is_sound = |it: &Node| it.is_whole && (!it.is_in_doubt || rule == Rule::WholeIsSound);
                let sound = count(&is_sound) - usize::from(is_sound(&node));
                let has_leapt = sound <= N / 2 || rule == Rule::AlwaysLeap || count(&|it| it.has_leapt) > 0;
                next(Node { floor: Some(count(&|it| it.has_entry) > 0), has_leapt, ..node }, lost);
            }
        }
    }
    Ok(())
}

#[test]
fn a_generation_starts_if_and_only_if_a_majority_may_have_lost_its_logs() {
    explore::<3>(Rule::AsBuilt, 4).and(explore::<5>(Rule::AsBuilt, 6)).unwrap();
    assert_eq!(explore::<3>(Rule::AlwaysLeap, 1), Err(NEEDLESS));
    assert_eq!(explore::<3>(Rule::WholeIsSound, 2), Err(REUSED));
}
