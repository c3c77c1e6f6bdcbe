//! Runs several worlds at once.

use std::sync::{Condvar, Mutex};
use std::thread;

/// How many cores are taken. Tests that run side by side would otherwise each keep a world in memory for every core.
static TAKEN: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// A thread's right to run worlds.
struct Core;

impl Core {
    fn take(cores: usize) -> Self {
        let (taken, freed) = &TAKEN;
        let taken = taken.lock().expect("counting does not panic");
        *freed.wait_while(taken, |taken| *taken >= cores).expect("counting does not panic") += 1;
        Self
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        *TAKEN.0.lock().expect("counting does not panic") -= 1;
        TAKEN.1.notify_one();
    }
}

/// Has the oracle and the forest work on this thread from now on. Other worlds use the other cores.
pub(crate) fn keep_to_this_thread() {
    if rayon::current_thread_index().is_none() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
        // A thread cannot leave its pool.
        std::mem::forget(pool.expect("this thread is in no pool yet"));
    }
}

/// The outcomes of `run` for each of `inputs`, in their order, from a thread for each core. `run` must not call it again.
///
/// A thread of rayon's would start another world on its own stack whenever one waited for the forest or the oracle.
pub fn in_parallel<I: Send, O: Send>(
    inputs: impl IntoIterator<Item = I>,
    run: impl Fn(I) -> O + Sync,
) -> Vec<O> {
    let inputs = Mutex::new(Vec::from_iter(inputs).into_iter().enumerate());
    let next = || inputs.lock().expect("taking an input does not panic").next();
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let work = || {
        let _core = Core::take(cores);
        Vec::from_iter(std::iter::from_fn(next).map(|(place, input)| (place, run(input))))
    };
    let mut outcomes: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(work)).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    });
    outcomes.sort_by_key(|(place, _)| *place);
    outcomes.into_iter().map(|(_, outcome)| outcome).collect()
}
