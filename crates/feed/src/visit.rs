//! An exchange node's calls on a relay, which reach it wherever subscribers do.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tickproof_core::{Digest, Epoch, Feed};
use tickproof_forest::FileId;
use tokio::time::{sleep, timeout};

use crate::caller::{MAX_DATA_BYTES, ask, report};
use crate::wire::credentials::{Credentials, Holder, Revocation};
use crate::wire::web::{self, Socket};
use crate::wire::{self, CallError, Holdings, Knowledge, Lack, Reply, Report, Request, SignedLineup, Stored};

/// Files that are asked for before the first answer is read.
const FILES_AT_ONCE: usize = 64;

/// The pause before a relay that is busy is asked again.
const BUSY_PAUSE: Duration = Duration::from_millis(100);

/// A connection to a relay, as a stranger. The relay closes one that is idle for [`wire::SILENCE`]. Only its
/// [knowledge](Self::knowledge) is checked.
pub struct Visit {
    socket: Socket,
    /// What it says about itself.
    pub report: Report,
}

/// Makes the visits that fetch history, for which a closed feed needs the members' credentials.
#[derive(Clone)]
pub struct Visitor {
    /// The feed.
    pub feed: Feed,
    /// [Those](Credentials::of_member) of a member.
    pub credentials: Credentials,
}

impl Visitor {
    /// Like [`Visit::start`].
    pub async fn visit(&self, address: &str) -> Result<Visit, CallError> {
        let visit = Visit::start(&self.feed, address).await?;
        match visit.report.relays.as_ref().is_some_and(|list| list.closed.is_some()) {
            true => Visit::start_with(&self.feed, address, Some(&self.credentials)).await,
            false => Ok(visit),
        }
    }
}

impl Visit {
    /// Calls the relay that is listed as `address`.
    pub async fn start(feed: &Feed, address: &str) -> Result<Self, CallError> {
        Self::start_with(feed, address, None).await
    }

    async fn start_with(
        feed: &Feed,
        address: &str,
        credentials: Option<&Credentials>,
    ) -> Result<Self, CallError> {
        let greet = |mut socket: Socket| async move {
            Ok(Self { report: report(&mut socket, &Request::Report).await?, socket })
        };
        let direct = async {
            greet(Socket::Left(wire::connect(address, (feed.id, 0), false, credentials).await?)).await
        };
        web::either_way(direct, async { greet(web::connect(address, feed, credentials).await?).await }).await
    }

    /// Hands it these revocations, and gives its own.
    pub async fn swap_revocations(&mut self, known: Vec<Revocation>) -> Result<Vec<Revocation>, CallError> {
        let reply = ask(&mut self.socket, &Request::Revocations(known)).await?;
        Ok(if let Reply::Revocations(own) = reply { own } else { Vec::new() })
    }

    /// Hands it this lineup, and gives its own.
    pub async fn swap_lineups(
        &mut self,
        known: Option<SignedLineup>,
    ) -> Result<Option<SignedLineup>, CallError> {
        let reply = ask(&mut self.socket, &Request::Lineup(known.map(Box::new))).await?;
        Ok(if let Reply::Lineup(own) = reply { own.map(|it| *it) } else { None })
    }

    /// What it has stored, once that reaches `epoch` or a second has passed.
    pub async fn stored(&mut self, epoch: Epoch) -> Result<Option<Stored>, CallError> {
        let reply = ask(&mut self.socket, &Request::Stored(epoch)).await?;
        Ok(if let Reply::Stored(stored) = reply { stored } else { None })
    }

    /// What it knows. If it proves to hold credentials of the operator's for `address`, this also gives when those were
    /// issued.
    pub async fn knowledge(
        &mut self,
        feed: &Feed,
        address: &str,
    ) -> Result<(Knowledge, Option<u64>), CallError> {
        let challenge = Digest(rand::random());
        let Reply::Testimony(testimony) = ask(&mut self.socket, &Request::Testify(challenge)).await? else {
            return Err(wire::invalid("the answer is no testimony").into());
        };
        let issued_ms = testimony
            .author(feed, &challenge)
            .filter(|it| it.holder == Holder::Operator && it.address == wire::endpoint(address))
            .map(|it| it.issued_ms);
        Ok((testimony.knowledge, issued_ms))
    }

