//! Keeps a panic in one query's proof from stopping the process. Its subscriber would take it to the next relay.
//!
//! A proof changes only its own stream, its thread's scratch space and caches of finished values, so dropping the first two
//! undoes it. Nothing of the kind is known of other code.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};

thread_local! {
    static IS_PROVING: Cell<bool> = const { Cell::new(false) };
}

/// Makes a panic on any thread abort the process once it has been printed, unless it is in a query's proof.
pub fn abort_on_other_panics() {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        print(panic);
        if !IS_PROVING.get() {
            std::process::abort();
        }
    }));
}

/// What `prove` returns, unless it panics.
#[inline]
pub(crate) fn contain<T>(prove: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_PROVING.replace(true);
    let outcome = panic::catch_unwind(AssertUnwindSafe(prove));
    IS_PROVING.set(outer);
    outcome.ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;

    use super::*;

    const IS_CHILD: &str = "TICKPROOF_TEST_PANICS";
    const SIGABRT: i32 = 6;

    #[test]
    fn only_a_panic_in_a_proof_is_survived() {
        if std::env::var_os(IS_CHILD).is_some() {
            abort_on_other_panics();
            contain(|| panic!("in a proof"));
            _ = std::thread::spawn(|| panic!("on another thread")).join();
            return;
        }
        let child = Command::new("sh")
            .args(["-c", "ulimit -c 0; exec \"$0\" --nocapture only_a_panic_in_a_proof_is_survived"])
            .arg(std::env::current_exe().unwrap())
            .env(IS_CHILD, "1")
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&child.stderr);
        assert!(said.contains("in a proof") && said.contains("on another thread"), "{said}");
        assert_eq!(child.status.signal(), Some(SIGABRT));
    }
}
