//! The register's link, and its calling end.
//!
//! It opens on a witness's usual port with [`PREAMBLE`]. Then each frame from the caller is a [`Call`], and each from the
//! witness a [`Reply`].

use std::io;
use std::time::Duration;

use futures_util::future::OptionFuture;
use tickproof_core::{Digest, Feed, Keyring};
use tickproof_protocol::Address;
use tokio::time::timeout;

use super::rules::{Register, Shown};
use super::signed::SignedOffer;
use crate::wire::credentials::{Attestation, Holder};
use crate::wire::web::{self, Socket};
use crate::wire::{self, Field, MAX_REQUEST_BYTES, fields, frame, invalid, unframe, variants};

/// It begins as the feed's does, so that a relay's port passes it on.
pub(crate) const PREAMBLE: [u8; 4] = *b"TPFR";

/// The first byte of every call. A witness refuses any other.
pub(super) const VERSION: u8 = 1;

/// How long a witness has to answer, which may take a sync on a slow disk.
const ANSWER_TIME: Duration = Duration::from_secs(10);

/// Makes an offer or none, and asks what the register then holds.
pub(super) struct Call {
    pub(super) version: u8,
    pub(super) feed_id: Digest,
    pub(super) challenge: Digest,
    pub(super) offer: Option<SignedOffer>,
}

pub(super) enum Reply {
    Refused(Refusal),
    /// The register as it is synced, under the witness's credentials.
    Holds(Box<Register<SignedOffer>>, Box<Attestation>),
}

/// Why a witness does not show its register.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The call names another feed.
    #[error("it serves another feed")]
    OtherFeed,
    /// It does not know the link's version. Release 0.5.0 says this too, with the same bytes.
    #[error("it runs a release that does not know this link, so upgrade it")]
    Version,
    /// It is a member, or a relay without the operator's credentials.
    #[error("it is no witness, so start it with the credentials of one")]
    NoWitness,
    /// The offer's signature is false.
    #[error("it takes the offer for a forgery")]
    Forged,
    /// It cannot read, write or sync the register's file.
    #[error("its disk fails, as its own log explains")]
    Disk,
}

fields!(Call: version, feed_id, challenge, offer);
variants!(Reply: 0 Refused(refusal), 1 Holds(register, attestation));
variants!(Refusal: 0 OtherFeed, 3 Version, 5 NoWitness, 6 Forged, 7 Disk);

/// What a witness signs.
pub(super) fn statement(challenge: &Digest, register: &Register<SignedOffer>) -> Vec<u8> {
    [&PREAMBLE[..], &challenge.0, &register.bytes()].concat()
}

/// Why a call has failed.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    /// The witness could not be reached, or broke the protocol.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It declined the call.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The answer is not signed with the operator's credentials for that address.
    #[error("what answers there does not have the credentials of that witness")]
    Impostor,
    /// It shows a term or a mark that the exchange never signed.
    #[error("it shows a forged term or mark")]
    Forged,
}

/// The way to one witness's register. It connects when needed. The witness closes a connection whose first call has changed
/// nothing, or that is idle for [`wire::SILENCE`].
pub struct Link {
    address: String,
    keyring: Keyring,
    socket: Option<Socket>,
}

impl Link {
    /// For the witness that is named as `address`.
    pub fn new(feed: &Feed, address: &str) -> Self {
        Self { address: address.into(), keyring: Keyring::new(*feed, 0), socket: None }
    }

    /// Makes the offer, if there is one, and gives the register as the witness has then synced it.
    pub async fn call(&mut self, offer: Option<&SignedOffer>) -> Result<Shown, LinkError> {
        let (feed, challenge) = (*self.keyring.feed(), Digest(rand::random()));
        let call = frame(&Call { version: VERSION, feed_id: feed.id, challenge, offer: offer.cloned() });
        let (socket, register, attestation) =
            match OptionFuture::from(self.socket.take().map(|it| exchange(it, &call))).await {
                None | Some(Err(LinkError::Io(_))) => self.open(&[&PREAMBLE[..], &call].concat()).await?,
                Some(answer) => answer?,
            };
        let author = attestation.author(&feed, &statement(&challenge, &register));
        author
            .filter(|it| it.holder == Holder::Operator && it.address == wire::endpoint(&self.address))
            .ok_or(LinkError::Impostor)?;
        let mut held = register.term.iter().chain(&register.mark);
        held.all(|it| Some(it) == offer || it.is_genuine(&mut self.keyring))
            .then_some(())
            .ok_or(LinkError::Forged)?;
        self.socket = offer.map(|_| socket);
        Ok(register.shown())
    }

    /// An offer may arrive both ways, which does no harm.
    async fn open(&self, opening: &[u8]) -> Result<Answer, LinkError> {
        let direct = async {
            let server = self.address.parse::<Address>().map_err(invalid)?.endpoint();
            let socket = timeout(wire::CONNECT_TIME, tickproof_dial::connect(&server)).await;
            exchange(Socket::Left(socket.map_err(io::Error::from)??), opening).await
        };
        web::either_way(direct, async { exchange(web::upgrade(&self.address).await?, opening).await }).await
    }
}

type Answer = (Socket, Box<Register<SignedOffer>>, Box<Attestation>);

async fn exchange(mut socket: Socket, call: &[u8]) -> Result<Answer, LinkError> {
    wire::write_frame(&mut socket, call).await?;
    let reply = wire::read_frame_within(ANSWER_TIME, &mut socket, MAX_REQUEST_BYTES).await?;
    match unframe(&reply).map_err(invalid)? {
        Reply::Refused(refusal) => Err(refusal.into()),
        Reply::Holds(register, attestation) => Ok((socket, register, attestation)),
    }
}
