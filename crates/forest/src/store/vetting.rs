//! Checks a long file from another node as it is unpacked, before any memory is given to the whole of it.

use std::io::Read;

use tickproof_core::codec::Malformed;
use tickproof_core::{Digest, Hasher, Rejection, Tag};

use super::{Archive, FileId, Kind, PageFile, PageHeader, TradesFile};
use crate::{ForestError, View};

const CUT_SHORT: Malformed = Malformed("the file is cut short, or cannot be unpacked");

impl Archive {
    /// Fails for `contents` that are much longer than the genuine file, and for most other false ones. It holds only a
    /// page's header at a time. What passes must still be [imported](Self::import).
    pub fn vet(&self, view: &View, id: FileId, contents: impl Read) -> Result<(), ForestError> {
        Ok(match id.kind {
            Kind::Page => vet_page(view, (id.page, view.page_digest(id.page)?), contents),
            Kind::Trades => view.page(id.page)?.header.vet(view, id, contents),
        }?)
    }
}

impl PageHeader {
    /// The same for a file whose [prover](FileId::prover) has this header.
    pub(super) fn vet(&self, view: &View, id: FileId, mut contents: impl Read) -> Result<(), Rejection> {
        match id.kind {
            Kind::Page => vet_page(view, (id.page, self.previous), contents),
            Kind::Trades if TradesFile::body_digests(&mut contents)? == self.bodies => Ok(()),
            Kind::Trades => Err(Rejection::WrongRoot),
        }
    }
}

fn vet_page(view: &View, signed: (u64, Digest), contents: impl Read) -> Result<(), Rejection> {
    (PageFile::digest(contents, view.state.lanes())? == signed).then_some(()).ok_or(Rejection::WrongRoot)
}

/// The next so many `bytes`.
pub(super) fn read(contents: &mut impl Read, bytes: usize) -> Result<Vec<u8>, Malformed> {
    let mut read = vec![0; bytes];
    contents.read_exact(&mut read).map(|()| read).map_err(|_| CUT_SHORT)
}

/// The digest of the next so many `bytes`.
pub(super) fn digest(contents: &mut impl Read, tag: Tag, mut bytes: usize) -> Result<Digest, Malformed> {
    let (mut hasher, mut buffer) = (Hasher::new(tag), vec![0; bytes.min(64 << 10)]);
    while bytes > 0 {
        buffer.truncate(bytes);
        contents.read_exact(&mut buffer).map_err(|_| CUT_SHORT)?;
        hasher.put(&buffer);
        bytes -= buffer.len();
    }
    Ok(hasher.finish())
}

/// Fails unless all has been read.
pub(super) fn finish(contents: &mut impl Read) -> Result<(), Malformed> {
    contents.read(&mut [0]).is_ok_and(|read| read == 0).then_some(()).ok_or(Malformed("the file is too long"))
}
