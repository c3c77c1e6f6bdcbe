//! Checks heads against the pinned root key.

use std::sync::Arc;

use crate::proof::quote::Short;
use crate::proof::quoted::{SignedStatement, Statement};
use crate::{
    Delegation, Digest, Epoch, Feed, Head, PublicKey, Rejection, SignatureCache, SignedHead, SignedNode,
    Stint, TableCache,
};

/// Delegations kept: the one in use and a few announced ahead of their first epoch.
const MAX_DELEGATIONS: usize = 8;

/// A head that the exchange signed. Only a [`Keyring`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifiedHead {
    feed: Feed,
    head: Head,
}

impl VerifiedHead {
    /// The feed that it belongs to.
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// What was signed.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The newest epoch that it covers.
    pub fn epoch(&self) -> Epoch {
        self.head.epoch
    }
}

/// The signing keys that a subscriber or relay accepts.
#[derive(Clone, Debug)]
pub struct Keyring {
    feed: Feed,
    lowest_serial: u32,
    pub(crate) delegations: Vec<Delegation>,
    /// Those that start a timeline, by serial. Each tells its branch even once its key is retired.
    branches: Vec<Delegation>,
    cache: Option<Arc<SignatureCache>>,
    pub(crate) tables: Option<Arc<TableCache>>,
    /// The last head that verified, since the updates of many queries bear the same.
    last: Option<SignedHead>,
    /// The same for a statement, with its stint and its root.
    last_statement: Option<(SignedStatement, Stint, Option<Short>)>,
}

impl Keyring {
    /// Trusts the feed's root key, and its signing keys from `lowest_serial` on.
    pub fn new(feed: Feed, lowest_serial: u32) -> Self {
        Self {
            feed,
            lowest_serial,
            delegations: Vec::new(),
            branches: Vec::new(),
            cache: None,
            tables: None,
            last: None,
            last_statement: None,
        }
    }

    /// Shares signature checks with the other users of `cache`.
    pub fn sharing(self, cache: Arc<SignatureCache>) -> Self {
        Self { cache: Some(cache), ..self }
    }

    /// Shares the checks of tables with the other users of `tables`.
    pub fn sharing_tables(self, tables: Arc<TableCache>) -> Self {
        Self { tables: Some(tables), ..self }
    }

    /// The feed.
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// The highest serial that has signed a verified head. Lower ones are refused.
    pub fn lowest_serial(&self) -> u32 {
        self.lowest_serial
    }

    /// Refuses the keys below `lowest_serial` too, which another keyring has seen retired.
    pub fn retire(&mut self, lowest_serial: u32) {
        self.lowest_serial = self.lowest_serial.max(lowest_serial);
    }

    /// Checks and remembers a delegation. That alone retires no key.
    pub fn admit(&mut self, delegation: &Delegation) -> Result<(), Rejection> {
        if delegation.serial < self.lowest_serial {
            return Err(Rejection::RetiredKey(delegation.serial));
        }
        if !self.delegations.contains(delegation) {
            self.check_delegation(delegation)?;
            // The lowest serial makes room, so that old grants cannot push out the one in use.
            self.delegations.sort_by_key(|grant| std::cmp::Reverse(grant.serial));
            self.delegations.truncate(MAX_DELEGATIONS - 1);
            self.delegations.push(*delegation);
        }
        Ok(())
    }

    /// Fails unless the root key signed it.
    pub fn check_delegation(&self, delegation: &Delegation) -> Result<(), Rejection> {
        if self.delegations.contains(delegation) {
            return Ok(());
        }
        self.check(self.feed.root_key, &delegation.message(&self.feed), delegation.signature)
    }

