//! `tickproof restore`

use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use tickproof_exchange::{NodeFile, Restored};

use crate::exit::bad_input;

/// Make a stopped exchange node's data from a backup. Only for when a majority of the nodes have lost theirs
#[derive(clap::Args)]
pub struct Args {
    /// The node's node.toml. Its data folder must be empty
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// A folder that `backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Args { config, from }: Args) -> Result<()> {
    let node = NodeFile::load(&config).map_err(bad_input)?;
    let owner = service_user([&node.data_dir, &config]);
    let Restored { files, missing, gap, lacks_relays, used_spare_log } =
        tickproof_exchange::restore(&node, &from).await?;
    if let Some(owner) = owner {
        let given = give(&node.data_dir.join("."), owner);
        given.with_context(|| format!("cannot give {} to user {}", node.data_dir.display(), owner.0))?;
    }
    if used_spare_log {
        errln!(
            "warning: the backup's file `log` is damaged or absent, so its spare copy was used. That is from the last \
             backup by a release after 0.4.0"
        );
    }
    if !gap.is_empty() {
        errln!("warning: the backup has a gap: it was made without {}", gap.describe(node.feed()));
    }
    let (mut lacks, mut remedies) = (Vec::new(), Vec::new());
    if lacks_relays {
        lacks.push("its list of relays".into());
        remedies.push("see that the feed.toml beside operator.toml is the newest");
    }
    lacks.extend((!missing.is_empty()).then(|| missing.describe(node.feed())));
    remedies.push("start the node as it is, and it asks the members and relays for the rest");
    ensure!(
        lacks.is_empty(),
        "the backup is not whole: it lacks {}. Erase {} and restore from a whole copy. If there is none, {}",
        lacks.join(", and "),
        node.data_dir.display(),
        remedies.join("; then ")
    );
    outln!("{} has the backup's log and {files} history files", node.data_dir.display())?;
    outln!(
        "Start this node and the other members, and then run `tickproof recover`, which takes the rest back from the witnesses."
    )?;
    Ok(())
}

/// If this runs as root, the user and group of the first of these paths that is not root's.
fn service_user(paths: [&Path; 2]) -> Option<(u32, u32)> {
    let mut owners = paths.into_iter().flat_map(fs::metadata).map(|file| (file.uid(), file.gid()));
    owners.find(|(user, _)| *user != 0).filter(|_| rustix::process::geteuid().is_root())
}

/// Changes the owner of `path` and of all under it.
fn give(path: &Path, (user, group): (u32, u32)) -> io::Result<()> {
    if fs::symlink_metadata(path)?.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| give(&entry?.path(), (user, group)))?;
    }
    lchown(path, Some(user), Some(group))
}
