//! `tickproof init`

use std::path::PathBuf;

use anyhow::Result;
use tickproof_exchange::{ARCHIVE_FILE, Topology};

use crate::exit::bad_input;

/// Make the keys and configuration of a new feed
///
/// The topology file lists the machines:
///
///   access = "open"                           # or "closed": only subscribers with a token
///   relays = ["relay-a.example.com:7100"]
///   archive = "archive.example.com:7100"      # your witness that keeps all history
///   witnesses = ["w1.example.com:7100", "w2.example.com:7100"]  # trading needs two of these three
///   upstreams = ["edge-0.example.com:7100"]   # optional: the operator's own relays, which feed the others
///
///   [sites]                                   # optional: helps subscribers choose a relay and a standby
///   "relay-a.example.com:7100" = { region = "eu-west", company = "acme", weight = 100 }
///
///   [[exchange]]                              # once for each node; 3 or 5 are usual
///   address = "exchange-0.example.com:7000"   # members, publishers and the operator (TLS)
///   feed = "exchange-0.example.com:7001"      # relays
#[derive(clap::Args)]
#[command(verbatim_doc_comment)]
pub struct Args {
    /// The topology file
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// Where to write the files
    #[arg(long, value_name = "D")]
    dir: PathBuf,
}

pub fn run(Args { topology, dir }: Args) -> Result<()> {
    let topology = Topology::load(&topology).map_err(bad_input)?;
    let nodes = tickproof_exchange::init(&dir, &topology)?;
    for (name, purpose) in [
        ("feed.toml", "public: for relays and subscribers"),
        ("publisher.toml", "secret: for whoever publishes trades"),
        ("operator.toml", "secret: holds the root key, so keep it off the nodes"),
    ] {
        outln!("{}\n    {purpose}", dir.join(name).display())?;
    }
    for node in nodes {
        let (folder, name, address) = (dir.join(&node.name), node.name, node.address);
        outln!(
            "{}/\n    secret: move it to {address} and run `tickproof exchange --config {name}/node.toml`",
            folder.display()
        )?;
    }
    for (address, _, name) in topology.credentials() {
        outln!(
            "{}\n    secret: move it to {address}, for `tickproof relay --credentials`",
            dir.join(name).display()
        )?;
    }
    topology
        .archive_address()
        .map_or(Ok(()), |address| super::archive::explain_file(&dir.join(ARCHIVE_FILE), address))
}
