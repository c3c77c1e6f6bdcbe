//! The numbers that a node publishes about its part in the feed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tickproof_ops::{Registry, counter, gauge};

#[derive(Debug, Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Makes [`Meters`], and for each group a method that registers it.
macro_rules! meters {
    ($($(#[$doc:meta])* $register:ident by $kind:ident { $($name:ident: $help:literal,)+ })+) => {
        #[derive(Debug, Default)]
        pub(crate) struct Meters {
            $($(pub $name: Count,)+)+
        }

        impl Meters {
            $($(#[$doc])* pub fn $register(self: &Arc<Self>, registry: &mut Registry) {$(
                let meters = self.clone();
                $kind(registry, concat!("feed_", stringify!($name)), $help, move || meters.$name.get() as _);
            )+})+
        }
    };
}

meters! {
    /// What goes up and down on every node.
    register_levels by gauge {
        followers: "Followers that are sent live epochs",
        connections: "Open links from others",
        missing_files: "History files yet to fetch",
    }

    /// What every node counts.
    register_serving by counter {
        live_bytes: "All that was sent on links, without the headers of UDP, TCP and IP",
        history_bytes: "Files, checkpoints and past epochs sent",
        repairs_served: "Requests for more pieces of an epoch that were served",
        streamed_epochs: "Live epochs sent by TCP, for want of a good path for UDP",
        breaker_trips: "Times that a path lost too many datagrams to be sent more",
        refusals: "Connections closed to make room for others",
        nonce_roots_taken: "Nonce roots taken from followers",
        nonce_roots_offered: "Nonce batches offered",
        nonce_roots_reoffered: "Nonce batches offered again",
        files_filled: "History files fetched and checked",
        scrubbed_bytes: "Stored history read back in search of damage",
        scrubs: "Times that all stored history has been read back",
        lies: "Messages from upstream that failed their check",
    }

    /// What a relay also counts.
    register_following by counter {
        repairs: "Requests for more pieces of an epoch",
        hedges: "Times that a late epoch was asked of a second upstream",
        moves: "Times that the relay began to follow an upstream",
        checkpoints: "Times that the relay started over from a fetched checkpoint",
        quoted_epochs: "Epochs whose quotes the relay has derived just as the exchange signed them",
        unquoted_epochs: "Epochs without quotes, because the relay or its upstream had only just started or was catching up",
        misquoted_epochs: "Epochs without quotes, because the relay derived others than the exchange signed",
    }
}
