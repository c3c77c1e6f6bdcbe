//! New contents for a file that a user has named, and may have linked, shared or given to another user.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::{Disk, Readers, RealDisk, folder, write_new};

/// Replaces the contents of the file that `path` leads to, durably, and keeps its permissions and its owner.
/// A reader or a crash finds the old contents or the new.
pub fn rewrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let path = fs::canonicalize(path)?;
    rewrite_with(&path, &fs::metadata(&path)?, bytes, |_| Ok(()))?;
    RealDisk.sync_folder(&folder(&path))
}

/// The same for a `path` without links, whose folder the caller syncs. `prepare` gets the file before it takes that name.
pub(crate) fn rewrite_with<T>(
    path: &Path,
    old: &fs::Metadata,
    bytes: &[u8],
    prepare: impl FnOnce(File) -> io::Result<T>,
) -> io::Result<T> {
    // The folder is the user's, where a name such as `NAME.new` may be taken.
    let draft = path.with_added_extension("tickproof-draft");
    fs::remove_file(&draft).ok();
    let file = write_new(&RealDisk, &draft, bytes, Readers::Owner)?;
    #[cfg(unix)]
    {
        use std::os::unix::fs::{MetadataExt, fchown};
        // Only root may give a file away, and only a member may give it to a group.
        fchown(&file, None, Some(old.gid())).ok();
        fchown(&file, Some(old.uid()), None).ok();
    }
    file.set_permissions(old.permissions())?;
    let prepared = prepare(file)?;
    fs::rename(&draft, path)?;
    Ok(prepared)
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

    use super::*;

    #[test]
    fn a_rewritten_file_keeps_its_link_its_permissions_and_its_owner() {
        let dir = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| dir.path().join(name));
        fs::write(&target, "old").unwrap();
        symlink(&target, &link).unwrap();
        fs::set_permissions(&target, fs::Permissions::from_mode(0o440)).unwrap();
        // Any other user than root stays the owner.
        chown(&target, Some(65534), Some(65534)).ok();
        let traits = || fs::metadata(&target).map(|it| (it.mode(), it.uid(), it.gid())).unwrap();
        let before = traits();
        rewrite(&link, b"new").unwrap();
        assert!(link.is_symlink());
        assert_eq!((fs::read_to_string(&target).unwrap(), traits()), ("new".into(), before));
    }
}
