//! Ties the leaves that an update has computed to something that the exchange signed.

use crate::codec::Reader;
use crate::evidence::SharedPaths;
use crate::merkle::{MAX_PATH_STEPS, read_paths};
use crate::proof::log::flagged_edge;
use crate::proof::plan::Scope;
use crate::query::{MAX_NAMED_LANES, MAX_QUERY_KINDS};
use crate::{Digest, Epoch, Head, Keyring, Rejection, SignedNode, Standing, Stint};

/// What an update rests on. A head's signature has been checked, and a node's is checked here.
pub(crate) enum Root<'a> {
    Head(&'a Head),
    /// An old head, with the stint that has [vouched](crate::Vouch) for it.
    Vouched(&'a Head, Stint),
    Shared(&'a SharedPaths),
    Node(&'a SignedNode, &'a mut Keyring),
}

impl<'a> Root<'a> {
    /// The head, unless only a node is signed.
    pub fn head(&self) -> Option<&'a Head> {
        match *self {
            Self::Head(head) | Self::Vouched(head, _) => Some(head),
            Self::Shared(shared) => Some(&shared.signed().head),
            Self::Node(..) => None,
        }
    }

    /// The epoch that is signed.
    pub fn epoch(&self) -> Epoch {
        match self {
            Self::Head(head) | Self::Vouched(head, _) => head.epoch,
            Self::Shared(shared) => shared.signed().head.epoch,
            Self::Node(node, _) => node.epoch,
        }
    }

    /// The key that signs it.
    pub fn serial(&self) -> u32 {
        match self {
            Self::Head(head) | Self::Vouched(head, _) => head.serial,
            Self::Shared(shared) => shared.signed().head.serial,
            Self::Node(node, _) => node.serial,
        }
    }

    /// The standing of the sources that its signature binds.
    pub fn standing(&self) -> Option<Standing> {
        match self {
            Self::Node(node, _) => node.standing,
            _ => self.head()?.standing,
        }
    }

    /// The stint that signs it, given the siblings with which it has [proven](Self::prove) at least one leaf.
    pub fn stint(&self, siblings: &[Digest]) -> Stint {
        let stamped = match self {
            Self::Shared(shared) => shared.stint,
            Self::Vouched(_, stint) => Some(*stint),
            _ => siblings.last().and_then(|last| Stint::from_stamp(&last.0)),
        };
        stamped.unwrap_or_default()
    }

    /// The edge of the feed's newest notice of amendments or else 0, given the siblings with which it has proven a table.
    pub fn amended_at(&self, siblings: &[Digest]) -> u64 {
        let flagged = match self {
            Self::Shared(shared) => shared.nodes.iter().find_map(flagged_edge),
            _ => siblings.iter().find_map(|sibling| flagged_edge(&sibling.0)),
        };
        flagged.unwrap_or(0)
    }

    /// The most lanes that a true proof of `scope` has. No signed node but the first lane's is above all of them.
    pub fn most_lanes(&self, scope: Scope<'_>) -> usize {
        match scope {
            Scope::Named(names) => names.len() + MAX_QUERY_KINDS,
            // Each kind may add its market, and the lane before its first. Any more lanes come under a head.
            Scope::Prefixed(prefixes) => {
                (MAX_NAMED_LANES + 2 * prefixes.len()).max(self.head().map_or(0, |head| head.lanes as usize))
            }
            Scope::Market(names) => names.len().max(1),
            Scope::Every(_) => self.head().map_or(1, |head| head.lanes as usize),
        }
    }

    /// Fails unless every one of `leaves` lies beneath it. Unless their paths are shared it reads those, which may
    /// refer to the digests `held`, and returns their *siblings*: the other nodes in them, from left to right.
    pub fn prove(
        &mut self,
        leaves: &[Digest],
        held: &[Digest],
        reader: &mut Reader<'_>,
    ) -> Result<Vec<Digest>, Rejection> {
        let mut siblings = Vec::new();
        let mut top = || {
            if reader.clone().length()? > MAX_PATH_STEPS * leaves.len().max(1) {
                return Err(Rejection::Shape("the paths are too long"));
            }
            let mut used = vec![None; leaves.len()];
            let top = read_paths(reader, leaves, held, |shown| match shown {
                Ok(at) => used[at] = Some(leaves[at].0),
                Err(digest) => siblings.extend((!leaves.is_empty()).then_some(digest)),
            })?;
            used.sort_unstable();
            let all = leaves.iter().all(|leaf| used.binary_search(&Some(leaf.0)).is_ok());
            if all { Ok(top) } else { Err(Rejection::Shape("a leaf has no path")) }
        };
        match self {
            Self::Head(head) | Self::Vouched(head, _) if top()? == head.directory => Ok(()),
            Self::Shared(shared) if leaves.iter().all(|leaf| shared.holds(leaf)) => Ok(()),
            // The signature cannot tell which of the two is false.
            Self::Node(node, keyring) => keyring.verify_node(node, &top()?).map_err(|rejection| {
                if rejection == Rejection::BadSignature { Rejection::WrongRoot } else { rejection }
            }),
            _ => Err(Rejection::WrongRoot),
        }?;
        Ok(siblings)
    }
}
