//! SIGUSR1 pauses every query, and SIGUSR2 resumes them.

use std::io;
use std::task::Context;

use tickproof_client::{Client, QueryId};
use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Pauses {
    pause: Signal,
    resume: Signal,
    queries: u32,
}

impl Pauses {
    /// Both signals are caught from this call on.
    pub fn new(queries: usize) -> io::Result<Self> {
        let (pause, resume) = (signal(SignalKind::user_defined1())?, signal(SignalKind::user_defined2())?);
        Ok(Self { pause, resume, queries: queries as u32 })
    }

    /// Acts on those that have come. Nothing tells the order of two that came together, so the queries then run.
    pub fn poll(&mut self, client: &mut Client, context: &mut Context<'_>) {
        while self.pause.poll_recv(context).is_ready() {
            (0..self.queries).for_each(|query| client.pause(QueryId(query)));
        }
        while self.resume.poll_recv(context).is_ready() {
            (0..self.queries).for_each(|query| client.resume(QueryId(query)));
        }
    }
}
