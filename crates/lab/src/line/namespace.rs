//! A network namespace beside the benchmark's own.

use std::fs::File;
use std::io::Read;
use std::os::fd::AsFd;
use std::process::{Child, Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::ISOLATED;
use crate::threads::joined;

/// The process that holds it, which ends with its standard input.
pub(super) struct Namespace(Child);

impl Namespace {
    pub fn open() -> Result<Self> {
        ensure!(env::var_os(ISOLATED).is_some(), "a line needs a network namespace of its own");
        let mut holder = Command::new("unshare");
        holder.args(["--net", "sh", "-c", "echo; exec cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut namespace = Self(holder.spawn().context("cannot run unshare")?);
        let ready = namespace.0.stdout.as_mut().expect("it is piped").read_exact(&mut [0]);
        ready.context("cannot make a network namespace").map(|()| namespace)
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// Does `work` on a thread inside it. The processes that it starts stay there.
    pub fn enter<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let namespace = File::open(format!("/proc/{}/ns/net", self.pid()))?;
        thread::scope(|scope| {
            joined(scope.spawn(|| {
                move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
                work()
            }))
        })
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}