    /// Remembers a delegation if it starts a timeline. The root key signs one for each recovery, so they are few.
    pub(crate) fn note_branch(&mut self, delegation: &Delegation) -> Result<(), Rejection> {
        if delegation.starts_timeline()
            && let Err(at) = self.branches.binary_search_by_key(&delegation.serial, |it| it.serial)
        {
            self.check_delegation(delegation)?;
            self.branches.insert(at, *delegation);
        }
        Ok(())
    }

    /// The known branches before key `serial`, in order, and then the delegation by which it has signed `epoch`.
    pub(crate) fn grants_up_to(&self, serial: u32, epoch: Epoch) -> Result<Vec<Delegation>, Rejection> {
        let branches = self.branches.iter().filter(|branch| branch.serial < serial);
        Ok(branches.chain([self.grant(serial, epoch)?]).copied().collect())
    }

    /// Checks a head, and retires every key older than its own.
    pub fn verify(&mut self, signed: &SignedHead) -> Result<VerifiedHead, Rejection> {
        let Head { serial, epoch, .. } = signed.head;
        self.grant(serial, epoch)?;
        if self.last.as_ref() != Some(signed) {
            self.check_granted(serial, epoch, &signed.head.message(&self.feed), signed.signature)?;
            (self.lowest_serial, self.last) = (serial, Some(*signed));
        }
        Ok(VerifiedHead { feed: self.feed, head: signed.head })
    }

    /// Checks that `node` is what was signed, and retires every older key as a head does.
    pub fn verify_node(&mut self, signed: &SignedNode, node: &Digest) -> Result<(), Rejection> {
        self.check_granted(signed.serial, signed.epoch, &signed.message(&self.feed, node), signed.signature)?;
        self.lowest_serial = signed.serial;
        Ok(())
    }

    /// Checks that `stint` signed a statement, with this `root` if it has a salt. It retires every older key as a head does.
    pub fn verify_statement(
        &mut self,
        signed: &SignedStatement,
        stint: &Stint,
        root: Option<&Short>,
    ) -> Result<(), Rejection> {
        let SignedStatement { statement: statement @ Statement { serial, epoch, .. }, signature } = signed;
        self.grant(*serial, *epoch)?;
        if self
            .last_statement
            .as_ref()
            .is_none_or(|it| (&it.0, &it.1, it.2.as_ref()) != (signed, stint, root))
        {
            self.check_granted(*serial, *epoch, &statement.message(&self.feed, stint, root), *signature)?;
            (self.lowest_serial, self.last_statement) =
                (*serial, Some((signed.clone(), *stint, root.copied())));
        }
        Ok(())
    }

    /// The delegation by which key `serial` may sign `epoch`.
    pub(crate) fn grant(&self, serial: u32, epoch: Epoch) -> Result<&Delegation, Rejection> {
        if serial < self.lowest_serial {
            return Err(Rejection::RetiredKey(serial));
        }
        let mut grants = self.delegations.iter().filter(|grant| grant.serial == serial).peekable();
        grants.peek().ok_or(Rejection::UnknownKey(serial))?;
        grants.find(|grant| grant.covers(epoch)).ok_or(Rejection::KeyOutsideSpan(serial, epoch))
    }

    /// Two keys have one serial if a recovery knew nothing of the one before it. That which has signed last comes first.
    fn check_granted(
        &mut self,
        serial: u32,
        epoch: Epoch,
        message: &[u8],
        signature: [u8; 64],
    ) -> Result<(), Rejection> {
        self.grant(serial, epoch)?;
        let has_signed = |grant: &Delegation| {
            grant.serial == serial && grant.covers(epoch) && self.check(grant.key, message, signature).is_ok()
        };
        let at = self.delegations.iter().position(has_signed).ok_or(Rejection::BadSignature)?;
        self.delegations.swap(0, at);
        Ok(())
    }

    fn check(&self, key: PublicKey, message: &[u8], signature: [u8; 64]) -> Result<(), Rejection> {
        match &self.cache {
            Some(cache) => cache.verify(key, message, signature),
            None => key.verify(message, &signature),
        }
    }
}
