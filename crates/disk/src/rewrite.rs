//! New contents for a file that a user has named, and may have linked, shared or given to another user.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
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
    give_rights(&file, path, old)?;
    let prepared = prepare(file)?;
    fs::rename(&draft, path)?;
    Ok(prepared)
}

/// Writes a file's bytes from `start` on over themselves, so that the next sync covers them even if one has failed in an
/// earlier process. Call it before reading them. `writer` may be `reader`, and must not be in append mode.
pub fn write_again(mut reader: &File, mut writer: &File, mut start: u64) -> io::Result<()> {
    let (end, mut piece) = (reader.metadata()?.len(), vec![0; 1 << 20]);
    while start < end {
        piece.truncate((end - start).min(1 << 20) as usize);
        reader.seek(SeekFrom::Start(start)).and_then(|_| reader.read_exact(&mut piece))?;
        writer.seek(SeekFrom::Start(start)).and_then(|_| writer.write_all(&piece))?;
        start += piece.len() as u64;
    }
    Ok(())
}

/// Gives `file` the owner and the rights of the one at `path`, as far as this user may, and lets nobody else read it.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn give_rights(file: &File, path: &Path, old: &fs::Metadata) -> io::Result<()> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
        // Only root may give a file away, and only a member may give it to a group.
        fchown(file, Some(old.uid()), None).ok();
        if file.metadata()?.gid() != old.gid() && fchown(file, None, Some(old.gid())).is_err() {
            let others = old.mode() & 0o7;
            return file.set_permissions(fs::Permissions::from_mode((old.mode() & !0o70) | (others << 3)));
        }
    }
    // With such a list, the mode's bits for the group are only the most that any entry may have.
    #[cfg(target_os = "linux")]
    if let Some(list) = access_list(path) {
        return Ok(rustix::fs::fsetxattr(file, ACL, &list, rustix::fs::XattrFlags::empty())?);
    }
    file.set_permissions(old.permissions())
}

#[cfg(target_os = "linux")]
const ACL: &str = "system.posix_acl_access";

#[cfg(target_os = "linux")]
fn access_list(path: &Path) -> Option<Vec<u8>> {
    // No attribute is longer.
    let mut list = vec![0; 1 << 16];
    let length = rustix::fs::getxattr(path, ACL, &mut list[..]).ok()?;
    Some(list[..length].into())
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    fn a_list_of_who_may_read_is_kept_and_not_taken_for_the_groups_right() {
        let file = tempfile::NamedTempFile::new().unwrap();
        // Tag, rights and number: the owner, user 1001, the group, the mask and all others.
        let entries = [(1u16, 6u16, -1i32), (2, 4, 1001), (4, 0, -1), (16, 4, -1), (32, 0, -1)];
        let mut list = 2u32.to_le_bytes().to_vec();
        for (tag, rights, number) in entries {
            list.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &number.to_le_bytes()].concat());
        }
        // A file system without such lists has none to keep.
        let is_set = rustix::fs::setxattr(file.path(), ACL, &list, rustix::fs::XattrFlags::empty()).is_ok();
        rewrite(file.path(), b"key").unwrap();
        assert_eq!(access_list(file.path()), is_set.then_some(list));
    }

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
