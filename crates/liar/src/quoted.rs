//! Lies in frames of quotes and movers, each under the genuine signature.

use tickproof_core::Epoch;
use tickproof_core::codec::{Encoded, Put, Reader};
use tickproof_core::evidence::{put_frame, split_frame};
use tickproof_core::proof::movers::Movers;
use tickproof_core::proof::name::SignedName;
use tickproof_core::proof::quote::Short;
use tickproof_core::proof::quoted::{Entry, QUOTED, SignedStatement};
use tickproof_forest::View;

/// A bundle's first frame up to the end of its entries, and then its paths, if that is a frame of quotes or movers.
pub(crate) fn split_quoted(bundle: &[u8]) -> Option<(&[u8], &[u8])> {
    let payload = split_frame(bundle, usize::MAX).ok()??.0.strip_prefix(&[QUOTED])?;
    let reader = &mut Reader::new(payload);
    SignedStatement::decode(reader).ok()?;
    (0..reader.varint().ok()?).try_for_each(|_| Entry::read(reader).map(drop)).ok()?;
    Some(payload.split_at(payload.len() - reader.rest().len()))
}

/// A frame of quotes or movers that is made of these parts.
pub(crate) fn join_quoted(parts: &[&[u8]]) -> Vec<u8> {
    let mut frame = Vec::new();
    put_frame(&mut frame, QUOTED, |out| out.extend(parts.concat()));
    frame
}

/// The first frame of an `honest` bundle with one more trade in its first quote, among the genuine siblings.
pub(crate) fn false_quote(honest: &[u8]) -> Option<Vec<u8>> {
    let (front, paths) = split_quoted(honest)?;
    let reader = &mut Reader::new(paths);
    let codes = reader.blob().ok()?.iter().flat_map(|byte| [0, 2, 4, 6].map(|shift| byte >> shift & 3));
    let left_siblings = codes.take_while(|code| *code > 0).filter(|code| code & 1 == 0).count();
    reader.take(left_siblings * size_of::<Short>()).ok()?;
    if reader.varint().ok()? == 0 {
        SignedName::read(reader).and_then(|_| reader.text()).and_then(|_| reader.varint()).ok()?;
    }
    let mut lie = paths[..paths.len() - reader.rest().len()].to_vec();
    // The numbers of a change follow only if its count, which is in the upper bits, is not zero.
    lie.put_varint(reader.varint().ok().filter(|code| *code > 1)? + 2);
    Some(join_quoted(&[front, &lie, reader.rest()]))
}

/// An update of a query from `known` to the view's end, by movers which say that no price has moved at all.
pub(crate) fn false_movers(view: &View, id: u32, known: Epoch) -> Option<Vec<u8>> {
    let mut signed = view.quotes(view.end().0)?.signed(false, true).clone();
    signed.statement.movers.replace(Movers::default()).filter(|genuine| *genuine != Movers::default())?;
    let mut front = signed.to_bytes();
    front.put_varint(1);
    Entry { id, epochs: view.end().0 - known.0, by_movers: true, tail: &[] }.put(&mut front);
    Some(join_quoted(&[&front]))
}
