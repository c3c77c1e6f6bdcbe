//! The operator's part of `tickproof tokens`, which changes the signed list of relays.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use futures_util::{StreamExt, stream};
use tickproof_core::{Access, FeedFile, Label, PublicKey};
use tickproof_exchange::Operator;
use tickproof_feed::is_too_old_to_close;
use tickproof_tokens::{OPERATOR, key_text, read_public_key};

use crate::commands::relays::revise_list;
use crate::exit::BadInput;
use crate::operator_file::OperatorFile;
use crate::survey::MAX_CALLS;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Serve only subscribers with a token, and relays with credentials
    Close {
        #[command(flatten)]
        operator: OperatorFile,
        /// List an issuer in the same step, so that its subscribers are never cut off. Repeatable
        #[arg(long, value_name = "NAME=KEY", value_parser = read_issuer)]
        issuer: Vec<(String, PublicKey)>,
    },
    /// Serve everybody again, and forget the issuers
    Open(OperatorFile),
    /// Let a key issue tokens. It replaces any key of that name
    Allow {
        #[command(flatten)]
        operator: OperatorFile,
        /// The issuer's name, and its public key from `tickproof tokens key`
        #[arg(value_name = "NAME=KEY", value_parser = read_issuer)]
        issuer: (String, PublicKey),
    },
    /// End all tokens of an issuer, within a minute
    Withdraw {
        #[command(flatten)]
        operator: OperatorFile,
        /// The issuer's name
        name: String,
    },
}

fn read_issuer(text: &str) -> Result<(String, PublicKey), String> {
    let (name, key) = text.split_once('=').ok_or("expected NAME=KEY")?;
    if name == OPERATOR || name.parse::<Label>().is_err() {
        let most = Access::MAX_NAME_BYTES;
        return Err(format!(
            "an issuer's name is 1 to {most} of a-z, 0-9, '.', '_' and '-', and not {OPERATOR:?}"
        ));
    }
    Ok((name.into(), read_public_key(key).map_err(|error| error.to_string())?))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(action: Action) -> Result<()> {
    let (Action::Close { operator, .. }
    | Action::Open(operator)
    | Action::Allow { operator, .. }
    | Action::Withdraw { operator, .. }) = &action;
    let operator = operator.load()?;
    if matches!(action, Action::Close { .. }) {
        check_releases(&operator).await?;
    }
    let edit = |own: &FeedFile, newest: &mut FeedFile| {
        match (action, &mut newest.closed) {
            (Action::Close { issuer, .. }, closed) => {
                closed.get_or_insert_with(|| operator.new_access()).issuers.extend(issuer)
            }
            (Action::Open(_), closed) => *closed = None,
            (_, None) => bail!(BadInput("the feed is open; `tickproof tokens close` closes it".into())),
            (Action::Allow { issuer, .. }, Some(access)) => access.issuers.extend([issuer]),
            (Action::Withdraw { name, .. }, Some(access)) => {
                // An interrupted withdrawal has reached the upstreams, and not the file.
                let was_listed = own.closed.as_ref().is_some_and(|it| it.issuers.contains_key(&name));
                if access.issuers.remove(&name).is_none() && !was_listed {
                    bail!(BadInput(format!("{name:?} is no issuer")));
                }
            }
        }
        if newest.closed.as_ref().is_some_and(|it| it.issuers.len() > Access::MAX_ISSUERS) {
            bail!(BadInput(format!("a feed has at most {} issuers", Access::MAX_ISSUERS)));
        }
        Ok(())
    };
    let Some(access) = revise_list(&operator, edit).await?.closed else {
        return Ok(outln!("the feed is open")?);
    };
    outln!("the feed is closed, and these may issue its tokens:\n{OPERATOR}")?;
    Ok(access.issuers.iter().try_for_each(|(name, key)| outln!("{name}={}", key_text(key)))?)
}

/// Fails if closing would cut off a node that trading needs, and names the other relays that it will.
async fn check_releases(operator: &Operator) -> Result<()> {
    let (file, mut own) = (operator.feed_file()?, operator.own_relays()?);
    own.extend(operator.members().values().map(|member| member.feed.clone()));
    let ask = async |node| (node, is_too_old_to_close(&file.feed, node).await);
    let all = BTreeSet::from_iter(own.iter().chain(&file.relays));
    for (node, is_old) in
        stream::iter(all).map(|node: &String| ask(node)).buffered(MAX_CALLS).collect::<Vec<_>>().await
    {
        match is_old {
            Ok(true) if own.contains(node) => {
                bail!("nothing was changed: first upgrade {node} to this release")
            }
            Ok(true) => {
                errln!("warning: {node} cannot check tokens, so it gets no feed until it is upgraded")
            }
            Ok(false) => {}
            Err(error) => {
                errln!("warning: {node} will need release 0.6.0 or later, and has not answered: {error}")
            }
        }
    }
    Ok(())
}
