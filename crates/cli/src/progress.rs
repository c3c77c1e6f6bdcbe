//! Progress in publishing, shown only when standard error is a terminal.

use std::time::Duration;

use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressState, ProgressStyle};
use tickproof_publisher::PublisherFile;

/// So that the display also moves while nothing is acknowledged, as when the exchange has no leader.
const TICK: Duration = Duration::from_millis(200);

/// A spinner that disappears when dropped.
pub fn checking() -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message("checking every row");
    spinner.enable_steady_tick(TICK);
    spinner
}

/// A bar if the total is known, and otherwise a counter. It disappears when dropped.
pub fn acknowledged(done: u64, total: Option<u64>) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (
            ProgressBar::new(total),
            "{wide_bar} {human_pos} of {human_len} acknowledged, {rate}/s, {eta} left",
        ),
        None => (ProgressBar::no_length(), "{spinner} {human_pos} acknowledged, {rate}/s, {elapsed}"),
    };
    let rate = |state: &ProgressState, out: &mut dyn std::fmt::Write| {
        let _ = write!(out, "{}", HumanCount(state.per_sec() as u64));
    };
    let style = ProgressStyle::with_template(template).expect("both templates parse").with_key("rate", rate);
    let bar = bar.with_style(style).with_position(done).with_finish(ProgressFinish::AndClear);
    bar.reset_eta();
    bar.enable_steady_tick(TICK);
    bar
}

/// Such as `65,335 trades in 0.4 s`.
pub fn summary(trades: u64, took: Duration) -> String {
    let plural = if trades == 1 { "" } else { "s" };
    format!("{} trade{plural} in {:.1} s", HumanCount(trades), took.as_secs_f64())
}

/// Says so if the exchange takes longer than is `usual`, since it may be waited for for minutes.
pub async fn patiently<T>(
    credentials: &PublisherFile,
    usual: Duration,
    asking: impl Future<Output = T>,
) -> T {
    let mut asking = std::pin::pin!(asking);
    if let Ok(answer) = tokio::time::timeout(usual, &mut asking).await {
        return answer;
    }
    errln!("waiting up to {} s for the exchange at {}", credentials.patience_s, credentials.nodes.join(", "));
    asking.await
}
