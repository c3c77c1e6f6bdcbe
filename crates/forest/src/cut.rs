//! An epoch's *cut*: signatures of nodes that lie across the directory, so that a proof of one lane needs little
//! path or none. The first lanes are signed one by one, and each later octave of places in as many nodes as the last.
//!
//! A cut is never stored, and no verifier knows its shape.

use bytes::Bytes;
use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::{Digest, Feed, Hasher, Head, Keyring, Rejection, SignedNode, Signer, Tag};

use crate::state::State;
use crate::threads::Threads;

const SIGNATURE_BYTES: usize = 64;
/// An octave has at most 2 to this power of nodes, which makes 448 signatures for 4,096 lanes.
const MAX_FINENESS: u8 = 6;
/// A cut takes at most this part of its epoch's body, or it would double a quiet feed.
const BODY_PART: usize = 10;
/// Signatures that one thread makes at a time.
const JOB_SIGNATURES: usize = 24;
/// About what one thread takes for a signature.
const SIGNATURE_MICROS: usize = 15;

/// The signatures, and one more that makes them safe to pass on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    fineness: u8,
    signatures: Bytes,
    seal: [u8; SIGNATURE_BYTES],
}

/// The height of the signed node above `place`, and which of the cut's nodes it is.
fn node_above(fineness: u8, place: u32) -> (u32, usize) {
    let height = place.checked_ilog2().unwrap_or(0).saturating_sub(fineness.into());
    (height, ((height << fineness) + (place >> height)) as usize)
}

#[inline]
fn under(&Head { epoch, serial, standing, .. }: &Head, signature: [u8; SIGNATURE_BYTES]) -> SignedNode {
    SignedNode { epoch, serial, standing, signature }
}

/// The finest cut of so many `lanes` that a body of `body_bytes` pays for, if any, and its count of nodes.
fn finest(lanes: u32, body_bytes: usize) -> Option<(u8, usize)> {
    let cuts = (0..=MAX_FINENESS).map(|fineness| (fineness, node_above(fineness, lanes - 1).1 + 1));
    cuts.rev().find(|(_, count)| (count + 1) * SIGNATURE_BYTES <= body_bytes / BODY_PART)
}

impl Cut {
    /// About what one thread takes to [sign](Self::sign) one.
    pub(crate) fn micros(lanes: u32, body_bytes: usize) -> usize {
        finest(lanes, body_bytes).map_or(0, |(_, count)| count * SIGNATURE_MICROS)
    }

    /// The finest cut that a body of `body_bytes` pays for, if any.
    pub(crate) fn sign(
        feed: &Feed,
        head: &Head,
        state: &State,
        body_bytes: usize,
        signer: &Signer,
        threads: Threads,
    ) -> Option<Self> {
        let (fineness, count) = finest(head.lanes, body_bytes)?;
        let (mut nodes, mut place) = (Vec::with_capacity(count), 0);
        while place < head.lanes {
            let (height, _) = node_above(fineness, place);
            nodes.push(state.stint().stamped(state.directory.node(height, place >> height)));
            place += 1 << height;
        }
        let sign = |node: &Digest| signer.sign_node_under(feed, head, node).signature;
        let signed = threads
            .map(nodes.chunks(JOB_SIGNATURES).collect(), |nodes| Vec::from_iter(nodes.iter().map(sign)));
        let cut = Self {
            fineness,
            signatures: signed.concat().into_flattened().into(),
            seal: [0; SIGNATURE_BYTES],
        };
        Some(Self { seal: sign(&cut.digest()), ..cut })
    }

    fn digest(&self) -> Digest {
        Hasher::new(Tag::Cut).put(&[self.fineness]).put(&self.signatures).finish()
    }

    /// Checks that the exchange made it for the epoch of `head`.
    pub(crate) fn check(&self, head: &Head, keyring: &mut Keyring) -> Result<(), Rejection> {
        keyring.verify_node(&under(head, self.seal), &self.digest())
    }

    /// Whether a cut that has been [checked](Self::check) signs the directory of `state`, which `head` signs. Its seal names
    /// only an epoch and a key, and after a rollback two histories share those. But each node bears its stint's stamp.
    pub(crate) fn is_of(&self, head: &Head, state: &State, keyring: &mut Keyring) -> bool {
        self.signatures.len() == (node_above(self.fineness, head.lanes - 1).1 + 1) * SIGNATURE_BYTES
            && keyring
                .verify_node(&self.above(head, 0).1, &state.stint().stamped(state.directory.node(0, 0)))
                .is_ok()
    }

    /// The height of the signed node above `place`, and its signature.
    #[inline]
    pub(crate) fn above(&self, head: &Head, place: u32) -> (u32, SignedNode) {
        let (height, index) = node_above(self.fineness, place);
        let signature = self.signatures.as_chunks().0[index];
        (height, under(head, signature))
    }
}

impl Encoded for Cut {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.fineness);
        out.put_blob(&self.signatures);
        out.extend_from_slice(&self.seal);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            fineness: reader.byte()?,
            signatures: reader.blob()?.to_vec().into(),
            seal: reader.array()?,
        })
    }
}
