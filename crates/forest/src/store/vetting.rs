//! Checks a long file from another node as it is unpacked, before any memory is given to the whole of it.

use std::io::Read;

use tickproof_core::codec::Malformed;
use tickproof_core::{Digest, Hasher, Rejection, Tag};

use super::{Archive, FileId, Kind, PageFile, TradesFile};
use crate::{ForestError, View};

const CUT_SHORT: Malformed = Malformed("the file is cut short, or cannot be unpacked");

impl Archive {
    /// Fails for `contents` that are much longer than the genuine file, and for most other false ones. It holds only a
    /// page's header at a time. What passes must still be [imported](Self::import).
    pub fn vet(&self, view: &View, id: FileId, mut contents: impl Read) -> Result<(), ForestError> {
        let is_genuine = match id.kind {
            Kind::Page => {
                let signed = view.page_digest(id.page)?;
                PageFile::digest(contents, view.state.lanes())? == (id.page, signed)
            }
            Kind::Trades => {
                let page = view.page(id.page)?;
                TradesFile::body_digests(&mut contents)? == page.header.bodies
            }
        };
        if is_genuine { Ok(()) } else { Err(Rejection::WrongRoot.into()) }
    }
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
