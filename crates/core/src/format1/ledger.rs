//! Follows the table of every symbol's totals from one edge to a later one.

use std::sync::Arc;

use super::table::{apply_difference, chain_name, table_digest};
use crate::codec::{Encoded, Reader};
use crate::merkle::Path;
use crate::proof::totals::Totals;
use crate::{Details, Digest, Head, Rejection, Symbol};

/// Reads a head's details, and returns the root of its tree of tables.
pub(crate) fn tables_root(reader: &mut Reader<'_>, head: &Head) -> Result<Digest, Rejection> {
    let details = Details::decode(reader)?;
    if details.digest() == head.details { Ok(details.tables) } else { Err(Rejection::WrongRoot) }
}

/// The table at one edge. It starts as the empty table at the genesis.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ledger {
    /// In the order of their lanes, like `totals`.
    pub names: Arc<Vec<Symbol>>,
    pub totals: Vec<Totals>,
    chain: Digest,
}

impl Ledger {
    /// Applies a change: the differences in totals, then the names of new symbols.
    pub fn apply(&mut self, change: &[u8]) -> Result<(), Rejection> {
        let mut reader = Reader::new(change);
        apply_difference(&mut self.totals, &mut reader)?;
        while self.names.len() < self.totals.len() {
            let name = reader.text()?;
            self.chain = chain_name(&self.chain, name);
            Arc::make_mut(&mut self.names).push(name.into());
        }
        Ok(reader.finish()?)
    }

    /// Reads a change and its path, and returns the table at edge `end` with the change that led to it.
    pub fn advanced<'a>(
        &self,
        end: u64,
        root: Digest,
        reader: &mut Reader<'a>,
    ) -> Result<(Self, &'a [u8]), Rejection> {
        let (mut next, change) = (self.clone(), reader.blob()?);
        next.apply(change)?;
        if Path::decode(reader)?.root(table_digest(end, &next.chain, &next.totals)) != root {
            return Err(Rejection::WrongRoot);
        }
        Ok((next, change))
    }
}
