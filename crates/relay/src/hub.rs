//! What the connections' tasks share: the newest view, and the wheel that wakes each when it is due.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use tickproof_core::{Epoch, RelayList};
use tickproof_feed::Event;
use tickproof_forest::View;
use tokio::sync::Notify;

/// Epochs that the wheel looks ahead. A connection due later is woken early, and enters again.
const WHEEL_EPOCHS: u64 = 64;
/// New queries that may share a phase before the relay asks for more phases.
const JOINS_PER_PHASE: u64 = 100;

#[derive(Default)]
pub(crate) struct Hub {
    pub view: RwLock<Option<Arc<View>>>,
    pub relays: RwLock<Option<Arc<RelayList>>>,
    /// Nonces of connections without a query, in this epoch and in the one before.
    pub joining: [AtomicU64; 2],
    pub stalled: AtomicBool,
    wheel: Mutex<Wheel>,
}

struct Wheel {
    /// The first epoch without a view.
    end: u64,
    slots: [Vec<Arc<Notify>>; WHEEL_EPOCHS as usize],
}

impl Default for Wheel {
    fn default() -> Self {
        Self { end: 0, slots: std::array::from_fn(|_| Vec::new()) }
    }
}

impl Hub {
    pub fn handle(&self, event: Event) {
        match event {
            Event::View(view) => {
                let end = view.end().0;
                *self.view.write() = Some(view);
                self.joining[1].store(self.joining[0].swap(0, Relaxed), Relaxed);
                self.stalled.store(false, Relaxed);
                let mut wheel = self.wheel.lock();
                let passed = std::mem::replace(&mut wheel.end, end)..end;
                let due: Vec<_> = passed
                    .take(WHEEL_EPOCHS as usize)
                    .flat_map(|epoch| std::mem::take(&mut wheel.slots[(epoch % WHEEL_EPOCHS) as usize]))
                    .collect();
                drop(wheel);
                due.iter().for_each(|task| task.notify_one());
            }
            Event::Stalled(stalled) => {
                self.stalled.store(stalled, Relaxed);
                self.wheel.lock().slots.iter().flatten().for_each(|task| task.notify_one());
            }
            Event::Relays(list) => *self.relays.write() = Some(list),
            Event::Filled => {}
        }
    }

    /// Notifies `task` no later than when there is a view of `due`, and says at which epoch.
    pub fn wake_at(&self, due: Epoch, task: &Arc<Notify>) -> Epoch {
        let mut wheel = self.wheel.lock();
        let epoch = due.0.min(wheel.end + WHEEL_EPOCHS - 1);
        if epoch < wheel.end {
            task.notify_one();
        } else {
            wheel.slots[(epoch % WHEEL_EPOCHS) as usize].push(task.clone());
        }
        Epoch(epoch)
    }

    /// Over how many epochs new queries should spread: one, unless many join at once.
    pub fn spread(&self, epoch_ns: u64) -> u8 {
        let joining = self.joining.iter().map(|count| count.load(Relaxed)).max().unwrap_or(0);
        (1 + joining / JOINS_PER_PHASE).min(1_000_000_000 / epoch_ns).min(u8::MAX.into()) as u8
    }
}
