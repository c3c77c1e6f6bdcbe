//! Asks nodes whether they serve.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use tickproof_core::evidence::split_frame;
use tickproof_core::{Digest, Epoch};
use tickproof_exchange::{NodeStatus, Operator};
use tickproof_protocol::{
    FeedPrefix, Intent, MAX_REPLY_BYTES, PREAMBLE, Reply, Request, Revision, Show, Want,
};

use crate::threads::joined;

/// Enough for a nonce to reach the exchange and come back signed, on a busy machine.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// Succeeds if the relay gets a new nonce signed, which shows that it follows the live feed.
pub(super) fn relay(address: &str, operator: &Operator) -> Result<()> {
    let feed = operator.feed();
    let mut socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(ANSWER_TIMEOUT + Duration::from_nanos(feed.epoch_ns) * 2))?;
    let mut request = Vec::new();
    let want = Want {
        counter: 0,
        feed: FeedPrefix::of(feed),
        intent: Intent::Join,
        needs: Epoch(0),
        is_trial: false,
        key_serial: 0,
        has_key: false,
        list_serial: None,
        revision: Revision::NEWEST,
        nonce: Some(Digest(rand::random())),
        cookie: None,
        holes: None,
        offers: Vec::new(),
        extensions: Default::default(),
        entries: Vec::new(),
    };
    Request::Want(want).encode_frame(&mut request);
    socket.write_all(&[&PREAMBLE[..], &request].concat())?;
    let (mut received, mut chunk) = (Vec::new(), [0; 4096]);
    loop {
        while let Some((frame, length)) = split_frame(&received, MAX_REPLY_BYTES)? {
            match Reply::decode(frame)? {
                // It sends no evidence, not even its key, before the time proof.
                Reply::Evidence(..) => return Ok(()),
                Reply::Refused { reason, .. } => bail!("it refuses: {reason}"),
                Reply::Extensions(extensions) if let Some(challenge) = extensions.challenge => {
                    let ((key, token), mut show) = (crate::tokens::issue(operator, "readiness"), Vec::new());
                    Request::Show(Show::sign(&token, &key, feed, address, challenge.cookie))
                        .encode_frame(&mut show);
                    socket.write_all(&[&show[..], &request].concat())?;
                }
                _ => {}
            }
            received.drain(..length);
        }
        let length = socket.read(&mut chunk).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => anyhow!("it has not caught up with the feed"),
            _ => error.into(),
        })?;
        ensure!(length > 0, "it closed the connection");
        received.extend_from_slice(&chunk[..length]);
    }
}

/// Each exchange node's address and answer. Uses a thread of its own, so callers may be inside a runtime.
pub(super) fn exchange(operator: &Operator) -> Result<Vec<(String, Result<NodeStatus>)>> {
    let ask = || {
        Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(operator.status()))
    };
    thread::scope(|scope| joined(scope.spawn(ask)))
}

/// A member in the JSON of `tickproof status`.
#[derive(Deserialize)]
pub(super) struct Member {
    pub address: String,
    pub leading: bool,
    /// Only a member that serves is asked for it.
    pub missing_files: Option<u64>,
    pub problem: Option<String>,
}

/// Asks through `program`, since members refuse the operator's commands of other releases.
pub(super) fn members_through(program: &Path, operator_file: &Path) -> Result<Vec<Member>> {
    #[derive(Deserialize)]
    struct Status {
        members: Vec<Member>,
    }
    let output = Command::new(program)
        .args(["status", "--quick", "--json", "--operator"])
        .arg(operator_file)
        .output()?;
    // It fails on any warning, and prints its findings all the same.
    let status: Status = serde_json::from_slice(&output.stdout).with_context(|| {
        format!("`{} status` failed. {}", program.display(), String::from_utf8_lossy(&output.stderr).trim())
    })?;
    Ok(status.members)
}

/// The number of the exchange node that leads now.
pub(crate) fn leader(operator: &Operator) -> Result<usize> {
    let statuses = exchange(operator)?.into_iter().filter_map(|(_, status)| status.ok());
    let leader = statuses.filter(|status| status.leading).max_by_key(|status| status.next_epoch);
    Ok(leader.context("no node that answers leads")?.id as usize)
}
