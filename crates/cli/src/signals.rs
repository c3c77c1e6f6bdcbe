//! The signals that ask a command to stop.

use std::time::Duration;
use std::{io, process, thread};

use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

/// How long a write to a full pipe may still hold up a command that is to end.
const LAST_WRITE: Duration = Duration::from_secs(2);

/// Completes at Ctrl-C or SIGTERM. Both are caught from this call on, which needs a Tokio runtime.
pub fn stop() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Like [`stop`], for a command that may be stuck in a write. If the process is still there [`LAST_WRITE`] after the
/// signal, it exits with 130. A thread of its own waits for that, even once the future is dropped.
pub fn stop_or_exit() -> io::Result<impl Future<Output = ()>> {
    let (runtime, (stopping, stopped)) =
        (Builder::new_current_thread().enable_io().build()?, oneshot::channel());
    let stop = {
        let _inside = runtime.enter();
        stop()?
    };
    thread::Builder::new().name("signals".into()).spawn(move || {
        runtime.block_on(stop);
        let _ = stopping.send(());
        exit_soon(130)
    })?;
    Ok(async { _ = stopped.await })
}

/// Ends the process with `code`, unless it ends by itself within [`LAST_WRITE`]. Call it on a thread of its own.
pub fn exit_soon(code: i32) {
    thread::sleep(LAST_WRITE);
    process::exit(code)
}
