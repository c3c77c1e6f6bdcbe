//! Remembers what has been synced, so that a power cut can undo any of the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A folder's files. Holding them open keeps their contents, and their inodes from being used again.
type Listing = BTreeMap<PathBuf, File>;

/// Which of the unsynced changes to folders a cut leaves. Unsynced contents are always torn.
#[derive(Clone, Copy, Debug)]
pub enum Names {
    Old,
    New,
    Mixed,
}

#[derive(Default)]
pub struct Platter {
    folders: BTreeMap<PathBuf, Listing>,
    /// By inode.
    lengths: BTreeMap<u64, (File, u64)>,
}

fn list(folder: &Path) -> Listing {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths
        .filter(|path| path.is_file())
        .filter_map(|path| Some((path.clone(), File::open(path).ok()?)))
        .collect()
}

fn inode(file: &File) -> u64 {
    file.metadata().unwrap().ino()
}

impl Platter {
    /// All that these folders hold now is durable.
    pub fn of(folders: &[PathBuf]) -> Self {
        let mut platter = Self::default();
        for folder in folders {
            list(folder).values().for_each(|file| platter.synced(file));
            platter.folders.insert(folder.clone(), list(folder));
        }
        platter
    }

    pub fn synced(&mut self, file: &File) {
        self.lengths.insert(inode(file), (file.try_clone().unwrap(), file.metadata().unwrap().len()));
    }

    pub fn durable_length(&self, file: &File) -> u64 {
        self.lengths.get(&inode(file)).map_or(0, |(_, length)| *length)
    }

    pub fn synced_folder(&mut self, folder: &Path) {
        self.folders.entry(folder.into()).and_modify(|listing| *listing = list(folder));
    }

    /// Leaves the folders as a power cut might. Returns the files that it has changed.
    pub fn cut_power(self, names: Names) -> BTreeSet<PathBuf> {
        let mut changed = BTreeSet::new();
        for (folder, mut old) in self.folders {
            let mut new = list(&folder);
            for path in BTreeSet::from_iter(old.keys().chain(new.keys()).cloned()) {
                let keeps_new = match names {
                    Names::Old => false,
                    Names::New => true,
                    Names::Mixed => rand::random(),
                };
                let now = new.get(&path).map(|file| (inode(file), file.metadata().unwrap().len()));
                let left = if keeps_new { &mut new } else { &mut old }.remove(&path).map(|mut file| {
                    let mut bytes = Vec::new();
                    file.read_to_end(&mut bytes).unwrap();
                    let synced = self.lengths.get(&inode(&file)).map_or(0, |(_, length)| *length as usize);
                    bytes.truncate(synced.midpoint(bytes.len()));
                    (inode(&file), bytes)
                });
                if left.as_ref().map(|(inode, bytes)| (*inode, bytes.len() as u64)) != now {
                    now.into_iter().for_each(|_| fs::remove_file(&path).unwrap());
                    left.into_iter().for_each(|(_, bytes)| fs::write(&path, bytes).unwrap());
                    changed.insert(path);
                }
            }
        }
        changed
    }
}
