//! The parts of a machine that can fail under a node: its clock, its network, its memory and its disk.

use std::fs::File;
use std::io;
use std::time::{SystemTime, UNIX_EPOCH};

use futures_util::future::BoxFuture;
use tickproof_core::Epoch;
use tickproof_disk::Disk;
use tickproof_forest::{Batch, Draft};
use tickproof_publisher::link::{Socket, connect_tcp};

/// Everything that a node's safety depends on passes through here, so a test can make it fail.
/// The provided methods are the real thing.
pub trait Host: Disk {
    /// The wall clock, in nanoseconds since 1970.
    fn wall_ns(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
    }

    /// When the file system made a file, if it says.
    fn birth_ns(&self, file: &File) -> Option<u128> {
        Some(file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
    }

    /// Connects to another member.
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Socket>>> {
        Box::pin(connect_tcp(address))
    }

    /// Is waited for before a connection to a member is first used. A campaign cannot do without new ones.
    fn before_calling(&self) -> BoxFuture<'_, ()> {
        Box::pin(std::future::ready(()))
    }

    /// Sees an epoch's trades on the signing thread, where a faulty build or memory could change them.
    fn before_building(&self, _epoch: Epoch, _trades: &mut Batch) {}

    /// Likewise sees what was built from them, before the other members are told.
    fn after_building(&self, _draft: &mut Draft) {}
}

/// The machine as it is.
pub struct RealHost;

impl Disk for RealHost {}

impl Host for RealHost {}
