//! Looks names up so that a silent name server holds up nothing else.
//!
//! The system's lookup blocks, for most of a minute if no server answers, and cannot be cancelled. So each name has at
//! most one under way, on a thread of its own, and its last answer stands in for one that is late or fails.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{io, process, thread};

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// How long a lookup runs before the name's last answer is used.
const PATIENCE: Duration = Duration::from_millis(100);

/// `None` until the first lookup has ended.
type Answer = Option<Result<Vec<SocketAddr>, Arc<io::Error>>>;

/// A name's newest lookup, whose thread drops the sender when it ends.
#[derive(Clone)]
struct Lookup {
    answer: watch::Receiver<Answer>,
    began: Instant,
    /// A forked process has the lookups of its parent, and none of their threads.
    process: u32,
}

pub(crate) struct Names {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    lookups: Mutex<BTreeMap<String, Lookup>>,
}

pub(crate) static SYSTEM: Names = Names::new(|address| Ok(address.to_socket_addrs()?.collect()));

impl Names {
    const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { look_up, lookups: Mutex::new(BTreeMap::new()) }
    }

    pub(crate) async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric) = address.parse() {
            return Ok(vec![numeric]);
        }
        let Lookup { mut answer, began, .. } = self.join(address)?;
        let is_known = matches!(*answer.borrow(), Some(Ok(_)));
        let ended = async { while answer.changed().await.is_ok() {} };
        match is_known {
            true => drop(timeout_at(began + PATIENCE, ended).await),
            false => ended.await,
        }
        let answer =
            answer.borrow().clone().ok_or_else(|| io::Error::other("the name's lookup broke off"))?;
        answer.map_err(|error| io::Error::new(error.kind(), error))
    }

    /// The lookup under way, or a new one.
    fn join(&self, address: &str) -> io::Result<Lookup> {
        let mut lookups = self.lookups.lock().unwrap_or_else(PoisonError::into_inner);
        let (last, process) = (lookups.get(address), process::id());
        if let Some(running) =
            last.filter(|last| last.process == process && last.answer.has_changed().is_ok())
        {
            return Ok(running.clone());
        }
        let (tell, answer) = watch::channel(last.and_then(|last| last.answer.borrow().clone()));
        let (look_up, name) = (self.look_up, address.to_owned());
        thread::Builder::new().name("lookup".into()).spawn(move || {
            let found = look_up(&name).map_err(Arc::new);
            if found.is_ok() || !matches!(*tell.borrow(), Some(Ok(_))) {
                tell.send_replace(Some(found));
            }
        })?;
        let lookup = Lookup { answer, began: Instant::now(), process };
        lookups.insert(address.into(), lookup.clone());
        Ok(lookup)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;
    use std::sync::atomic::{AtomicU16, Ordering};

    use tokio::time::timeout;

    use super::*;

    #[test]
    #[allow(clippy::await_holding_lock, reason = "the lock keeps the name server silent")]
    fn a_silent_name_costs_one_lookup_and_keeps_its_last_answer() {
        static SILENCE: RwLock<()> = RwLock::new(());
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|name| {
            let number = LOOKUPS.fetch_add(1, Ordering::Relaxed);
            let _answering = (name != "member:1").then(|| SILENCE.read());
            Ok(vec![([127, 0, 0, 1], number).into()])
        });
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().max_blocking_threads(1).build().unwrap().block_on(async {
            let port = async |name| names.resolve(name).await.unwrap()[0].port();
            assert_eq!(port("known:1").await, 0);
            let silence = SILENCE.write();
            for _ in 0..20 {
                assert!(timeout(Duration::from_millis(1), port("new:1")).await.is_err());
                assert_eq!(port("known:1").await, 0);
            }
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            port("member:1").await;
            drop(silence);
            while port("known:1").await == 0 {}
            assert!(LOOKUPS.load(Ordering::Relaxed) <= 5);
        });
    }

    #[tokio::test]
    async fn a_failed_lookup_is_an_error_only_for_a_name_that_never_had_an_answer() {
        static LOOKUPS: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| match LOOKUPS.fetch_add(1, Ordering::Relaxed) {
            1 => Ok(vec![([127, 0, 0, 1], 1).into()]),
            _ => Err(io::Error::other("no server")),
        });
        assert_eq!(names.resolve("relay:1").await.unwrap_err().to_string(), "no server");
        for _ in 0..2 {
            assert_eq!(names.resolve("relay:1").await.unwrap()[0].port(), 1);
        }
    }
}
