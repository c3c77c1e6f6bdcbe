//! Stops a node that can no longer keep its promises, such as one whose disk has failed.

use tokio::sync::watch;

/// Records the first fatal error of a node. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Halt(watch::Sender<Option<String>>);

impl Halt {
    pub(crate) fn because(&self, error: &anyhow::Error) {
        self.0.send_if_modified(|cause| {
            let first = cause.is_none();
            cause.get_or_insert_with(|| format!("{error:#}"));
            first
        });
    }

    /// Runs a task whose failure is the node's.
    pub(crate) async fn on_error(self, task: impl Future<Output = anyhow::Result<()>>) {
        if let Err(error) = task.await {
            self.because(&error);
        }
    }

    /// Waits for the error.
    pub(crate) async fn cause(&self) -> anyhow::Error {
        let mut causes = self.0.subscribe();
        let cause = causes.wait_for(Option::is_some).await.expect("`self` holds a sender");
        anyhow::anyhow!(cause.clone().unwrap_or_default())
    }
}
