//! A queue in which every other turn goes to whoever has had least.
//!
//! So callers that fetch without end leave a newcomer half, however many they are. And whoever needs much keeps half of
//! an even share, however many newcomers there are.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Its value passes from each turn to the next.
#[derive(Default)]
pub(super) struct Queue<T: Copy>(Mutex<State<T>>);

#[derive(Default)]
struct State<T: Copy> {
    value: T,
    is_taken: bool,
    /// Whether the last turn that was handed on went to the lightest.
    was_lightest: bool,
    /// Oldest first, each with what it has had.
    waiting: Vec<(u64, oneshot::Sender<Turn<T>>)>,
}

/// Lasts until it is dropped.
pub(super) struct Turn<T: Copy> {
    pub value: T,
    queue: Arc<Queue<T>>,
}

impl<T: Copy> Queue<T> {
    /// Waits for a turn, for a caller that has `had` so much. Giving up the wait costs nothing.
    pub async fn enter(self: Arc<Self>, had: u64) -> Turn<T> {
        let (sender, turn) = oneshot::channel();
        {
            let state = &mut *self.0.lock();
            if !std::mem::replace(&mut state.is_taken, true) {
                return Turn { value: state.value, queue: self.clone() };
            }
            state.waiting.retain(|(_, sender)| !sender.is_closed());
            state.waiting.push((had, sender));
        }
        turn.await.expect("whoever waits is sent a turn")
    }
}

impl<T: Copy> Drop for Turn<T> {
    fn drop(&mut self) {
        let next = {
            let State { value, is_taken, was_lightest, waiting } = &mut *self.queue.0.lock();
            waiting.retain(|(_, sender)| !sender.is_closed());
            let lightest = (0..waiting.len()).min_by_key(|place| waiting[*place].0);
            (*value, *is_taken, *was_lightest) = (self.value, lightest.is_some(), !*was_lightest);
            lightest.map(|lightest| waiting.remove(if *was_lightest { lightest } else { 0 }).1)
        };
        // A turn that nobody takes is dropped, and so passes on.
        _ = next.map(|next| next.send(Turn { value: self.value, queue: self.queue.clone() }));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_lightest_and_the_oldest_take_turns_and_those_who_give_up_hold_up_nobody() {
        let queue = Arc::<Queue<usize>>::default();
        let mut turn = queue.clone().enter(0).now_or_never();
        let mut waiting =
            Vec::from_iter([9, 8, 0, 7, 2, 1].map(|had| (had, queue.clone().enter(had).boxed())));
        assert!(waiting.iter_mut().all(|(_, wait)| wait.now_or_never().is_none()));
        waiting.retain(|(had, _)| *had != 0);
        let mut order = Vec::new();
        while let Some(mut last) = turn.take() {
            assert_eq!(std::mem::replace(&mut last.value, order.len() + 1), order.len());
            drop(last);
            waiting.retain_mut(|(had, wait)| {
                let Some(next) = wait.now_or_never() else { return true };
                order.push(*had);
                assert!(turn.replace(next).is_none(), "two have the turn");
                false
            });
        }
        assert_eq!(order, [1, 9, 2, 8, 7]);
        assert_eq!(queue.enter(0).now_or_never().map(|turn| turn.value), Some(6));
    }
}