    /// Renews its [`report`](Self::report), unless it expects more history from an upstream that the exchange does not hear.
    pub async fn final_report(&mut self) -> Result<(), CallError> {
        self.report = report(&mut self.socket, &Request::FinalReport).await?;
        Ok(())
    }

    /// Its newest checkpoint, still packed, unless it denies having one.
    pub async fn packed_checkpoint(&mut self) -> Result<Option<Bytes>, CallError> {
        self.packed(&Request::Checkpoint).await
    }

    /// What it holds before page `end`, and whether it proves to hold credentials of the operator's for `address`. A relay of
    /// release 0.5.0 hangs up.
    pub async fn holdings(
        &mut self,
        feed: &Feed,
        address: &str,
        end: u64,
    ) -> Result<(Holdings, bool), CallError> {
        let challenge = Digest(rand::random());
        let Reply::Holdings(signed) = ask(&mut self.socket, &Request::Holdings(end, challenge)).await? else {
            return Err(wire::invalid("it does not say what it holds").into());
        };
        let author = signed.author(feed, &challenge);
        let is_own =
            author.is_some_and(|it| it.holder == Holder::Operator && it.address == wire::endpoint(address));
        Ok((signed.holdings, is_own))
    }

    /// The epochs of `range` that it holds, up to the first that it lacks, still [packed](wire::Signed::pack). Each must
    /// come within `limit`. All together may take minutes, since a relay rests after packing anything large.
    pub async fn packed_epochs(
        &mut self,
        range: Range<Epoch>,
        limit: Duration,
    ) -> Result<Vec<Bytes>, CallError> {
        let mut epochs = Vec::new();
        for epoch in (range.start.0..range.end.0).map(Epoch) {
            let Some(packed) = timeout(limit, self.packed_epoch(epoch)).await.map_err(io::Error::from)??
            else {
                break;
            };
            epochs.push(packed);
        }
        Ok(epochs)
    }

    /// Asks for as long as it is busy.
    async fn packed_epoch(&mut self, epoch: Epoch) -> Result<Option<Bytes>, CallError> {
        loop {
            match ask(&mut self.socket, &Request::Epochs(epoch..epoch.next())).await? {
                Reply::Epoch(label, packed) if label == epoch.into() => return Ok(Some(packed)),
                Reply::Lacking(Lack::Busy) => sleep(BUSY_PAUSE).await,
                Reply::Lacking(_) => return Ok(None),
                _ => return Err(wire::invalid("the answer is not the epoch that was called for").into()),
            }
        }
    }

    /// A file, still packed, unless it denies having that.
    pub async fn packed_file(&mut self, id: FileId) -> Result<Option<Bytes>, CallError> {
        self.packed(&Request::File(id)).await
    }

    async fn packed(&mut self, request: &Request) -> Result<Option<Bytes>, CallError> {
        match ask(&mut self.socket, request).await? {
            Reply::Data(packed) => Ok(Some(packed)),
            Reply::Lacking(Lack::Expired | Lack::Missing) => Ok(None),
            _ => Err(wire::invalid("it is busy").into()),
        }
    }

    /// How many of these files it denies having, before the first that it does not. Being busy is no denial.
    pub async fn denied(mut self, files: &[FileId]) -> Result<usize, CallError> {
        let mut denied = 0;
        for files in files.chunks(FILES_AT_ONCE) {
            let requests = Vec::from_iter(files.iter().flat_map(|id| Request::File(*id).frame()));
            wire::write_frame(&mut self.socket, &requests).await?;
            for _ in files {
                let reply = wire::read_reply(&mut self.socket, MAX_DATA_BYTES).await?;
                if !matches!(reply, Reply::Lacking(Lack::Expired | Lack::Missing)) {
                    return Ok(denied);
                }
                denied += 1;
            }
        }
        Ok(denied)
    }
}
