//! Keeps a forked child from holding its parent's cursors and recordings locked.

use std::cell::RefCell;
use std::mem;
use std::sync::{Arc, Weak};

use parking_lot::{ArcMutexGuard, Mutex, RawMutex};
use pyo3::prelude::*;

use crate::session::State;

type Shared = Mutex<Option<State>>;

/// The sessions of this process. It is locked only by a thread that is attached to Python, and so never at a fork.
static SESSIONS: Mutex<Vec<Weak<Shared>>> = Mutex::new(Vec::new());

thread_local! {
    /// Held across a fork, so that the child finds no session half changed.
    static HELD: RefCell<Vec<ArcMutexGuard<RawMutex, Option<State>>>> = RefCell::default();
}

pub fn watch(session: &Arc<Shared>) {
    let mut sessions = SESSIONS.lock();
    sessions.retain(|session| session.strong_count() > 0);
    sessions.push(Arc::downgrade(session));
}

#[pyfunction]
pub fn before_fork(py: Python<'_>) {
    // Each import of the package registers the hooks anew, so this may have run already.
    release();
    let sessions = SESSIONS.lock().clone();
    for session in sessions.iter().filter_map(Weak::upgrade) {
        let guard = loop {
            match session.try_lock_arc() {
                Some(guard) => break guard,
                None => py.detach(|| drop(session.lock())),
            }
        };
        HELD.with_borrow_mut(|held| held.push(guard));
    }
}

/// Lets go of what this thread holds for a fork.
pub fn release() {
    drop(HELD.try_with(RefCell::take));
}

#[pyfunction]
pub fn after_fork(is_child: bool) {
    let held = HELD.take();
    if is_child {
        SESSIONS.lock().clear();
        for mut guard in held {
            guard.take().into_iter().for_each(State::abandon);
            // Unlocking would wake threads that only the parent has.
            mem::forget(guard);
        }
    }
}
