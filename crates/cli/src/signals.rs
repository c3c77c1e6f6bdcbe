//! The signals that ask a command to stop.

use std::time::Duration;
use std::{io, mem, process, ptr, thread};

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

/// Like [`stop`], and completes at a hang-up too, unless that is ignored, as under `nohup`.
pub fn stop_or_hang_up() -> io::Result<impl Future<Output = ()>> {
    let stop = stop()?;
    let mut hang_up = (!is_ignored(libc::SIGHUP)).then(|| signal(SignalKind::hangup())).transpose()?;
    Ok(async move {
        tokio::select! {
            () = stop => {}
            Some(()) = async { hang_up.as_mut()?.recv().await } => {}
        }
    })
}

#[allow(unsafe_code, reason = "no safe library asks for a signal's action without changing it")]
fn is_ignored(signal: libc::c_int) -> bool {
    // SAFETY: zeros are a valid action, and with no new one the call only writes the present one.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Like [`stop`], for a command that may be stuck in a write. See [`or_exit`].
pub fn stop_or_exit() -> io::Result<impl Future<Output = ()>> {
    or_exit(stop)
}

/// Completes with the future that `catch` makes. If the process is still there [`LAST_WRITE`] after that, it exits with
/// 130. A thread of its own waits for both, even once the returned future is dropped.
pub fn or_exit<F>(catch: impl FnOnce() -> io::Result<F>) -> io::Result<impl Future<Output = F::Output>>
where
    F: Future<Output: Send> + Send + 'static,
{
    let (runtime, (stopping, stopped)) =
        (Builder::new_current_thread().enable_io().build()?, oneshot::channel());
    let stop = {
        let _inside = runtime.enter();
        catch()?
    };
    thread::Builder::new().name("signals".into()).spawn(move || {
        let _ = stopping.send(runtime.block_on(stop));
        exit_soon(130)
    })?;
    Ok(async { stopped.await.expect("the thread sends before it ends") })
}

/// Ends the process with `code`, unless it ends by itself within [`LAST_WRITE`]. Call it on a thread of its own.
pub fn exit_soon(code: i32) {
    thread::sleep(LAST_WRITE);
    process::exit(code)
}
