//! The flags of every command that subscribes.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use tickproof_client::{
    Client, FeedFile, Options, RecordFile, RelaysError, check_relay, choose_relays, load_feed,
};

use crate::exit::{BadInput, bad_input};
use crate::token_flags::TokenFlags;

pub const UNRECORDED: &str = "cannot write the recording";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The feed's public file
    #[arg(long, value_name = "FILE")]
    feed: PathBuf,
    /// A relay to use in place of the feed's: HOST:PORT, tls://HOST:PORT or a WebSocket's URL. Several are tried in
    /// order
    #[arg(long = "relay", value_name = "ADDR")]
    relays: Vec<String>,
    /// A relay, listed or not, to use whenever it serves on time
    #[arg(long, value_name = "ADDR")]
    prefer: Option<String>,
    /// Trust these PEM certificates for TLS, in place of the system's
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    #[command(flatten)]
    tokens: TokenFlags,
    /// Take every update over TCP
    #[arg(long)]
    pub no_datagrams: bool,
    /// Take past results even while the exchange is down, although it may have given their history up
    #[arg(long)]
    unconfirmed: bool,
}

impl Args {
    pub fn feed_file(&self) -> Result<FeedFile> {
        load_feed(&self.feed).map_err(bad_input)
    }

    pub fn client(&self, file: &FeedFile, record: bool) -> Result<Client> {
        Ok(self.clients(file, record)?())
    }

    /// Checks the flags once, and returns what makes any number of clients.
    pub fn clients(&self, file: &FeedFile, record: bool) -> Result<impl Fn() -> Client + use<>> {
        let named = Some(&self.relays[..]).filter(|named| !named.is_empty());
        let options = choose_relays(file, named).map_err(|error| match error {
            RelaysError::None => {
                BadInput(format!("{} lists no relay; name one with --relay HOST:PORT", self.feed.display()))
            }
            RelaysError::Malformed(_) => BadInput(format!("--relay: {error}")),
        })?;
        let prefer = self.prefer.as_deref().map(check_relay).transpose();
        let prefer = prefer.map_err(|error| BadInput(format!("--prefer: {error}")))?;
        let datagrams = !self.no_datagrams;
        let options = Options { datagrams, record, prefer, unconfirmed: self.unconfirmed, ..options };
        let mut client = Client::with(options.clone());
        if let Some(path) = &self.tls_ca {
            let trusted =
                fs::read(path).map_err(bad_input).and_then(|pem| client.trust(&pem).map_err(bad_input));
            trusted.with_context(|| format!("--tls-ca {}", path.display()))?;
        }
        self.tokens.load()?.into_iter().for_each(|tokens| client.use_tokens(tokens));
        Ok(client.siblings(options))
    }
}

/// Writes the header to the file of `--record`, so that a disk that takes nothing shows at once.
pub fn start_recording(
    path: &Path,
    opened: io::Result<RecordFile>,
    client: &mut Client,
) -> Result<RecordFile> {
    let mut record = opened.map_err(|error| BadInput(format!("--record {}: {error}", path.display())))?;
    record.append(&client.take_recording()).context(UNRECORDED)?;
    Ok(record)
}
