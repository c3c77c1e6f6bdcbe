//! The flags that give a command a token for a closed feed.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tickproof_client::Tokens;
use tickproof_exchange::Operator;
use tickproof_tokens::{Claims, OPERATOR, read_public_key};

use crate::exit::bad_input;

/// How long the tokens last that the operator's commands give themselves.
const OWN_LIFE: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
#[group(skip)]
pub struct TokenFlags {
    /// For a closed feed, a file with your token. It is read again before that expires
    #[arg(long, value_name = "FILE", requires = "token_key")]
    token: Option<PathBuf>,
    /// The secret key that the token names, from `tickproof tokens key`
    #[arg(long, value_name = "FILE", requires = "token")]
    token_key: Option<PathBuf>,
}

impl TokenFlags {
    pub fn load(&self) -> Result<Option<Tokens>> {
        let Some((token, key)) = self.token.as_ref().zip(self.token_key.as_ref()) else { return Ok(None) };
        // Its name is left out, since a token may have been given in its place.
        std::fs::File::open(token).map_err(|error| bad_input(anyhow!("--token takes a file: {error}")))?;
        Tokens::from_file(token, key).map(Some).map_err(bad_input)
    }
}

/// Tokens that the root key issues to `holder`.
pub fn own_tokens(operator: &Operator, holder: &'static str) -> Tokens {
    let (feed, issuer) = (*operator.feed(), operator.issuer_key());
    Tokens::from_fn(move |key| {
        let key = read_public_key(&key).expect("the client has written it");
        let token = Claims::new(&feed, OPERATOR, holder, &key, OWN_LIFE).sign(&issuer);
        async { Ok::<_, Infallible>(token) }
    })
}
