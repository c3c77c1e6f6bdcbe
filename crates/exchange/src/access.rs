//! The operator's keys on a closed feed.

use tickproof_core::{Access, SecretKey};
use tickproof_feed::{Credentials, Visitor};

use crate::files::OperatorFile;
use crate::operator::Operator;

impl Operator {
    /// The root key, as the issuer that needs no place on the list.
    pub fn issuer_key(&self) -> SecretKey {
        SecretKey::new(&self.file.root_key.0)
    }

    /// What closes the feed, with no other issuer.
    pub fn new_access(&self) -> Access {
        self.file.new_access()
    }

    /// Calls on any node of the feed as a member does.
    pub fn visitor(&self) -> Visitor {
        Visitor { feed: *self.feed(), credentials: self.file.members_credentials() }
    }
}

impl OperatorFile {
    pub(crate) fn new_access(&self) -> Access {
        Access { members_key: self.members_credentials().key(), issuers: Default::default() }
    }

    fn members_credentials(&self) -> Credentials {
        Credentials::of_member("operator", &self.vault_key.0)
    }
}
