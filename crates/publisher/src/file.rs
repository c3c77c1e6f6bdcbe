//! `publisher.toml`: a publisher's credentials and where to find the exchange.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::tls::Credentials;

/// The contents of `publisher.toml`, which is secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublisherFile {
    /// The publisher's number, which its certificate repeats.
    pub id: u64,
    /// The exchange nodes, as `host:port`. One live member is enough to find the others.
    pub nodes: Vec<String>,
    /// Seconds to keep trying while no node takes trades.
    pub patience_s: u64,
    /// What proves that this is a publisher.
    pub tls: Credentials,
}

impl PublisherFile {
    /// Reads the file. Errors name it, and never quote it.
    pub fn load(path: &Path) -> io::Result<Self> {
        let failure = |kind, cause: &str| io::Error::new(kind, format!("{}: {cause}", path.display()));
        let text =
            std::fs::read_to_string(path).map_err(|error| failure(error.kind(), &error.to_string()))?;
        tickproof_core::secret::from_toml(&text)
            .map_err(|error| failure(io::ErrorKind::InvalidData, &format!("not a publisher file: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::{Caller, Identity};

    #[test]
    fn no_error_shows_a_damaged_file_s_key() {
        let (file, secret) = (tempfile::NamedTempFile::new().unwrap(), "MIGHAgEAMBMG");
        let key = format!("'-----BEGIN PRIVATE KEY----- {secret} -----END PRIVATE KEY-----'");
        for tls in
            [format!("tls = {key}"), format!("[tls]\nauthority = {key}\ncertificate = {key}\nkey = {key}")]
        {
            std::fs::write(&file, format!("id = 1\nnodes = []\npatience_s = 1\n{tls}")).unwrap();
            let caller =
                PublisherFile::load(file.path()).and_then(|it| Caller::new(&it.tls, Identity::Publisher(1)));
            let (error, as_bytes) = (caller.err().unwrap().to_string(), format!("{:?}", secret.as_bytes()));
            assert!(!error.contains(secret) && !error.contains(as_bytes.trim_matches(['[', ']'])), "{error}");
        }
    }
}
