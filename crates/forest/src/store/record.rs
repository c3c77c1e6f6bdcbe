//! One lane's nodes in a page's file, read in place.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::bars::COLUMNS;
use tickproof_core::{Digest, Format};

use crate::GENUINE;
use crate::body::Place;
use crate::ladder::Ladders;
use crate::span::Span;

/// In format 2 a blob of the height and the [`Ladders`] of each span that has any. Then the number of merges, each
/// merge's two children as a blob, and a [`PageRecord`].
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    ladders: &'a [u8],
    rest: &'a [u8],
}

/// What lies under a span of one page.
pub(crate) struct PageRecord<'a> {
    /// A bit for each epoch with a segment.
    pub mask: u32,
    /// The digest of each column, which covers the columns after it.
    pub digests: [Digest; COLUMNS],
    /// The digest of its chain of links.
    pub chain: Digest,
    /// The digest over the lane's earlier pages, which that chain begins with.
    pub spine: Digest,
    pub columns: [&'a [u8]; COLUMNS],
    places: Reader<'a>,
}

impl<'a> Record<'a> {
    /// The bytes of one, with room for `more`.
    pub fn build(
        ladders: Option<&[u8]>,
        merges: &[u8],
        mask: u32,
        digests: [Digest; COLUMNS + 2],
        columns: &[Vec<u8>; COLUMNS],
        places: &[u8],
        more: usize,
    ) -> Vec<u8> {
        let blobs = columns.iter().map(Vec::as_slice).chain(ladders).map(|blob| 2 + blob.len());
        let fixed = size_of_val(&mask) + size_of_val(&digests);
        let mut out = Vec::with_capacity(fixed + blobs.sum::<usize>() + merges.len() + places.len() + more);
        ladders.inspect(|ladders| out.put_blob(ladders));
        out.extend_from_slice(merges);
        out.extend_from_slice(&mask.to_le_bytes());
        digests.iter().for_each(|digest| digest.encode(&mut out));
        columns.iter().for_each(|label| out.put_blob(label));
        out.extend_from_slice(places);
        out
    }

    #[inline]
    pub(super) fn new(bytes: &'a [u8], format: Format) -> Self {
        let mut reader = Reader::new(bytes);
        let ladders = if format == Format::Two { reader.blob().expect(GENUINE) } else { &[] };
        Self { ladders, rest: reader.rest() }
    }

    /// Those of the span of `height` that ends with this page.
    #[inline]
    pub fn ladders(self, height: u8) -> Ladders {
        let reader = &mut Reader::new(self.ladders);
        let mut listed =
            std::iter::from_fn(|| Some((reader.byte().ok()?, Ladders::decode(reader).expect(GENUINE))));
        listed.find(|(listed, _)| *listed == height).map_or_else(Ladders::default, |(_, ladders)| ladders)
    }

    /// The children of the span of `height` + 1 that ends with this page. The left one is a copy, since its
    /// own file may have expired.
    #[inline]
    pub fn children(self, height: u8) -> [Span<'a>; 2] {
        let reader = &mut self.after(height);
        reader.varint().and_then(|_| Ok([Span::read(reader)?, Span::read(reader)?])).expect(GENUINE)
    }

    #[inline]
    pub fn page(self) -> PageRecord<'a> {
        let read = |reader: &mut Reader<'a>| -> Result<_, Malformed> {
            let mask = u32::from_le_bytes(reader.array()?);
            let mut digest = || Digest::decode(reader);
            let (digests, chain, spine) = ([digest()?, digest()?, digest()?], digest()?, digest()?);
            let columns = [reader.blob()?, reader.blob()?, reader.blob()?];
            Ok(PageRecord { mask, digests, chain, spine, columns, places: reader.clone() })
        };
        read(&mut self.after(self.rest[0])).expect(GENUINE)
    }

    fn after(self, merges: u8) -> Reader<'a> {
        let mut reader = Reader::new(&self.rest[1..]);
        (0..merges).for_each(|_| _ = reader.blob().expect(GENUINE));
        reader
    }
}

impl PageRecord<'_> {
    /// Where each segment lies in its body, oldest first.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        let mut reader = self.places.clone();
        std::iter::from_fn(move || {
            Some(Place { offset: reader.varint32().ok()?, len: reader.varint32().ok()? })
        })
    }
}
